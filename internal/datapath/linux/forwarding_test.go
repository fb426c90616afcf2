package linux

import (
	"fmt"
	"math"
	"net"
	"strings"
	"testing"

	"github.com/curiocloud/hoptrace/internal/lab/realnet/netns"
	"github.com/curiocloud/hoptrace/internal/lab/realnet/switchtest"
)

// A listing of the database allocates memory for each entry.
func TestFloodCheckDoesNotListTheForwardingDatabase(t *testing.T) {
	const entryCount = 2000
	if err := netns.CheckRequirements("bridge"); err != nil {
		t.Skipf("cannot run bridge in a namespace: %v", err)
	}
	host := switchtest.CreateNamespace(t)
	switchtest.RequireSuccess(t, host.RunIP("link add br0 up type bridge", "link add br1 up type bridge", "link add port0 up master br0 type veth peer name port1",
		"link set port1 up master br1"))
	commands := "fdb add 06:00:00:01:00:00 dev port1 master static\n"
	for index := range entryCount {
		commands += fmt.Sprintf("fdb add 06:00:00:00:%02x:%02x dev port0 master static\n", index>>8, index&0xFF)
	}
	_, err := host.Run(strings.NewReader(commands), "bridge", "-batch", "-")
	switchtest.RequireSuccess(t, err, host.Do(func() error {
		bridge, err := net.InterfaceByName("br0")
		if err != nil {
			return err
		}
		var d datapath
		// The last address is on the other bridge.
		for address, expected := range map[hardwareAddress]bool{{6, 0, 0, 0, 1, 1}: false, {6, 0, 0, 2, 0, 0}: true, {6, 0, 0, 1, 0, 0}: true} {
			var actual bool
			allocationCount := testing.AllocsPerRun(5, func() { actual = d.isUnknownUnicast(&bridgeLayout{index: bridge.Index}, address, math.MaxInt64) })
			if actual != expected || allocationCount >= entryCount {
				t.Errorf("isUnknownUnicast(%x) is %t after %.0f allocations, expected %t after fewer than %d", address, actual, allocationCount, expected, entryCount)
			}
		}
		return nil
	}))
}
