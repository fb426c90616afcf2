// Package testrequire has the assertions that end a test.
package testrequire

import (
	"testing"
	"time"
)

const pollInterval = 10 * time.Millisecond

// NoError fails the test unless err is nil.
func NoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// WaitUntil polls isSatisfied, and fails the test if it does not hold within timeout.
func WaitUntil(t testing.TB, timeout time.Duration, description string, isSatisfied func() bool) {
	t.Helper()
	for deadline := time.Now().Add(timeout); !isSatisfied(); time.Sleep(pollInterval) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout after %s waiting until %s", timeout, description)
		}
	}
}
