package agentprocess

import (
	"net/netip"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/curiocloud/hoptrace/agent"
)

func TestSenderTableDatesEachChangeOfAddresses(t *testing.T) {
	first, second := netip.MustParseAddr("192.0.2.1"), netip.MustParseAddr("192.0.2.2")
	var table SenderTable
	table.SetPeers(Peers{first: "a"}, 1)
	table.SetPeers(Peers{first: "a", second: "b"}, 2)
	if addresses, since := table.DescribeSender("a"); !slices.Equal(addresses, []netip.Addr{first}) || since != 1 {
		t.Errorf("an unchanged sender has %v since %d, expected %v since 1", addresses, since, first)
	}
	table.SetPeers(Peers{first: "b", second: "a"}, 3)
	if addresses, since := table.DescribeSender("a"); !slices.Equal(addresses, []netip.Addr{second}) || since != 3 {
		t.Errorf("a changed sender has %v since %d, expected %v since 3", addresses, since, second)
	}
}

func TestOutageLastsFromTheUpdateBeforeItToTheUpdateAfter(t *testing.T) {
	var log OutageLog
	setDown := func(now time.Duration) { log.setCurrent([]agent.ReceptionOutage{{InterfaceName: "eth0"}}, now) }
	log.setCurrent(nil, 1)
	setDown(2)
	setDown(3)
	log.setCurrent(nil, 4)
	setDown(5)
	expected := []agent.ReceptionOutage{{Start: 1, End: 4, InterfaceName: "eth0"}, {Start: 4, InterfaceName: "eth0"}}
	if actual := log.ListOutages(); !reflect.DeepEqual(actual, expected) {
		t.Errorf("outages = %v, expected %v", actual, expected)
	}
	for now := time.Duration(6); now < 100; now += 2 {
		log.setCurrent(nil, now)
		setDown(now + 1)
	}
	if actual := log.ListOutages(); len(actual) != maxOutageCount || actual[0].Start != 1 || actual[0].End < actual[1].Start {
		t.Errorf("outages = %v, expected %d that cover the time from 1 on", actual, maxOutageCount)
	}
}
