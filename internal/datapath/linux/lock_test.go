package linux

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestLockWaitsForTheChildOfAKilledAgent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		inherited, err := lockNamespace()
		if err != nil {
			t.Fatal(err)
		}
		time.AfterFunc(100*time.Millisecond, func() { _ = inherited.Close() })
		lock, err := lockNamespace()
		if err != nil {
			t.Fatal(err)
		}
		_ = lock.Close()
	})
}
