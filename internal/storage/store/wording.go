package store

import (
	"context"
	"errors"
	"fmt"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/proto"

	"github.com/curiocloud/hoptrace/internal/storage/store/kv"
	"github.com/curiocloud/hoptrace/internal/storage/store/layout"
	"github.com/curiocloud/hoptrace/internal/verdict/explain"
	programversion "github.com/curiocloud/hoptrace/internal/version"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// The wording is stored beside the verdict and not in it. A controller of 0.3.0 would return an unknown field of a verdict
// without redaction. See journal/stored-wording.md.

// SetHasEarlierArchiver says whether a controller of 0.3.0 may archive the next verdicts. It would drop their wording and the owners of
// their rules, and so change what was reported. They are then stored without both, as that release stores them.
func (s *Store) SetHasEarlierArchiver(hasEarlier bool) { s.hasEarlierArchiver.Store(hasEarlier) }

// getLoggedRequest returns the encoded pb.StoredTrace of tag, or nil unless the table has it. It does not wait.
func (s *Store) getLoggedRequest(tag mark.Tag) (encoded []byte) {
	s.replica.readLoaded(func(current *Snapshot) {
		if trace, _ := current.table.GetTrace(tag); len(trace.Values) > 0 {
			if prefix, _ := layout.SplitTagKey(trace.Values[0].Key); prefix == layout.TracePrefix {
				encoded = trace.Values[0].Value
			}
		}
	})
	return encoded
}

// completeVerdict adds the wording to the verdict of change, and separates its supplement.
func (s *Store) completeVerdict(ctx context.Context, change *traceChange) error {
	trace, err := s.readRequest(ctx, change)
	if err != nil {
		return err
	}
	stored, wording := change.verdict, s.encodeWording(trace, change.decided)
	if reduced, supplement := splitVerdict(change.decided); supplement != nil {
		stored.Verdict = layout.CompressEncoded(layout.EncodeMessageBytes(reduced))
		stored.RuleOwners = append(stored.RuleOwners, &pb.RuleOwner{VerdictSupplement: layout.EncodeMessageBytes(supplement), SupplementWording: wording})
		wording = s.encodeWording(trace, reduced)
	}
	if wording != nil {
		stored.Wording = layout.CompressEncoded(wording)
	}
	return nil
}

// readRequest returns the trace of change without a verdict, or nil if its request is damaged.
func (s *Store) readRequest(ctx context.Context, change *traceChange) (*pb.Trace, error) {
	encoded := change.request
	if encoded == nil {
		response, err := s.Transact(ctx, kv.InteractiveRead, clientv3.OpGet(layout.FormatTagKey(layout.TracePrefix, change.tag)))
		if errors.Is(err, ErrDamaged) {
			return nil, nil
		} else if err != nil {
			return nil, err
		}
		encoded = kv.GetValue(response.Responses[0])
	}
	stored := &pb.StoredTrace{}
	if isIntact := encoded != nil && layout.DecodeMessage(encoded, stored) == nil; !isIntact {
		return nil, nil
	}
	return convertTrace(change.tag, stored), nil
}

// encodeWording sets the verdict of trace, and returns its wording. It returns nil if trace is nil or the wording fails: the verdict
// must be stored all the same.
func (s *Store) encodeWording(trace *pb.Trace, verdict *pb.Verdict) (encoded []byte) {
	if trace == nil {
		return nil
	}
	trace.Verdict = verdict
	wording, err := buildWording(trace)
	if err == nil {
		encoded, err = proto.Marshal(wording)
	}
	if err != nil {
		s.logger.Error("a verdict is stored without its wording", "trace", trace.GetId(), "error", err)
		return nil
	}
	return encoded
}

// buildWording returns a panic as an error. A collector repeats its commit at each controller in turn, and would stop all of them.
func buildWording(trace *pb.Trace) (wording *pb.Wording, err error) {
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("panic: %v", cause)
		}
	}()
	return explain.BuildWording(trace, programversion.Get()), nil
}
