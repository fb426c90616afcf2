package agent_test

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func TestInitialClaimStartsRelativeToItsRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newCompactFixture(t)
		for fingerprint := range uint32(3) {
			f.relayCompact(makeCompact(1 + fingerprint))
			f.advance(time.Second)
		}
		claim := makeClaim(&testPacket)
		claim.Since = int64(-2500 * time.Millisecond)
		f.subscribeWith(&pb.Subscribe{InitialClaims: []*pb.Claim{claim}, MaxVisitCount: testMaxVisitCount})
		if since, expected := f.status.GetClaims()[0].GetSince(), f.status.GetReceiveTime()+claim.GetSince(); since != expected {
			t.Errorf("since = %d, expected %d", since, expected)
		}
		if fingerprints := f.fetchFingerprints(); !slices.Equal(fingerprints, []uint32{2, 3}) {
			t.Errorf("fingerprints = %v, expected 2 and 3", fingerprints)
		}
	})
}
