package enrolment

import (
	"testing"
	"time"

	"github.com/curiocloud/hoptrace/internal/security/pki"
	"github.com/curiocloud/hoptrace/internal/testutil/testrequire"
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

// checkInAfterRestore reports whether a key of the backup, whose certificate expires after remainingLifetime, must wait for a
// renewal at its first check-in and after elapsed.
func checkInAfterRestore(remainingLifetime, elapsed time.Duration) (isFirstDeferred, isSecondDeferred bool) {
	const delay = 48 * time.Hour
	now, enrolment := time.Now(), &pb.Enrolment{KeyHash: "replaced"}
	applicant := &pki.Applicant{KeyHash: "replaced", Expiry: now.Add(remainingLifetime)}
	return deferRenewal(enrolment, applicant, 1, delay, now), deferRenewal(enrolment, applicant, 1, delay, now.Add(elapsed))
}

func TestDeferredRenewalLetsNoCertificateExpire(t *testing.T) {
	if isFirstDeferred, isSecondDeferred := checkInAfterRestore(1000*time.Hour, 47*time.Hour); !isFirstDeferred || !isSecondDeferred {
		t.Errorf("the renewals are deferred: %t and %t, expected both", isFirstDeferred, isSecondDeferred)
	}
	if isDeferred, _ := checkInAfterRestore(60*time.Hour, 0); isDeferred {
		t.Error("the renewal of a certificate with 60 hours left is deferred, expected it at once")
	}
}

func TestKeyOfABackupRenewsOnceItsSuccessorHasBeenAbsentForTheDelay(t *testing.T) {
	if _, isDeferred := checkInAfterRestore(1000*time.Hour, 48*time.Hour); isDeferred {
		t.Error("the renewal is deferred 48 hours after the first check-in, expected a certificate")
	}
}
