package enrolment

import (
	"testing"
	"time"

	"github.com/curiocloud/hoptrace/internal/pki"
	"github.com/curiocloud/hoptrace/internal/testrequire"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func TestTheNewerCertificateWinsAfterAnEnrolmentWasLost(t *testing.T) {
	now, enrolment := time.Now(), &pb.Enrolment{}
	replaced := &pki.Applicant{KeyHash: "replaced", CredentialTime: now.Add(-2 * time.Hour), Expiry: now.Add(time.Hour)}
	current := &pki.Applicant{KeyHash: "current", CredentialTime: now.Add(-time.Hour), Expiry: now.Add(time.Hour)}
	testrequire.NoError(t, applyCheckIn(enrolment, replaced, now))
	testrequire.NoError(t, applyCheckIn(enrolment, current, now.Add(time.Minute)))
	replaced.CredentialTime = now // It was renewed at its check-in.
	if err := applyCheckIn(enrolment, replaced, now.Add(2*time.Minute)); err == nil {
		t.Error("the replaced key was accepted, expected a refusal")
	}
}
