package store

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/proto"

	"github.com/curiocloud/hoptrace/internal/store/kv"
	"github.com/curiocloud/hoptrace/internal/store/layout"
	"github.com/curiocloud/hoptrace/internal/store/traceid"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// Errors of CreateTrace.
var (
	// ErrIdempotencyConflict is returned for an idempotency key that its submitter has used with another request.
	ErrIdempotencyConflict = errors.New("the idempotency key was used with a different request")
	// ErrSubmissionClosed is returned after CloseSubmission.
	ErrSubmissionClosed = errors.New("another attempt with this submission_id was refused")
)

const (
	hashSize = 16
	// closedSubmissionRetention is far longer than a request can be in flight.
	closedSubmissionRetention = time.Hour
)

// Idempotency identifies a submission across retries. The zero value stands for no idempotency key.
type Idempotency struct {
	// SubmissionID is shared by the attempts that CloseSubmission stops. It is 0 if the client gave none.
	SubmissionID         uint64
	keyHash, requestHash []byte
}

// NewIdempotency binds key, in the scope of submitter, to request as the client sent it.
func NewIdempotency(submitter, key string, request *pb.TraceRequest) (Idempotency, error) {
	if key == "" {
		return Idempotency{}, nil
	}
	encoded, err := proto.MarshalOptions{Deterministic: true}.Marshal(request)
	if err != nil {
		return Idempotency{}, fmt.Errorf("encode request: %w", err)
	}
	keyHash, requestHash := sha256.Sum256([]byte(layout.EncodeUint64(uint64(len(submitter)))+submitter+key)), sha256.Sum256(encoded)
	return Idempotency{keyHash: keyHash[:hashSize], requestHash: requestHash[:hashSize]}, nil
}

// KeyHash returns the hash under which the key is stored, or nil without a key.
func (i Idempotency) KeyHash() []byte { return i.keyHash }

// DecodeMatching decodes record, which has the key of i, or returns ErrIdempotencyConflict if it has another request.
func (i Idempotency) DecodeMatching(record Record) (*pb.Trace, error) {
	trace, stored, err := record.decode()
	if err == nil && !bytes.Equal(stored.GetRequestHash(), i.requestHash) {
		return nil, fmt.Errorf("%w, for trace %s", ErrIdempotencyConflict, trace.GetId())
	}
	return trace, err
}

func (i Idempotency) formatKey() string { return layout.IdempotencyPrefix + string(i.keyHash) }

func (i Idempotency) formatClosedKey() string {
	return layout.ClosedPrefix + string(i.keyHash) + layout.EncodeUint64(i.SubmissionID)
}

// FindTrace returns the trace that was created with idempotency, or ErrNotFound.
func (s *Store) FindTrace(ctx context.Context, idempotency Idempotency) (*pb.Trace, error) {
	if idempotency.keyHash == nil {
		return nil, ErrNotFound
	}
	response, err := s.Read(ctx, clientv3.OpGet(idempotency.formatKey()))
	if err != nil {
		return nil, err
	}
	value := kv.GetValue(response.Responses[0])
	if value == nil {
		return nil, ErrNotFound
	}
	if len(value) != 8 {
		return nil, fmt.Errorf("%w: the idempotency key has a value of %d bytes, expected 8", ErrDamaged, len(value))
	}
	tag := mark.Tag(binary.BigEndian.Uint64(value))
	if response, err = s.Read(ctx, newTraceReads(tag, kv.AtRevision(response.Header.Revision)...)...); err != nil {
		return nil, err
	}
	record, err := s.buildRecord(ctx, tag, response.Responses, 0, false)
	if errors.Is(err, ErrNotFound) {
		return nil, fmt.Errorf("%w: the idempotency key belongs to trace %s, which is missing", ErrDamaged, traceid.Format(tag))
	}
	return idempotency.DecodeMatching(record)
}

// CloseSubmission is FindTrace for a submission of which another attempt may be in flight. After it has returned
// ErrNotFound, no attempt with the same SubmissionID creates a trace.
func (s *Store) CloseSubmission(ctx context.Context, idempotency Idempotency) (*pb.Trace, error) {
	operations, byteCount := kv.NewPuts([]layout.KeyValue{{Key: idempotency.formatClosedKey(), Value: layout.EncodeUint64(uint64(time.Now().UnixMilli()))}})
	response, err := s.Commit(ctx, kv.Write{
		Txn:          clientv3.OpTxn([]clientv3.Cmp{kv.CompareAbsent(idempotency.formatKey())}, operations, nil),
		ConflictKeys: []string{idempotency.formatKey()}, ByteCount: byteCount,
	})
	if err != nil {
		return nil, fmt.Errorf("close the submission: %w", err)
	}
	if response.GetSucceeded() {
		return nil, ErrNotFound
	}
	return s.FindTrace(ctx, idempotency)
}

// RemoveClosedSubmissions removes the keys that CloseSubmission wrote more than closedSubmissionRetention before now.
func (s *Store) RemoveClosedSubmissions(ctx context.Context, now time.Time) error {
	response, err := s.Read(ctx)
	if err != nil {
		return err
	}
	var deletes []clientv3.Op
	flush := func() (err error) {
		if len(deletes) > 0 {
			_, err = s.Transact(ctx, kv.BulkWrite, deletes...)
			deletes = nil
		}
		return err
	}
	cutoff := layout.EncodeUint64(uint64(max(now.Add(-closedSubmissionRetention).UnixMilli(), 0)))
	if err := s.ScanRange(ctx, layout.NewPrefixRange(layout.ClosedPrefix), response.Header.Revision, func(entry *mvccpb.KeyValue) error {
		if string(entry.Value) < cutoff {
			deletes = append(deletes, clientv3.OpDelete(string(entry.Key)))
		}
		if len(deletes) == kv.MaxNestedOperationCount {
			return flush()
		}
		return nil
	}); err != nil {
		return err
	}
	return flush()
}
