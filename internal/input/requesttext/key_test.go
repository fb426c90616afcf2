package requesttext_test

import (
	"testing"

	"github.com/curiocloud/hoptrace/internal/input/requesttext"
	"github.com/curiocloud/hoptrace/internal/testutil/testrequire"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// A batch that is repeated after an upgrade must find its traces.
func TestKeysStayThoseOfEarlierReleases(t *testing.T) {
	for expectedKey, fields := range map[string]map[string]string{
		"f41db0141f0509a61fdcbd7239100c6c": {"flow": "tcp 10.0.1.5:* -> 10.0.2.9:443"},
		"3f1d04fb7b19b88ac44eb15d6036228d": {
			"vm": "vm-1", "nic": "eth0", "flow": "tcp 10.0.1.5:* -> 10.0.2.9:443", "tenant": "acme", "network": "net-1", "tcp_flags": "syn", "packet_size": "100-200",
			"wait_for_loss": "yes", "direction": "forward", "probe": "1", "packet_cap": "10.0", "rate": "1.1250", "window": "90s", "deadline": "5m", "note": "ticket 1",
		},
	} {
		request, _, err := requesttext.Parse(fields, &pb.TraceRequest{})
		testrequire.NoError(t, err)
		if key := requesttext.DeriveKey("scope", request); key != expectedKey {
			t.Errorf("key of %v = %s, expected %s", fields, key, expectedKey)
		}
	}
}
