package controller_test

import (
	"strings"
	"testing"

	"github.com/curiocloud/hoptrace/internal/expectedfailure"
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
