package store

import (
	"cmp"
	"hash/maphash"
	"math"
	"slices"

	"github.com/tidwall/btree"

	"github.com/curiocloud/hoptrace/internal/store/layout"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const maxBlockRowCount = 512

var textHashSeed = maphash.MakeSeed()

// textHash stands for a name in the index. It is 0 for an empty one.
type textHash uint64

func hashText(text string) textHash {
	if text == "" {
		return 0
	}
	return textHash(maphash.String(textHashSeed, text))
}

// indexRow is what the filters of a list need of one trace. It has no pointer, so the garbage collector skips it.
type indexRow struct {
	tag                   mark.Tag
	vm, tenant, submitter textHash
	switches              [4]textHash
	submitMicroseconds    int64
	outcome               pb.Outcome
	hasVerdict            bool
	hasFurtherSwitches    bool
}

// The bits of a signature: parts of the hashes, the outcome, and a Bloom filter of the switches.
const (
	vmBits          = 0xffff
	tenantBits      = 0xfff << 16
	submitterBits   = 0xff << 28
	outcomeShift    = 36
	outcomeBits     = 7 << outcomeShift
	verdictBit      = 1 << 39
	switchShift     = 40
	switchBitCount  = 24
	everySwitchBits = (1<<switchBitCount - 1) << switchShift
)

// computeSignature condenses r to 8 bytes, which rule out nearly every row that does not match a query.
func (r *indexRow) computeSignature() uint64 {
	signature := uint64(r.vm&vmBits|r.tenant&tenantBits|r.submitter&submitterBits) | uint64(r.outcome)<<outcomeShift&outcomeBits
	for _, hash := range r.switches {
		if hash != 0 {
			signature |= (1<<(hash%switchBitCount) | 1<<(hash>>32%switchBitCount)) << switchShift
		}
	}
	if r.hasFurtherSwitches {
		signature |= everySwitchBits
	}
	if r.hasVerdict {
		signature |= verdictBit
	}
	return signature
}

// indexBlock has rows in ascending order of tag, and the signature of each. A scan is bound by the memory that it reads.
type indexBlock struct {
	rows       []indexRow
	signatures []uint64
}

func (b indexBlock) cloneRange(start, end int) indexBlock {
	return indexBlock{slices.Clone(b.rows[start:end]), slices.Clone(b.signatures[start:end])}
}

// indexRows has a row for each stored trace.
type indexRows struct {
	// The key of a block is not above its tags, and is above those of the earlier blocks.
	blocks btree.Map[mark.Tag, indexBlock]
	// furtherSwitches has the switches for which a row has no space.
	furtherSwitches map[mark.Tag][]textHash
}

// locateRow returns the block that tag belongs to, which may be empty, and the index that its row has or would have.
func (r *indexRows) locateRow(tag mark.Tag) (key mark.Tag, block indexBlock, index int, found bool) {
	r.blocks.Descend(tag, func(firstKey mark.Tag, first indexBlock) bool {
		key, block = firstKey, first
		return false
	})
	index, found = slices.BinarySearchFunc(block.rows, tag, func(row indexRow, tag mark.Tag) int { return cmp.Compare(row.tag, tag) })
	return key, block, index, found
}

// updateRow calls update on the row of tag, which it adds if there is none.
func (r *indexRows) updateRow(tag mark.Tag, update func(*indexRow)) {
	key, block, index, found := r.locateRow(tag)
	if len(block.rows) == maxBlockRowCount {
		r.blocks.Set(key, block.cloneRange(0, maxBlockRowCount/2))
		r.blocks.Set(block.rows[maxBlockRowCount/2].tag, block.cloneRange(maxBlockRowCount/2, maxBlockRowCount))
		key, block, index, found = r.locateRow(tag)
	}
	if !found {
		block = indexBlock{slices.Insert(block.rows, index, indexRow{tag: tag}), slices.Insert(block.signatures, index, 0)}
		r.blocks.Set(key, block)
	}
	update(&block.rows[index])
	block.signatures[index] = block.rows[index].computeSignature()
}

func (r *indexRows) removeRow(tag mark.Tag) {
	switch key, block, index, found := r.locateRow(tag); {
	case found && len(block.rows) == 1:
		r.blocks.Delete(key)
	case found:
		r.blocks.Set(key, indexBlock{slices.Delete(block.rows, index, index+1), slices.Delete(block.signatures, index, index+1)})
	}
	delete(r.furtherSwitches, tag)
}

func (r *indexRows) putTrace(tag mark.Tag, value []byte) error {
	var trace pb.StoredTrace
	if err := layout.DecodeMessage(value, &trace); err != nil {
		return err
	}
	r.updateRow(tag, func(row *indexRow) {
		row.vm, row.tenant, row.submitter = hashText(trace.GetRequest().GetVm()), hashText(trace.GetTenant()), hashText(trace.GetSubmitter())
		row.submitMicroseconds = trace.GetSubmitTime().AsTime().UnixMicro()
	})
	return nil
}

func (r *indexRows) putOutcome(tag mark.Tag, value []byte) error {
	var stored pb.StoredOutcome
	if err := layout.DecodeMessage(value, &stored); err != nil {
		return err
	}
	r.updateRow(tag, func(row *indexRow) {
		row.hasVerdict, row.outcome = true, stored.GetOutcome()
		for index, switchID := range stored.GetSwitchIds() {
			if index < len(row.switches) {
				row.switches[index] = hashText(switchID)
			} else {
				row.hasFurtherSwitches = true
				r.furtherSwitches[tag] = append(r.furtherSwitches[tag], hashText(switchID))
			}
		}
	})
	return nil
}

// findTags returns a page of the tags that match query, and the Query.Before of the next page or 0.
func (r *indexRows) findTags(query Query) (tags []mark.Tag, next mark.Tag) {
	vm, tenant, submitter, switchID := hashText(query.VM), hashText(query.Tenant), hashText(query.Submitter), hashText(query.SwitchID)
	since, end := query.Since.UnixMicro(), cmp.Or(query.Before, math.MaxUint64)
	expected := (&indexRow{vm: vm, tenant: tenant, submitter: submitter, switches: [4]textHash{switchID}, outcome: query.Outcome}).computeSignature()
	mask := expected & everySwitchBits
	for bits, isFiltered := range map[uint64]bool{
		vmBits: vm != 0, tenantBits: tenant != 0, submitterBits: submitter != 0,
		outcomeBits: query.Outcome != pb.Outcome_outcome_unspecified, verdictBit: query.RunningOnly,
	} {
		if isFiltered {
			mask |= bits
		}
	}
	r.blocks.Descend(end, func(_ mark.Tag, block indexBlock) bool {
		for index, signature := range slices.Backward(block.signatures) {
			if signature&mask != expected {
				continue
			}
			switch row := &block.rows[index]; {
			case row.tag >= end:
			case row.submitMicroseconds < since:
				if row.submitMicroseconds+submitTimeTolerance.Microseconds() < since {
					return false
				}
			case vm != 0 && row.vm != vm, tenant != 0 && row.tenant != tenant, submitter != 0 && row.submitter != submitter:
			case switchID != 0 && !slices.Contains(row.switches[:], switchID) &&
				(!row.hasFurtherSwitches || !slices.Contains(r.furtherSwitches[row.tag], switchID)):
			case query.RunningOnly && row.hasVerdict, query.Outcome != pb.Outcome_outcome_unspecified && row.outcome != query.Outcome:
			case len(tags) == query.Limit:
				next = row.tag + 1
				return false
			default:
				tags = append(tags, row.tag)
			}
		}
		return true
	})
	return tags, next
}
