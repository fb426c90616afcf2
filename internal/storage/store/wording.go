package store

import (
	"context"
	"errors"
	"fmt"

	clientv3 "go.etcd.io/etcd/client/v3"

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

// addWording stores the wording of the verdict of change with it. A trace whose request is damaged gets none, and neither does one
// whose wording fails: the verdict must be stored all the same.
func (s *Store) addWording(ctx context.Context, change *traceChange) error {
	encoded := change.request
	if encoded == nil {
		response, err := s.Transact(ctx, kv.InteractiveRead, clientv3.OpGet(layout.FormatTagKey(layout.TracePrefix, change.tag)))
		if errors.Is(err, ErrDamaged) {
			return nil
		} else if err != nil {
			return err
		}
		encoded = kv.GetValue(response.Responses[0])
	}
	stored := &pb.StoredTrace{}
	if isIntact := encoded != nil && layout.DecodeMessage(encoded, stored) == nil; !isIntact {
		return nil
	}
	trace := convertTrace(change.tag, stored)
	trace.Verdict = change.decided
	wording, err := buildWording(trace)
	if err == nil {
		change.verdict.Wording, err = layout.CompressMessage(wording)
	}
	if err != nil {
		s.logger.Error("a verdict is stored without its wording", "trace", trace.GetId(), "error", err)
	}
	return nil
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
