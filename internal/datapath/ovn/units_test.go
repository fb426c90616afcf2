package ovn

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/curiocloud/hoptrace/internal/testutil/testrequire"
)

// The RPM of Open vSwitch runs it as a user of its own.
func TestCapabilitiesOfTheUnitsReachTheSocketOfAnotherUser(t *testing.T) {
	t.Parallel()
	if os.Geteuid() != 0 {
		t.Skip("only root can change the owner of a socket")
	}
	s := startServer(t)
	const otherID = 65534
	socket := filepath.Join(s.directory, "db.sock")
	testrequire.NoError(t, os.Chown(socket, otherID, otherID))
	testrequire.NoError(t, os.Chmod(socket, 0o750))
	for _, name := range []string{"linux", "ovs"} {
		unit, err := os.ReadFile("../../../packaging/systemd/hoptrace-agent-" + name + ".service")
		testrequire.NoError(t, err)
		capabilities := regexp.MustCompile(`(?m)^CapabilityBoundingSet=(.*)$`).FindSubmatch(unit)[1]
		boundingSet := "-all" + strings.ToLower(strings.ReplaceAll(" "+string(capabilities), " CAP_", ",+"))
		s.run("setpriv", "--bounding-set="+boundingSet, "--inh-caps=-all", "ovs-vsctl", "--db="+s.getAddress(), "show")
	}
}
