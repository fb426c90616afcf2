package web_test

import (
	"strings"
	"testing"
	"time"
)

func TestIncidentsListASwitchThatFallsSilent(t *testing.T) {
	c := startTicketClient(t)
	fields := c.describeFlow("dead-router")
	c.runShell("", "hoptrace trace --no-wait --direction forward --window 10m --vm "+fields["vm"]+" --flow '"+fields["flow"]+"'", 0)
	time.Sleep(6 * time.Second)
	c.runShell("", "hoptrace-lab fault inject pause switch=router-5", 0)
	time.Sleep(15 * time.Second)
	incidents := c.runShell("", "hoptrace incidents", 0)
	if !strings.Contains(incidents, "router-5") {
		t.Errorf("15 s after the pause the incidents are:\n%s\nexpected a provisional row for router-5", incidents)
	}
	c.waitForOutput("hoptrace incidents", "unreachable: no answer for")
}
