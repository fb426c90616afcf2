package daemon_test

import (
	"strings"
	"testing"
)

func TestAdministrativeCommandsFailWithoutAQuorum(t *testing.T) {
	t.Parallel()
	cluster := startTestCluster(t, 3)
	cluster.run("backup saved")
	cluster.controllers[1].kill()
	cluster.controllers[2].kill()
	for _, commandLine := range []string{"backup later", "restore saved", "member remove c1"} {
		cluster.expectFailure(commandLine+" --retry-timeout 6s", "no controller answered")
	}
	if members := cluster.run("member list"); strings.Count(members, "false") != 2 {
		t.Errorf("members are\n%s\nexpected two unreachable ones", members)
	}
}
