package linux_test

import (
	"testing"

	"github.com/curiocloud/hoptrace/internal/expectedfailure"
)

func TestLinuxAgentCountsPrefixes(t *testing.T) {
	t.Parallel()
	c := connectCollector(t, startFixture(t).Dial)
	c.tag = 1
	c.subscribe()
	c.receiveUntil(func() bool { return c.status.GetTag() == c.tag })
	expectedfailure.Run(t, "a link at a Linux agent is not named if each address of the flow sends one packet", func(t testing.TB) {
		if !c.status.GetCountsPrefixes() {
			t.Error("counts_prefixes is false, expected true")
		}
	})
}
