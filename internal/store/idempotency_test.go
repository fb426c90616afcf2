package store_test

import (
	"errors"
	"testing"
	"time"

	"github.com/curiocloud/hoptrace/internal/store"
	"github.com/curiocloud/hoptrace/internal/store/storetest"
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
