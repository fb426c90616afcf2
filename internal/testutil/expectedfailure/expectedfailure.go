// Package expectedfailure marks the test of an open bug. The test runs, and fails the build once the bug is gone.
package expectedfailure

import (
	"fmt"
	"runtime"
	"sync/atomic"
	"testing"
)

// Run calls test, and fails t unless test reports a failure. description names the bug, which docs/known-issues.md
// lists. A setup step whose failure does not show the bug belongs outside test, or must report to t itself.
func Run(t testing.TB, description string, test func(t testing.TB)) {
	t.Helper()
	recorder, done := &failureRecorder{TB: t}, make(chan struct{})
	// FailNow and SkipNow end the calling goroutine.
	go func() {
		defer close(done)
		test(recorder)
	}()
	<-done
	switch {
	case recorder.Failed():
		t.Logf("expected failure: %s", description)
	case t.Skipped():
		t.SkipNow()
	default:
		t.Errorf("the test passed, expected the failure %q; if that bug is fixed, remove this marker and the known issue", description)
	}
}

// failureRecorder logs failures instead of reporting them to the embedded test.
type failureRecorder struct {
	testing.TB
	hasFailed atomic.Bool
}

func (r *failureRecorder) Failed() bool { return r.hasFailed.Load() }

func (r *failureRecorder) Fail() { r.hasFailed.Store(true) }

func (r *failureRecorder) FailNow() {
	r.Fail()
	runtime.Goexit()
}

func (r *failureRecorder) Error(arguments ...any) {
	r.Helper()
	r.Log(arguments...)
	r.Fail()
}

func (r *failureRecorder) Errorf(format string, arguments ...any) {
	r.Helper()
	r.Error(fmt.Sprintf(format, arguments...))
}

func (r *failureRecorder) Fatal(arguments ...any) {
	r.Helper()
	r.Error(arguments...)
	r.FailNow()
}

func (r *failureRecorder) Fatalf(format string, arguments ...any) {
	r.Helper()
	r.Fatal(fmt.Sprintf(format, arguments...))
}
