package store

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/curiocloud/hoptrace/internal/storage/store/kv"
	"github.com/curiocloud/hoptrace/internal/storage/store/layout"
	"github.com/curiocloud/hoptrace/internal/storage/store/traceid"
	"github.com/curiocloud/hoptrace/internal/storage/store/tracelog"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// ErrDamaged is returned for a trace whose stored form cannot be decoded, or has no intact copy.
var ErrDamaged = layout.ErrDamaged

const (
	// readsPerTrace is the number of operations in newTraceReads.
	readsPerTrace     = 3
	parallelReadCount = 4
)

// Record is a trace in the form in which it is archived. Making one never fails for a damaged value; decoding it does.
type Record struct {
	Trace *pb.ArchivedTrace
	// Evidence is nil if it was not read, or has expired.
	Evidence                    *pb.ArchivedEvidence
	IsActive, IsEvidenceExpired bool
	// allowsOpaqueMessages is set by DecodeForCall.
	allowsOpaqueMessages bool
}

type opaqueMessagesKey struct{}

// WithOpaqueMessages returns a context for a read whose result is only sent on, in the binary encoding. The verdict and the evidence of
// the trace may then have all their content as unknown fields, which saves decoding and encoding them.
func WithOpaqueMessages(ctx context.Context) context.Context {
	return context.WithValue(ctx, opaqueMessagesKey{}, true)
}

// DecodeForCall is Decode for a context that may be a result of WithOpaqueMessages.
func (r Record) DecodeForCall(ctx context.Context) (*pb.Trace, error) {
	r.allowsOpaqueMessages = ctx.Value(opaqueMessagesKey{}) != nil
	return r.Decode()
}

// setOpaqueContent stands in for layout.DecodeMessage. message shares encoded.
func setOpaqueContent(encoded []byte, message proto.Message) error {
	message.ProtoReflect().SetUnknown(slices.Clip(encoded))
	return nil
}

// Decode leaves summary and next_step to explain.SetWording.
func (r Record) Decode() (*pb.Trace, error) {
	trace, _, err := r.decode()
	return trace, err
}

func (r Record) decode() (*pb.Trace, *pb.StoredTrace, error) {
	tag, stored := mark.Tag(r.Trace.GetTag()), &pb.StoredTrace{}
	err := layout.DecodeMessage(r.Trace.GetTrace(), stored)
	trace := convertTrace(tag, stored)
	trace.AttachmentFinished, trace.LateRecordCount, trace.EvidenceExpired = !r.IsActive, r.Trace.GetLateRecordCount(), r.IsEvidenceExpired
	decodeContent := layout.DecodeMessage
	if trace.VerdictTime = r.Trace.GetVerdictTime(); r.Trace.GetIsDamaged() || r.Evidence.GetIsDamaged() || trace.VerdictTime == nil && !r.IsActive {
		err = errors.New("its verdict or evidence is missing or unreadable")
	} else if trace.VerdictTime != nil {
		trace.Verdict, trace.RuleOwners = &pb.Verdict{}, r.Trace.GetRuleOwners()
		wording, supplement := r.Trace.GetWording(), []byte(nil)
		if last := len(trace.RuleOwners) - 1; last >= 0 && len(trace.RuleOwners[last].GetVerdictSupplement()) > 0 {
			wording, supplement = trace.RuleOwners[last].GetSupplementWording(), trace.RuleOwners[last].GetVerdictSupplement()
			trace.RuleOwners = append([]*pb.RuleOwner(nil), trace.RuleOwners[:last]...)
		}
		if len(wording) > 0 {
			trace.Wording = &pb.Wording{}
			err = errors.Join(err, layout.DecodeMessage(wording, trace.Wording))
		}
		// A verdict with a stored lead needs no wording derived, and has had a checksum since it was verified.
		if r.allowsOpaqueMessages && supplement == nil && trace.GetWording().GetLead() != nil {
			decodeContent = setOpaqueContent
		}
		if err = errors.Join(err, decodeContent(r.Trace.GetVerdict(), trace.Verdict)); supplement != nil {
			err = errors.Join(err, mergeSupplement(trace.Verdict, supplement))
		}
	}
	if r.Evidence != nil && r.Evidence.Evidence != nil {
		trace.Evidence = &pb.Evidence{}
		err = errors.Join(err, decodeContent(r.Evidence.GetEvidence(), trace.Evidence))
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
		Id: traceid.FormatWithSuffix(tag, traceid.Suffix(stored.GetIdSuffix())), Tag: uint64(tag), Request: stored.GetRequest(), Tenant: stored.GetTenant(),
		Submitter: stored.GetSubmitter(), Inbound: stored.GetInbound(), SubmitTime: stored.GetSubmitTime(),
	}
}

func newTraceReads(tag mark.Tag, revision int64) []clientv3.Op {
	return []clientv3.Op{
		clientv3.OpGet(layout.FormatTagKey(layout.TracePrefix, tag), kv.AtRevision(revision)...),
		clientv3.OpGet(layout.FormatTagKey(layout.VerdictPrefix, tag), kv.AtRevision(revision)...),
		layout.NewPrefixRange(layout.FormatTagKey(layout.LatePrefix, tag)).NewGet(kv.AtRevision(revision, clientv3.WithKeysOnly())...),
	}
}

// recordSource is a trace at revision. If it has keys, responses answers newTraceReads.
type recordSource struct {
	tracelog.Trace
	tag       mark.Tag
	revision  int64
	responses []*etcdserverpb.ResponseOp
}

// listSources returns those of tags that are in etcd, at minimum or later.
func (s *Store) listSources(ctx context.Context, minimum version, tags []mark.Tag) (sources []recordSource, err error) {
	sources = make([]recordSource, 0, len(tags))
	err = s.replica.read(ctx, minimum, func(current *Snapshot) {
		for _, tag := range tags {
			if trace, found := current.table.GetTrace(tag); found {
				sources = append(sources, recordSource{Trace: trace, tag: tag, revision: current.Revision})
			}
		}
	})
	return sources, err
}

// readKeys sets the responses of those of sources that have keys.
func (s *Store) readKeys(ctx context.Context, kind kv.RequestKind, sources []recordSource) error {
	var operations []clientv3.Op
	for _, source := range sources {
		if source.HasKeys {
			operations = append(operations, newTraceReads(source.tag, source.revision)...)
		}
	}
	if len(operations) == 0 {
		return nil
	}
	response, err := s.Transact(ctx, kind, operations...)
	if err != nil {
		return err
	}
	for index, responses := 0, response.Responses; index < len(sources); index++ {
		if sources[index].HasKeys {
			sources[index].responses, responses = responses[:readsPerTrace], responses[readsPerTrace:]
		}
	}
	return nil
}

func (s *Store) readRecord(ctx context.Context, minimum version, tag mark.Tag, includeEvidence bool) (Record, error) {
	sources, err := s.listSources(ctx, minimum, []mark.Tag{tag})
	if err == nil {
		err = s.readKeys(ctx, kv.InteractiveRead, sources)
	}
	if err != nil {
		return Record{}, err
	}
	if len(sources) == 0 {
		return Record{}, fmt.Errorf("trace %s: %w", traceid.Format(tag), ErrNotFound)
	}
	return s.buildRecord(ctx, &sources[0], includeEvidence)
}

// ScanRecords passes those of tags that are in etcd to visit, in order, until it returns false. It is linearizable.
func (s *Store) ScanRecords(ctx context.Context, tags []mark.Tag, includeEvidence bool, visit func(Record) bool) error {
	if len(tags) == 0 {
		return nil
	}
	current, err := s.readVersion(ctx)
	if err != nil {
		return err
	}
	sources, err := s.listSources(ctx, current, tags)
	if err != nil || len(sources) == 0 {
		return err
	}
	defer s.PinRevision(sources[0].revision)()
	const groupSize = kv.MaxReadOperationCount/readsPerTrace - 1
	for round := range slices.Chunk(sources, groupSize*parallelReadCount) {
		var requests errgroup.Group
		for group := range slices.Chunk(round, groupSize) {
			if slices.ContainsFunc(group, func(source recordSource) bool { return source.HasKeys }) {
				requests.Go(func() error { return s.readKeys(ctx, kv.BulkRead, group) })
			}
		}
		if err := requests.Wait(); err != nil {
			return err
		}
		for index := range round {
			if record, err := s.buildRecord(ctx, &round[index], includeEvidence); err != nil || !visit(record) {
				return err
			}
		}
		clear(round)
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

func (s *Store) buildRecord(ctx context.Context, source *recordSource, includeEvidence bool) (Record, error) {
	trace := &pb.ArchivedTrace{Tag: uint64(source.tag)}
	var encodedVerdict, lastLateKey []byte
	if source.HasKeys {
		trace.Trace, encodedVerdict = kv.GetValue(source.responses[0]), kv.GetValue(source.responses[1])
		if lateKeys := kv.GetKeyValues(source.responses[2]); len(lateKeys) > 0 {
			lastLateKey = lateKeys[len(lateKeys)-1].Key
		}
	}
	for _, value := range source.Values {
		switch prefix, _ := layout.SplitTagKey(value.Key); {
		case prefix == layout.TracePrefix:
			trace.Trace = value.Value
		case prefix == layout.VerdictPrefix:
			encodedVerdict = value.Value
		case prefix == layout.LatePrefix && bytes.Compare(value.Key, lastLateKey) > 0:
			lastLateKey = value.Key
		}
	}
	stored, err := layout.DecodeStoredVerdict(encodedVerdict)
	if err != nil {
		trace.Verdict, trace.IsDamaged = encodedVerdict, true
	} else {
		trace.VerdictTime, trace.Verdict = stored.GetVerdictTime(), decompressValue(stored.GetVerdict(), &trace.IsDamaged)
		trace.RuleOwners = stored.GetRuleOwners()
		if len(stored.GetWording()) > 0 {
			trace.Wording = decompressValue(stored.GetWording(), &trace.IsDamaged)
		}
	}
	if lastLateKey != nil {
		trace.LateRecordCount = layout.ParseLateRecordCount(lastLateKey)
	}
	record := Record{Trace: trace, IsActive: source.Active != nil}
	if !includeEvidence {
		return record, nil
	}
	if record.Evidence, err = s.readEvidence(ctx, source, stored); err != nil || lastLateKey == nil {
		return record, err
	}
	attachments, err := s.readValues(ctx, source, layout.FormatTagKey(layout.LatePrefix, source.tag))
	for _, attachment := range attachments {
		record.Evidence.Attachments = append(record.Evidence.Attachments, decompressValue(attachment, &record.Evidence.IsDamaged))
	}
	return record, err
}

// readValues returns the values of source under prefix, from its keys and from the log, in the order of their keys.
func (s *Store) readValues(ctx context.Context, source *recordSource, prefix string) (values [][]byte, err error) {
	valuesByKey := map[string][]byte{}
	if source.HasKeys {
		err = s.ScanRange(ctx, layout.NewPrefixRange(prefix), source.revision, func(entry *mvccpb.KeyValue) error {
			valuesByKey[string(entry.Key)] = entry.Value
			return nil
		})
	}
	for _, value := range source.Values {
		if key := string(value.Key); strings.HasPrefix(key, prefix) {
			valuesByKey[key] = value.Value
		}
	}
	for _, key := range slices.Sorted(maps.Keys(valuesByKey)) {
		values = append(values, valuesByKey[key])
	}
	return values, err
}

func (s *Store) readEvidence(ctx context.Context, source *recordSource, stored *pb.StoredVerdict) (*pb.ArchivedEvidence, error) {
	evidence, compressed := &pb.ArchivedEvidence{}, stored.GetEvidence()
	if expectedHash := stored.GetEvidenceHash(); expectedHash != nil {
		parts, err := s.readValues(ctx, source, formatEvidencePartPrefix(source.tag, expectedHash))
		if err != nil {
			return nil, err
		}
		compressed = slices.Concat(parts...)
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
