package pathmtu_test

import (
	"errors"
	"net/netip"
	"strings"
	"testing"

	"github.com/curiocloud/hoptrace/internal/datapath/agentprocess/pathmtu"
	"github.com/curiocloud/hoptrace/internal/lab/realnet/netns"
	"github.com/curiocloud/hoptrace/internal/lab/realnet/switchtest"
)

var peerAddress = netip.MustParseAddr("192.0.2.2")

// connectHost returns a namespace with an MTU of 9000, whose peer has peerMTU.
func connectHost(t *testing.T, peerMTU string) *netns.Namespace {
	if err := netns.CheckRequirements("tc"); err != nil {
		t.Skipf("cannot create network namespaces: %v", err)
	}
	host, peer := switchtest.CreateNamespace(t), switchtest.CreateNamespace(t)
	switchtest.RequireSuccess(t, host.Connect("eth0", peer, "eth1", 9000), host.RunIP("address add 192.0.2.1/24 dev eth0"),
		peer.RunIP("address add 192.0.2.2/24 dev eth1", "link set eth1 mtu "+peerMTU))
	return host
}

func TestQueueWithoutRoomForTheSizeIsNoLowerMTU(t *testing.T) {
	host := connectHost(t, "9000")
	_, err := host.Run(nil, strings.Fields("tc qdisc add dev eth0 root tbf rate 50kbit burst 1600 limit 1400")...)
	switchtest.RequireSuccess(t, err)
	var fits bool
	if err = host.Do(func() (err error) {
		fits, err = pathmtu.TestSize(t.Context(), peerAddress, 1500)
		return err
	}); !errors.Is(err, pathmtu.ErrNoReply) {
		t.Errorf("fits is %t and the error %v, expected ErrNoReply", fits, err)
	}
}

func TestMeasureFindsTheMTUFarBelowTheLocalOne(t *testing.T) {
	var mtu int
	switchtest.RequireSuccess(t, connectHost(t, "1500").Do(func() (err error) {
		mtu, err = pathmtu.Measure(t.Context(), peerAddress, 9000)
		return err
	}))
	// A veth also takes the 4 bytes of a VLAN tag.
	if mtu != 1504 {
		t.Errorf("the MTU is %d, expected 1504", mtu)
	}
}
