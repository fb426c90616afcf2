package store

import (
	"context"
	"crypto/sha256"
	"slices"

	"github.com/curiocloud/hoptrace/internal/storage/store/layout"
	"github.com/curiocloud/hoptrace/internal/storage/store/tracelog"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// maxEvidencePartBytes is also the most compressed evidence that the write of its verdict carries.
const maxEvidencePartBytes = 512 << 10

func formatEvidencePartPrefix(tag mark.Tag, hash []byte) string {
	return layout.FormatTagKey(layout.EvidencePrefix, tag) + string(hash)
}

// storeEvidence completes stored, whose Evidence is set, for a write that compares the trace with previous. Evidence
// that does not fit that write is stored before it, under keys that its content determines, so that two drivers never
// mix their parts. Parts whose verdict is not stored are removed with the trace.
func (s *Store) storeEvidence(ctx context.Context, tag mark.Tag, previous *ActiveTrace, stored *pb.StoredVerdict) error {
	evidence := stored.GetEvidence()
	if len(evidence) <= maxEvidencePartBytes {
		return nil
	}
	stored.Evidence = nil
	hash := sha256.Sum256(evidence)
	stored.EvidenceHash, stored.EvidencePartBytes = hash[:], uint64(len(evidence))
	for index, part := range slices.Collect(slices.Chunk(evidence, maxEvidencePartBytes)) {
		key := formatEvidencePartPrefix(tag, hash[:]) + layout.EncodeUint64(uint64(index))
		request, err := newUpdateWrite(&pb.StoredUpdate{
			Tag: uint64(tag), ExpectedVersion: previous.Version, ExpectedWriteId: previous.WriteID, Values: []*pb.BackupValue{{Key: []byte(key), Value: part}},
		}, creationPriority)
		var current tracelog.Trace
		if err == nil {
			err = s.commitWrite(ctx, request, func(snapshot *Snapshot) { current, _ = snapshot.table.GetTrace(tag) })
		}
		// If the trace has changed, it never has the version previous again, and the write of the verdict fails too.
		if err != nil || current.WriteID != previous.WriteID {
			return err
		}
	}
	return nil
}
