package store

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"github.com/curiocloud/hoptrace/internal/store/kv"
	"github.com/curiocloud/hoptrace/internal/store/layout"
	"github.com/curiocloud/hoptrace/internal/store/traceid"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// ErrDamaged is returned for a trace whose stored form cannot be decoded, or has no intact copy.
var ErrDamaged = errors.New("the stored data is damaged")

const (
	// readsPerTrace is the number of operations in newTraceReads.
	readsPerTrace     = 4
	parallelReadCount = 4
)

// Record is a trace in the form in which it is archived. Making one never fails for a damaged value; decoding it does.
type Record struct {
	Trace *pb.ArchivedTrace
	// Evidence is nil if it was not read, or has expired.
	Evidence                    *pb.ArchivedEvidence
	IsActive, IsEvidenceExpired bool
}

// Decode leaves summary and next_step empty.
func (r Record) Decode() (*pb.Trace, error) {
	trace, _, err := r.decode()
	return trace, err
}

func (r Record) decode() (*pb.Trace, *pb.StoredTrace, error) {
	tag, stored := mark.Tag(r.Trace.GetTag()), &pb.StoredTrace{}
	err := layout.DecodeMessage(r.Trace.GetTrace(), stored)
	trace := convertTrace(tag, stored)
	trace.AttachmentFinished, trace.LateRecordCount, trace.EvidenceExpired = !r.IsActive, r.Trace.GetLateRecordCount(), r.IsEvidenceExpired
	if trace.VerdictTime = r.Trace.GetVerdictTime(); r.Trace.GetIsDamaged() || r.Evidence.GetIsDamaged() || trace.VerdictTime == nil && !r.IsActive {
		err = errors.New("its verdict or evidence is missing or unreadable")
	} else if trace.VerdictTime != nil {
		trace.Verdict = &pb.Verdict{}
		err = errors.Join(err, layout.DecodeMessage(r.Trace.GetVerdict(), trace.Verdict))
	}
	if r.Evidence != nil && r.Evidence.Evidence != nil {
		trace.Evidence = &pb.Evidence{}
		err = errors.Join(err, layout.DecodeMessage(r.Evidence.GetEvidence(), trace.Evidence))
	}
	for _, encoded := range r.Evidence.GetAttachments() {
		var attachment pb.StoredLateRecords
		err = errors.Join(err, layout.DecodeMessage(encoded, &attachment))
		trace.LateRecords = append(trace.LateRecords, attachment.GetLateRecords()...)
	}
	if err != nil {
		return nil, nil, fmt.Errorf("trace %s: %w: %w", trace.GetId(), ErrDamaged, err)
	}
	return trace, stored, nil
}

func convertTrace(tag mark.Tag, stored *pb.StoredTrace) *pb.Trace {
	return &pb.Trace{
		Id: traceid.Format(tag), Tag: uint64(tag), Request: stored.GetRequest(), Tenant: stored.GetTenant(),
		Submitter: stored.GetSubmitter(), Inbound: stored.GetInbound(), SubmitTime: stored.GetSubmitTime(),
	}
}

func newTraceReads(tag mark.Tag, options ...clientv3.OpOption) []clientv3.Op {
	options = slices.Clip(options)
	return []clientv3.Op{
		clientv3.OpGet(layout.FormatTagKey(layout.TracePrefix, tag), options...),
		clientv3.OpGet(layout.FormatTagKey(layout.VerdictPrefix, tag), options...),
		clientv3.OpGet(layout.FormatTagKey(layout.ActivePrefix, tag), append(options, clientv3.WithCountOnly())...),
		layout.NewPrefixRange(layout.FormatTagKey(layout.LatePrefix, tag)).NewGet(append(options, clientv3.WithKeysOnly())...),
	}
}

// ScanRecords passes those of tags that are in etcd to visit, in order, until it returns false. It is linearizable.
func (s *Store) ScanRecords(ctx context.Context, tags []mark.Tag, includeEvidence bool, visit func(Record) bool) error {
	var options []clientv3.OpOption
	var revision int64
	// The first request fixes the revision. The others need no round to the leader, and several run at once.
	groups := slices.Collect(slices.Chunk(tags, kv.MaxReadOperationCount/readsPerTrace-1))
	for requestCount := 1; len(groups) > 0; groups, requestCount = groups[requestCount:], min(parallelReadCount, len(groups)-requestCount) {
		responses := make([]*clientv3.TxnResponse, requestCount)
		var requests errgroup.Group
		for index := range responses {
			requests.Go(func() (err error) {
				var operations []clientv3.Op
				for _, tag := range groups[index] {
					operations = append(operations, newTraceReads(tag, options...)...)
				}
				responses[index], err = s.Transact(ctx, kv.BulkRead, operations...)
				return err
			})
		}
		if err := requests.Wait(); err != nil {
			return err
		}
		if revision == 0 {
			revision, options = responses[0].Header.Revision, kv.AtRevision(responses[0].Header.Revision)
			defer s.PinRevision(revision)()
		}
		for groupIndex, response := range responses {
			for index, tag := range groups[groupIndex] {
				record, err := s.buildRecord(ctx, tag, response.Responses[index*readsPerTrace:], revision, includeEvidence)
				if !errors.Is(err, ErrNotFound) && (err != nil || !visit(record)) {
					return err
				}
			}
		}
	}
	return nil
}

// decompressValue returns value itself if that is damaged, and then sets isDamaged.
func decompressValue(value []byte, isDamaged *bool) []byte {
	decompressed, err := layout.Decompress(value)
	if err != nil {
		*isDamaged = true
		return value
	}
	return decompressed
}

// buildRecord takes the responses to newTraceReads at revision.
func (s *Store) buildRecord(ctx context.Context, tag mark.Tag, responses []*etcdserverpb.ResponseOp, revision int64, includeEvidence bool) (Record, error) {
	if kv.GetKeyValue(responses[0]) == nil {
		return Record{}, fmt.Errorf("trace %s: %w", traceid.Format(tag), ErrNotFound)
	}
	trace, stored := &pb.ArchivedTrace{Tag: uint64(tag), Trace: kv.GetValue(responses[0])}, &pb.StoredVerdict{}
	if value := kv.GetValue(responses[1]); layout.DecodeMessage(value, stored) != nil {
		trace.Verdict, trace.IsDamaged, stored = value, true, nil
	} else {
		trace.VerdictTime, trace.Verdict = stored.GetVerdictTime(), decompressValue(stored.GetVerdict(), &trace.IsDamaged)
	}
	lateKeys := kv.GetKeyValues(responses[3])
	if len(lateKeys) > 0 {
		trace.LateRecordCount = layout.ParseLateRecordCount(lateKeys[len(lateKeys)-1].Key)
	}
	record := Record{Trace: trace, IsActive: responses[2].GetResponseRange().GetCount() > 0}
	if !includeEvidence {
		return record, nil
	}
	var err error
	if record.Evidence, err = s.readEvidence(ctx, tag, stored, revision); err != nil || len(lateKeys) == 0 {
		return record, err
	}
	return record, s.ScanRange(ctx, layout.NewPrefixRange(layout.FormatTagKey(layout.LatePrefix, tag)), revision, func(entry *mvccpb.KeyValue) error {
		record.Evidence.Attachments = append(record.Evidence.Attachments, decompressValue(entry.Value, &record.Evidence.IsDamaged))
		return nil
	})
}

func (s *Store) readEvidence(ctx context.Context, tag mark.Tag, stored *pb.StoredVerdict, revision int64) (*pb.ArchivedEvidence, error) {
	evidence, compressed := &pb.ArchivedEvidence{}, stored.GetEvidence()
	if expectedHash := stored.GetEvidenceHash(); expectedHash != nil {
		if err := s.ScanRange(ctx, layout.NewPrefixRange(formatEvidencePartPrefix(tag, expectedHash)), revision, func(entry *mvccpb.KeyValue) error {
			compressed = append(compressed, entry.Value...)
			return nil
		}); err != nil {
			return nil, err
		}
		hash := sha256.Sum256(compressed)
		evidence.IsDamaged = !bytes.Equal(hash[:], expectedHash)
	}
	if len(compressed) > 0 {
		if evidence.Evidence = decompressValue(compressed, &evidence.IsDamaged); evidence.Evidence == nil {
			evidence.Evidence = []byte{} // It is present, and empty.
		}
	}
	return evidence, nil
}
