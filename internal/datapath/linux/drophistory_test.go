package linux_test

import (
	"context"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/curiocloud/hoptrace/agent/conformance"
	"github.com/curiocloud/hoptrace/flow"
	"github.com/curiocloud/hoptrace/internal/lab/realnet/switchtest"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// queryDrops returns the report of the last hour.
func (c *collector) queryDrops(query *pb.DropQuery) *pb.DropReport {
	query.StartAge = int64(time.Hour)
	requireSuccess(c, c.connection.SetReadDeadline(time.Now().Add(waitTimeout)), c.connection.Send(&pb.CollectorMessage{RequestsDescription: true, DropQuery: query}))
	message := &pb.AgentMessage{}
	for message.GetDescription() == nil {
		requireSuccess(c, c.connection.Receive(message))
	}
	return message.GetDescription().GetDropReport()
}

// countDrops returns the switch's packets by "FROM>TO REASON". skippedCount is the drops, of any network namespace, for which the
// kernel did not run the program.
func (c *collector) countDrops() (counts map[string]int, skippedCount int) {
	counts = map[string]int{}
	for _, series := range c.queryDrops(&pb.DropQuery{}).GetSeries() {
		for _, count := range series.GetPacketCounts() {
			if series.GetIsOverflow() {
				skippedCount += int(count)
			} else {
				counts[fmt.Sprintf("%s>%s %s", series.GetFromPort(), series.GetToPort(), series.GetDrop().GetReason())] += int(count)
			}
		}
	}
	return counts, skippedCount
}

// waitForDrops requires that the switch has only series whose names end in suffix, with as many packets as countLost returns.
// A skipped drop may be a buffer of maxSegmentCount packets.
func (c *collector) waitForDrops(suffix string, maxSegmentCount int, countLost func() int) {
	c.Helper()
	switchtest.ExpectNoGuestLoss(c, "the drop history", func() error {
		counts, skippedCount := c.countDrops()
		missingCount := countLost()
		for name, count := range counts {
			if missingCount -= count; !strings.HasSuffix(name, suffix) {
				return fmt.Errorf("the counts are %v, expected only %q", counts, suffix)
			}
		}
		if missingCount < 0 || missingCount > skippedCount*maxSegmentCount {
			return fmt.Errorf("the counts are %v with %d skipped, expected %d packets", counts, skippedCount, countLost())
		}
		return nil
	})
}

// A kernel may skip the program in an interrupt, so no timer may cause a drop. The shapers delay nothing and no acknowledgement returns,
// so a timer only retransmits single segments, which pass.
func TestDropHistoryHasTheSegmentsThatGuestsLose(t *testing.T) {
	const portSeries, segmenter, limiter = ">" + conformance.SourcePortName, "tbf rate 400gbit burst 1600 limit 2000", "tbf rate 400gbit burst 64kb limit 2000"
	for name, test := range map[string]struct {
		hostIndex     int
		fault, series string
	}{
		"segments at the port":     {1, "tc qdisc add dev tap0 root " + segmenter, portSeries + " queue_full"},
		"buffers at the port":      {1, "tc qdisc add dev tap0 root " + limiter, portSeries + " queue_full"},
		"segments at the underlay": {0, "tc qdisc add dev eth0 root " + segmenter, "> queue_full"},
		"buffers at the underlay":  {0, "tc qdisc add dev eth0 root " + limiter, "> queue_full"},
		"the receiver's firewall":  {1, "nft add rule inet lab acl oifname tap0 meta length '>' 2000 numgen inc mod 3 == 0 drop", portSeries + " netfilter"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			hosts := startPair(t)
			var collectors [2]*collector
			for index, host := range hosts {
				host.startAgent(t)
				collectors[index] = connectCollector(t, host.Dial)
			}
			const connectionCount, windowSize = 40, 9 * 1400
			var clients, servers [connectionCount]net.Conn
			for index := range uint16(connectionCount) {
				clients[index], servers[index] = dialAddresses(t, hosts, flow.TCP, netip.AddrPortFrom(guestAddresses[0], 4000+index), netip.AddrPortFrom(guestAddresses[1], 5000+index))
			}
			requireSuccess(t, hosts[1].guest.RunIP("rule add iif lo priority 1 blackhole"))
			runShell(t, hosts[test.hostIndex], test.fault)
			for _, client := range clients {
				_, err := client.Write(make([]byte, windowSize))
				requireSuccess(t, err)
			}
			countLost := func() (lostCount int) {
				for index, client := range clients {
					sender, senderError := switchtest.ReadTCPInfo(client)
					receiver, receiverError := switchtest.ReadTCPInfo(servers[index])
					requireSuccess(t, senderError, receiverError)
					lostCount += int(sender.Data_segs_out) - int(receiver.Data_segs_in)
				}
				return lostCount
			}
			if countLost() == 0 {
				t.Fatal("the fault has dropped no segment")
			}
			collectors[test.hostIndex].waitForDrops(test.series, 64, countLost)
			collectors[1-test.hostIndex].waitForDrops("", 0, func() int { return 0 })
		})
	}
}

func TestDropHistoryFollowsAPortToAnotherNetwork(t *testing.T) {
	t.Parallel()
	const metricsAddress, sentCount = "127.0.0.1:7446", 20000
	hosts := startPair(t)
	host := hosts[0]
	host.startAgent(t, "--arm-ahead=false", "--refresh-interval=100ms", "--metrics-address", metricsAddress)
	c := connectCollector(t, host.Dial)
	runShell(t, host, "nft add rule inet lab acl drop")
	client, _ := dialAddresses(t, hosts, flow.UDP, netip.AddrPortFrom(guestAddresses[0], 4000), netip.AddrPortFrom(guestAddresses[1], 5000))
	for range sentCount {
		_, err := client.Write(make([]byte, 100))
		requireSuccess(t, err)
	}
	c.waitForDrops(conformance.SourcePortName+"> netfilter", 1, func() int { return sentCount })
	counts, _ := c.countDrops()

	api := http.Client{Transport: &http.Transport{DialContext: func(_ context.Context, _, address string) (net.Conn, error) { return host.DialTCP(address) }}}
	response, err := api.Get("http://" + metricsAddress + "/metrics")
	requireSuccess(t, err)
	defer response.Body.Close()
	metrics, err := io.ReadAll(response.Body)
	line := fmt.Sprintf("hoptrace_agent_dropped_packets_total{reason=\"netfilter\",switch=%q} %d\n", switchtest.SwitchID, counts[conformance.SourcePortName+"> netfilter"])
	if requireSuccess(t, err); !strings.Contains(string(metrics), line) {
		t.Errorf("the metrics lack the line %q:\n%s", line, metrics)
	}
	for _, fileName := range []string{"alerts.yaml", "dashboard.json"} {
		content, err := os.ReadFile("../../../packaging/" + fileName)
		requireSuccess(t, err)
		for _, name := range regexp.MustCompile(`hoptrace_agent_\w+`).FindAllString(string(content), -1) {
			if !regexp.MustCompile(`(?m)^` + name + `[ {]`).Match(metrics) {
				t.Errorf("the agent does not export %s, which %s uses", name, fileName)
			}
		}
	}

	limited := &pb.DropQuery{Port: conformance.SourcePortName, OmitsEarlierAttachments: true}
	if series := c.queryDrops(limited).GetSeries(); len(series) != 1 || series[0].GetExampleFlow().GetDestinationPort() != 5000 {
		t.Fatalf("the port has the series %v, expected one with the guest's flow", series)
	}
	requireSuccess(t, os.WriteFile(filepath.Join(host.Directory, "ports.txt"), []byte("tap0 "+conformance.SourcePortName+" 8\n"), 0o600))
	waitUntil(t, "the port's new network hides its drops", func() bool { return len(c.queryDrops(limited).GetSeries()) == 0 })
	if laterCounts, _ := c.countDrops(); !maps.Equal(laterCounts, counts) {
		t.Errorf("the switch has the counts %v, expected still %v", laterCounts, counts)
	}
}

func TestDropHistoryIsPartialBesideOpenVSwitch(t *testing.T) {
	t.Parallel()
	host := startPair(t)[0]
	host.startAgent(t)
	c := connectCollector(t, host.Dial)
	isPartial := func() bool {
		return slices.ContainsFunc(c.queryDrops(&pb.DropQuery{}).GetGaps(), func(gap *pb.AgedDropGap) bool {
			return gap.GetCause() == pb.DropGapCause_gap_user_space_drops && gap.GetEndAge() == 0
		})
	}
	if isPartial() {
		t.Error("the counts of a host without Open vSwitch are partial")
	}
	// The agent knows the kernel datapath by the name of its interface.
	if runShell(t, host, "ip link add ovs-system type bridge"); !isPartial() {
		t.Error("the counts of a host with Open vSwitch are not partial")
	}
}

// BenchmarkDropFlood measures a guest's send of a datagram that the host's firewall drops.
func BenchmarkDropFlood(b *testing.B) {
	hosts := startPair(b)
	requireSuccess(b, hosts[0].ApplyRules("add rule inet lab acl drop"))
	hosts[0].startAgent(b)
	connectCollector(b, hosts[0].Dial)
	client, _ := dialAddresses(b, hosts, flow.UDP, netip.AddrPortFrom(guestAddresses[0], 4000), netip.AddrPortFrom(guestAddresses[1], 5000))
	payload := make([]byte, 18)
	for b.Loop() {
		if _, err := client.Write(payload); err != nil {
			b.Fatal(err)
		}
	}
}
