package controller_test

import (
	"strings"
	"testing"

	"github.com/curiocloud/hoptrace/internal/expectedfailure"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func TestLimitedCallerSeesNoRuleOfAForeignBackendOnItsSwitch(t *testing.T) {
	t.Parallel()
	// host-1 itself translates the virtual address to that of vm-4, whose rule denies every packet.
	text := readDenialAtFirstHop(t, foreignNIC, "172.16.0.1", "172.16.0.1", 2)
	expectedfailure.Run(t, "the records equal those of a denial by the caller's own egress rule", func(t testing.TB) {
		if strings.Contains(text, "rule-17") {
			t.Error("the replies have rule-17, expected a hidden rule")
		}
	})
}

func TestOverlappingBackendStaysHiddenAfterItsRemoval(t *testing.T) {
	t.Parallel()
	text := readDenialAtBackend(t, overlappingNIC, nil, []*pb.NIC{{Vm: "vm-4", Name: "eth0"}})
	expectedfailure.Run(t, "above 50,000 NICs a trace records no overlaps", func(t testing.TB) {
		if strings.Contains(text, "rule-17") {
			t.Error("the replies have rule-17, expected a hidden rule")
		}
	})
}
