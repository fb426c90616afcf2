package linux

import (
	"fmt"
	"net"
	"strings"
	"testing"

	"github.com/vishvananda/netlink"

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
		defer d.forwarding.close()
		// The last address is on the other bridge.
		for address, expected := range map[hardwareAddress]bool{{6, 0, 0, 0, 1, 1}: false, {6, 0, 0, 2, 0, 0}: true, {6, 0, 0, 1, 0, 0}: true} {
			for _, filtersVLANs := range []bool{false, true} {
				var actual bool
				layout := &bridgeLayout{index: bridge.Index, filtersVLANs: filtersVLANs}
				allocationCount := testing.AllocsPerRun(5, func() { actual = d.isUnknownUnicast(layout, address, d.clock.Now()) })
				if actual != expected || allocationCount >= entryCount/10 {
					t.Errorf("with filtersVLANs %t, isUnknownUnicast(%x) is %t after %.0f allocations, expected %t after fewer than %d",
						filtersVLANs, address, actual, allocationCount, expected, entryCount/10)
				}
			}
		}
		return nil
	}))
}

func TestForwardingDatabaseFollowsTheKernel(t *testing.T) {
	if err := netns.CheckRequirements("bridge"); err != nil {
		t.Skipf("cannot run bridge in a namespace: %v", err)
	}
	host := switchtest.CreateNamespace(t)
	switchtest.RequireSuccess(t, host.RunIP("link add br0 index 10 up type bridge", "link add port0 index 11 up master br0 type veth peer name end0",
		"link add port1 index 12 up master br0 type veth peer name end1"))
	var database forwardingDatabase
	defer database.close()
	const entry = " 06:00:00:00:00:01 master static dev "
	for _, step := range []struct {
		commands          string
		overflowsSocket   bool
		expectedPortIndex int
	}{
		{"", false, 0},
		{"fdb add" + entry + "port0\n", false, 11},
		{"fdb replace" + entry + "port1\n", false, 12},
		{"fdb delete" + entry + "port1\n", false, 0},
		{strings.Repeat("fdb add"+entry+"port0\nfdb delete"+entry+"port0\n", 100) + "fdb add" + entry + "port1\n", true, 12},
	} {
		if step.overflowsSocket {
			switchtest.RequireSuccess(t, database.socket.SetReceiveBufferSize(1, true))
		}
		_, err := host.Run(strings.NewReader(step.commands), "bridge", "-batch", "-")
		switchtest.RequireSuccess(t, err, host.Do(func() error {
			portIndex, err := database.findPort(forwardingKey{10, hardwareAddress{6, 0, 0, 0, 0, 1}}, 0)
			if portIndex != step.expectedPortIndex {
				t.Errorf("after %.80q, the port is %d, expected %d", step.commands, portIndex, step.expectedPortIndex)
			}
			return err
		}))
	}
}

func TestAddressIsKnownWhileOneVLANHasIt(t *testing.T) {
	database, key := forwardingDatabase{entries: map[forwardingKey][]forwardingEntry{}}, forwardingKey{10, hardwareAddress{6}}
	for _, step := range []struct {
		vlan          int
		exists        bool
		expectedCount int
	}{{1, true, 1}, {2, true, 2}, {2, true, 2}, {1, false, 1}, {2, false, 0}} {
		database.applyChange(&netlink.Neigh{MasterIndex: key.bridgeIndex, LinkIndex: 11, HardwareAddr: key.address[:], Vlan: step.vlan}, step.exists)
		if count := len(database.entries[key]); count != step.expectedCount {
			t.Errorf("after %+v, the address has %d entries", step, count)
		}
	}
}
