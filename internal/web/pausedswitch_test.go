package web_test

import (
	"strings"
	"testing"
	"time"

	"github.com/curiocloud/hoptrace/internal/expectedfailure"
)

func TestIncidentsListASwitchThatFallsSilent(t *testing.T) {
	c := startTicketClient(t)
	fields := c.describeFlow("dead-router")
	c.runShell("", "hoptrace trace --no-wait --direction forward --window 10m --vm "+fields["vm"]+" --flow '"+fields["flow"]+"'", 0)
	time.Sleep(6 * time.Second)
	c.runShell("", "hoptrace-lab fault inject pause switch=router-5", 0)
	time.Sleep(15 * time.Second)
	incidents := c.runShell("", "hoptrace incidents", 0)
	expectedfailure.Run(t, "a switch that falls silent without closing its connection is listed only after 40 to 50 s", func(t testing.TB) {
		if !strings.Contains(incidents, "router-5") {
			t.Errorf("15 s after the pause the incidents are:\n%s\nexpected a provisional row for router-5", incidents)
		}
	})
	c.waitForOutput("hoptrace incidents", "unreachable: no answer for")
}
