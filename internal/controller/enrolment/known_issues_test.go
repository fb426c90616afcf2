package enrolment

import (
	"testing"
	"time"

	"github.com/curiocloud/hoptrace/internal/testutil/expectedfailure"
)

func TestReplacedKeyNeverRenewsWhileTheCurrentOneIsAbsent(t *testing.T) {
	_, isDeferred := checkInAfterRestore(1000*time.Hour, 49*time.Hour)
	expectedfailure.Run(t, "nothing in a restored cluster shows that the key was replaced after the backup", func(t testing.TB) {
		if !isDeferred {
			t.Error("the replaced key renews 49 hours after its first check-in")
		}
	})
}
