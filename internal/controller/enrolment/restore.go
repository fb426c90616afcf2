package enrolment

import (
	"context"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/curiocloud/hoptrace/internal/security/pki"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// deferRenewal reports whether applicant must wait for a certificate. After a restore, the key of enrolment may have been replaced
// since the backup, so it gets none for delay, in which the current key checks in. It is called before applyCheckIn.
func deferRenewal(enrolment *pb.Enrolment, applicant *pki.Applicant, restoreID uint64, delay time.Duration, now time.Time) (isDeferred bool) {
	if enrolment.GetRestoreId() != restoreID {
		enrolment.RestoreId, enrolment.EarliestRenewalTime = restoreID, timestamppb.New(now.Add(delay))
	}
	hasJoinToken := applicant.Expiry.IsZero()
	if hasJoinToken && applicant.CredentialTime.After(enrolment.GetKeyTime().AsTime()) {
		enrolment.EarliestRenewalTime = nil // No key of the backup has used the token.
	}
	endTime := enrolment.GetEarliestRenewalTime().AsTime()
	// A certificate that would expire before the first check-in after endTime is renewed at once.
	return now.Before(endTime) && (hasJoinToken || applicant.Expiry.After(endTime.Add(delay)))
}

// readRequiredRestoreID returns the restore after which each switch must have joined, or 0.
func (s *Service) readRequiredRestoreID(ctx context.Context) (uint64, error) {
	if !s.config.RequiresJoinAfterRestore {
		return 0, nil
	}
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	restoreID, err := s.config.Store.ReadRestoreID(ctx)
	if err != nil {
		return 0, connect.NewError(connect.CodeUnavailable, err)
	}
	return restoreID, nil
}

func needsJoin(enrolment *pb.Enrolment, requiredRestoreID uint64) bool {
	return requiredRestoreID != 0 && enrolment.GetRestoreId() != requiredRestoreID
}
