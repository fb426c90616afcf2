package store

import (
	"context"
	"errors"
	"slices"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/curiocloud/hoptrace/internal/store/kv"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// submitTimeTolerance is how much older than Query.Since a trace must be to end the scan: the order of tags and the
// order of submission times differ by the clock offsets between controllers.
const submitTimeTolerance = 10 * time.Minute

// Query selects traces. A zero field matches every trace.
type Query struct {
	VM, Tenant, Submitter, SwitchID string
	Outcome                         pb.Outcome
	RunningOnly                     bool
	Since                           time.Time
	// Before is an exclusive upper bound on the tag.
	Before mark.Tag
	// Limit is the page size. It must be positive.
	Limit int
}

// ListTraces returns a page of traces in descending order of tag, and the Query.Before of the next page, or 0 after
// the last one. A page before the last may be short. It waits until the index is loaded; see StartIndex.
func (s *Store) ListTraces(ctx context.Context, query Query) (traces []*pb.Trace, next mark.Tag, err error) {
	s.StartIndex()
	response, err := s.Read(ctx)
	if err != nil {
		return nil, 0, err
	}
	if err := s.index.waitForRevision(ctx, response.Header.Revision); err != nil {
		return nil, 0, err
	}
	tags, next, revision := s.index.findTags(query)
	for group := range slices.Chunk(tags, kv.MaxReadOperationCount/readsPerTrace) {
		var operations []clientv3.Op
		for _, tag := range group {
			operations = append(operations, newTraceReads(tag, kv.AtRevision(revision)...)...)
		}
		if response, err = s.Read(ctx, operations...); err != nil {
			return nil, 0, err
		}
		for index, tag := range group {
			// The index may have only a part of the changes of revision.
			switch trace, err := decodeTrace(tag, response.Responses[index*readsPerTrace:]); {
			case errors.Is(err, ErrNotFound):
			case err != nil:
				return nil, 0, err
			case !query.RunningOnly || trace.GetVerdict() == nil:
				traces = append(traces, trace)
			}
		}
	}
	return traces, next, nil
}
