package agent

import (
	"slices"
	"sync"
	"time"
)

const (
	// Memory grows by a quarter of its size, within these bounds, when less than half of that step is free.
	minGrowthChunkCount = 8
	maxGrowthChunkCount = 2048
	// growthRetryDelay follows a failure of RecordMemory.Grow.
	growthRetryDelay = time.Second
)

// RecordMemory holds the records of an agent. If it outlives the agent, as that of package recordfile does, the next
// agent serves them to collectors. Only one agent may use it at a time.
type RecordMemory interface {
	// ListSegments returns all bytes that Grow has returned, to earlier agents too. It may join adjacent segments.
	ListSegments() [][]byte
	// Grow returns size more bytes, all zero. It may block: no hook waits for it. Until it succeeds, new records are
	// kept on the heap, and a later agent finds their epochs incomplete.
	Grow(size int) ([]byte, error)
}

// HeapMemory is a RecordMemory that ends with the process. The zero value is empty.
type HeapMemory struct{ segments [][]byte }

// ListSegments implements RecordMemory.
func (m *HeapMemory) ListSegments() [][]byte { return m.segments }

// Grow implements RecordMemory.
func (m *HeapMemory) Grow(size int) ([]byte, error) {
	m.segments = append(m.segments, make([]byte, size))
	return m.segments[len(m.segments)-1], nil
}

// chunkPool divides a RecordMemory into chunks.
type chunkPool struct {
	memory RecordMemory
	// growthMutex is held during a growth, and is taken before the agent's mutex.
	growthMutex sync.Mutex
	growthTimer Timer
	chunkCount  int
	// free is a stack in blocks, so that it never has to be copied. No block is empty.
	free      [][]*chunk
	freeCount int
	// spilled holds the traces that have chunks on the heap.
	spilled []*trace
}

// addSegment makes the free chunks of segment available, and returns the others.
func (p *chunkPool) addSegment(segment []byte) (used []*chunk) {
	for data := range slices.Chunk(segment[:len(segment)/chunkSize*chunkSize], chunkSize) {
		p.chunkCount++
		if added := (*chunk)(data); added.getNumber() == 0 {
			p.push(added)
		} else {
			used = append(used, added)
		}
	}
	return used
}

func (p *chunkPool) push(freed *chunk) {
	if len(p.free) == 0 || len(p.free[len(p.free)-1]) == maxGrowthChunkCount {
		p.free = append(p.free, nil)
	}
	p.free[len(p.free)-1] = append(p.free[len(p.free)-1], freed)
	p.freeCount++
}

// take returns a free chunk, or nil if there is none.
func (p *chunkPool) take() *chunk {
	if p.freeCount == 0 {
		return nil
	}
	block := &p.free[len(p.free)-1]
	taken := (*block)[len(*block)-1]
	if *block = (*block)[:len(*block)-1]; len(*block) == 0 {
		p.free = p.free[:len(p.free)-1]
	}
	p.freeCount--
	return taken
}

func (p *chunkPool) put(freed *chunk) {
	freed.setNumber(0)
	p.push(freed)
}

func (p *chunkPool) computeGrowthCount() int {
	return min(max(p.chunkCount/4, minGrowthChunkCount), maxGrowthChunkCount)
}

func (p *chunkPool) isLow() bool { return p.freeCount < p.computeGrowthCount()/2 }

// addChunk continues the log of t in a free chunk, or on the heap until the memory has grown.
func (a *Agent) addChunk(t *trace) {
	pool, list := &a.chunks, &t.log.records
	var added *chunk
	if list.heapChunkCount == 0 {
		if added = pool.take(); added == nil {
			pool.spilled = append(pool.spilled, t)
		}
	}
	list.addChunk(epochKey{t.tag, t.epoch}, added)
	if pool.isLow() && pool.growthTimer == nil {
		pool.growthTimer = a.config.Clock.AfterFunc(0, a.growMemory)
	}
}

// growMemory moves the chunks on the heap into the memory, and restores its reserve. The caller holds no lock.
func (a *Agent) growMemory() {
	pool := &a.chunks
	pool.growthMutex.Lock()
	defer pool.growthMutex.Unlock()
	a.lock()
	defer a.unlock()
	stopTimer(&pool.growthTimer)
	for !a.isMemoryReleased {
		if a.moveSpilledChunks(); len(pool.spilled) == 0 && (a.closed || !pool.isLow()) {
			return
		}
		size := chunkSize * pool.computeGrowthCount()
		a.unlock()
		segment, err := pool.memory.Grow(size)
		a.lock()
		if err != nil {
			if stopTimer(&pool.growthTimer); len(pool.spilled) > 0 && !a.closed {
				pool.growthTimer = a.config.Clock.AfterFunc(growthRetryDelay, a.growMemory)
			}
			return
		}
		pool.addSegment(segment)
	}
}

func (a *Agent) moveSpilledChunks() {
	for pool := &a.chunks; len(pool.spilled) > 0; a.yield() {
		if list := &pool.spilled[0].log.records; list.heapChunkCount == 0 {
			popFirst(&pool.spilled)
		} else if pool.freeCount > 0 {
			list.moveHeapChunk(pool.take())
		} else {
			return
		}
	}
}
