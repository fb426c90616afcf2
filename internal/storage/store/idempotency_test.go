package store_test

import (
	"errors"
	"strconv"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/curiocloud/hoptrace/internal/storage/store"
	"github.com/curiocloud/hoptrace/internal/storage/store/storetest"
)

func TestClosedSubmissionIsKeptForAnHour(t *testing.T) {
	t.Parallel()
	s, submission := storetest.Start(t), newSubmission("vm-1")
	var err error
	submission.Idempotency, err = store.NewIdempotency("support", "key", submission.Request)
	requireNoError(t, err)
	submission.Idempotency.SubmissionID = 7
	if _, err := s.CloseSubmission(t.Context(), submission.Idempotency); !errors.Is(err, store.ErrNotFound) {
		t.Fatalf("error = %v, expected ErrNotFound", err)
	}
	requireNoError(t, s.RemoveClosedSubmissions(t.Context(), time.Now().Add(50*time.Minute)))
	if _, err := submitTrace(t.Context(), s, submission); !errors.Is(err, store.ErrSubmissionClosed) {
		t.Errorf("error = %v, expected ErrSubmissionClosed", err)
	}
	requireNoError(t, s.RemoveClosedSubmissions(t.Context(), time.Now().Add(70*time.Minute)))
	_, err = submitTrace(t.Context(), s, submission)
	requireNoError(t, err)
}

// A creation that timed out is sent again, while the collector of its trace already commits.
func TestRepeatedCreationDoesNotFailTheBatchOfAnUpdate(t *testing.T) {
	t.Parallel()
	s := storetest.Start(t)
	var writers errgroup.Group
	for index := range 30 {
		submission := newSubmission("vm-1")
		var err error
		submission.Idempotency, err = store.NewIdempotency("support", strconv.Itoa(index), submission.Request)
		requireNoError(t, err)
		reserved, err := s.ReserveTag(t.Context())
		requireNoError(t, err)
		writers.Go(func() error {
			_, _, err := s.CreateTrace(t.Context(), reserved, submission)
			writers.Go(func() error { return s.CancelTrace(t.Context(), reserved.Tag) })
			_, _, repeatErr := s.CreateTrace(t.Context(), reserved, submission)
			return errors.Join(err, repeatErr)
		})
	}
	requireNoError(t, writers.Wait())
}
