package archive_test

import (
	"testing"

	"github.com/curiocloud/hoptrace/internal/testutil/testrequire"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func TestABackupHasTheEnrolments(t *testing.T) {
	t.Parallel()
	const keyHash = "sha256:1"
	s := startNode(t)
	s.importInventory("127.0.0.1:7000", 1)
	testrequire.NoError(t, s.store.UpdateEnrolment(t.Context(), "host-1", func(enrolment *pb.Enrolment) error {
		enrolment.KeyHash = keyHash
		return nil
	}))
	enrolments, err := restoreIntoNewCluster(t, s.createBackup()).store.ListEnrolments(t.Context())
	if len(enrolments) != 1 || enrolments[0].GetKeyHash() != keyHash {
		t.Errorf("enrolments = %v with error %v, expected one with the key %s", enrolments, err, keyHash)
	}
}
