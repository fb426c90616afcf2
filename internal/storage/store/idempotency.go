package store

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/curiocloud/hoptrace/internal/storage/store/layout"
	"github.com/curiocloud/hoptrace/internal/storage/store/tracelog"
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
	hashSize = tracelog.HashSize
	// closedSubmissionRetention is far longer than a request can be in flight.
	closedSubmissionRetention = time.Hour
)

// Idempotency identifies a submission across retries. The zero value stands for no idempotency key.
type Idempotency struct {
	// SubmissionID is shared by the attempts that CloseSubmission stops. It is 0 if the client gave none.
	SubmissionID uint64
	// IsUnused is set if the client knows that no trace has the key.
	IsUnused             bool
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

// FindTrace returns the trace that was created with idempotency, or ErrNotFound.
func (s *Store) FindTrace(ctx context.Context, idempotency Idempotency) (*pb.Trace, error) {
	if idempotency.keyHash == nil {
		return nil, ErrNotFound
	}
	var tag mark.Tag
	var found bool
	if err := s.readCurrent(ctx, func(current *Snapshot) { tag, found = current.table.FindTag(idempotency.keyHash) }); err != nil || !found {
		return nil, cmp.Or(err, ErrNotFound)
	}
	record, err := s.readRecord(ctx, version{}, tag, false)
	if err != nil {
		return nil, err
	}
	return idempotency.DecodeMatching(record)
}

// CloseSubmission is FindTrace for a submission of which another attempt may be in flight. After it has returned
// ErrNotFound, no attempt with the same SubmissionID creates a trace.
func (s *Store) CloseSubmission(ctx context.Context, idempotency Idempotency) (*pb.Trace, error) {
	if err := s.space.check(0, verdictPercent); err != nil {
		return nil, fmt.Errorf("close the submission: %w: %w", ErrUnavailable, err)
	}
	clock := s.NewRetentionClock()
	if err := clock.Observe(ctx); err != nil {
		return nil, fmt.Errorf("close the submission: %w", err)
	}
	closeTime := cmp.Or(clock.GetLatest(), time.Now().UnixMilli()) // A new store has no clock for its first second.
	closure := &pb.StoredClosure{IdempotencyHash: idempotency.keyHash, SubmissionId: idempotency.SubmissionID, Time: uint64(max(closeTime, 0))}
	if err := s.appendCommand(ctx, &pb.StoredCommand{Content: &pb.StoredCommand_Closure{Closure: closure}}); err != nil {
		return nil, fmt.Errorf("close the submission: %w", err)
	}
	return s.FindTrace(ctx, idempotency)
}

// RemoveClosedSubmissions ends the closures from more than closedSubmissionRetention before now, a value of the RetentionClock.
func (s *Store) RemoveClosedSubmissions(ctx context.Context, now time.Time) error {
	cutoff, hasExpired := uint64(max(now.Add(-closedSubmissionRetention).UnixMilli(), 0)), false
	if err := s.readCurrent(ctx, func(current *Snapshot) { hasExpired = current.table.HasClosureBefore(cutoff) }); err != nil || !hasExpired {
		return err
	}
	return s.appendCommand(ctx, &pb.StoredCommand{Content: &pb.StoredCommand_ClosureExpiry{ClosureExpiry: cutoff}})
}

func (s *Store) appendCommand(ctx context.Context, command *pb.StoredCommand) error {
	request, err := newWrite(command, creationPriority)
	if err == nil {
		_, err = s.batcher.commit(ctx, request)
	}
	return err
}
