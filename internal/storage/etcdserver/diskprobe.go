package etcdserver

import (
	"context"
	"os"
	"path/filepath"
	"sync"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/fileutil"
)

const diskProbeFileName = "disk-probe"

// diskProbe measures the duration of a synchronized write in the data directory. It is safe for concurrent use.
type diskProbe struct {
	// syncFile is fileutil.Fdatasync outside tests.
	syncFile func(*os.File) error

	mutex sync.Mutex // Guards the fields below.
	// latency is 0 until a write has succeeded, and after one has failed.
	latency time.Duration
	// startTime is zero unless a write is in progress.
	startTime time.Time
}

func newDiskProbe() *diskProbe { return &diskProbe{syncFile: fileutil.Fdatasync} }

// run writes once in each probeInterval, until ctx ends.
func (p *diskProbe) run(ctx context.Context, directory string) error {
	for ticks := time.Tick(probeInterval); ; {
		p.measureWrite(filepath.Join(directory, diskProbeFileName))
		select {
		case <-ticks:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (p *diskProbe) measureWrite(path string) {
	p.mutex.Lock()
	p.startTime = time.Now()
	p.mutex.Unlock()
	err := p.writeFile(path)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.latency, p.startTime = time.Since(p.startTime), (time.Time{}); err != nil {
		p.latency = 0
	}
}

// writeFile overwrites one byte, so that it needs no free space after the first call.
func (p *diskProbe) writeFile(path string) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	defer file.Close()
	if _, err := file.Write([]byte{0}); err != nil {
		return err
	}
	return p.syncFile(file)
}

// getLatency returns the duration of the last write, or of the one in progress if that is longer. It is 0 if unknown.
func (p *diskProbe) getLatency() time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.startTime.IsZero() {
		return p.latency
	}
	return max(p.latency, time.Since(p.startTime))
}
