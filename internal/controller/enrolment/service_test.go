package enrolment

import (
	"testing"
	"time"

	"github.com/curiocloud/hoptrace/internal/security/pki"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func TestTokenThatTheKnownKeyHasUsedAdmitsNoOther(t *testing.T) {
	enrolment, start := &pb.Enrolment{}, time.Unix(1e9, 0)
	for index, step := range []struct {
		keyHash             string
		tokenHour, nowHour  time.Duration
		isAdmissionExpected bool
	}{{"first", 0, 1, true}, {"first", 2, 3, true}, {"second", 2, 4, false}, {"first", 2, 5, true}, {"second", 6, 7, true}} {
		applicant := &pki.Applicant{KeyHash: step.keyHash, CredentialTime: start.Add(step.tokenHour * time.Hour)}
		if err := applyCheckIn(enrolment, applicant, start.Add(step.nowHour*time.Hour)); (err == nil) != step.isAdmissionExpected {
			t.Errorf("step %d, %+v, gives the error %v", index, step, err)
		}
	}
}
