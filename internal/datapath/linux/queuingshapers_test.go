package linux_test

import (
	"flag"
	"io"
	"net"
	"net/netip"
	"os"
	"testing"
	"time"

	"github.com/curiocloud/hoptrace/agent/conformance"
	"github.com/curiocloud/hoptrace/flow"
	"github.com/curiocloud/hoptrace/internal/lab/realnet/qemu"
	"github.com/curiocloud/hoptrace/internal/lab/realnet/switchtest"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

var runsQueuingShapers = flag.Bool("queuing-shapers", false, "run the cases of TestShapersThatQueue on this kernel")

// The timer of a shaper that queues sends and drops packets. The test machine's kernel may skip the tracepoints in an interrupt, so
// these cases run on the emulated kernels.
func TestShapersThatQueue(t *testing.T) {
	if *runsQueuingShapers {
		t.Run("history at the port", func(t *testing.T) { checkStreamHistory(t, 1, "tap0", ">"+conformance.SourcePortName+" queue_full") })
		t.Run("history at the underlay", func(t *testing.T) { checkStreamHistory(t, 0, "eth0", "> queue_full") })
		t.Run("marks at the port", func(t *testing.T) {
			checkShaperOutcomes(t, 1, "tap0", "rate 20mbit burst 1600 limit 3100", (*overlay).transferFirstWindow)
		})
		return
	}
	kernels, err := qemu.ListKernels()
	if err != nil {
		t.Skipf("cannot run a virtual machine: %v", err)
	}
	binary, err := os.Executable()
	requireSuccess(t, err)
	for _, kernel := range kernels {
		if kernel.Major == 6 && kernel.Minor < 6 {
			continue // The test's hosts need tcx.
		}
		t.Run(kernel.String(), func(t *testing.T) {
			modules := []string{"veth", "tun", "bridge", "vxlan", "geneve", "sch_ingress", "sch_tbf", "cls_bpf", "crc32c", "nf_tables"}
			requireSuccess(t, kernel.Run(t.Context(), t.TempDir(), modules, t.Output(), binary, "-test.run=^TestShapersThatQueue$", "-test.v", "-queuing-shapers"))
		})
	}
}

// checkStreamHistory compares the drop history with what a TCP stream loses to a shaper on the interface.
func checkStreamHistory(t *testing.T, hostIndex int, interfaceName, series string) {
	hosts := startPair(t)
	var collectors [2]*collector
	for index, host := range hosts {
		host.startAgent(t)
		collectors[index] = connectCollector(t, host.Dial)
	}
	client, server := dialAddresses(t, hosts, flow.TCP, netip.AddrPortFrom(guestAddresses[0], 4000), netip.AddrPortFrom(guestAddresses[1], 5000))
	runShell(t, hosts[hostIndex], "tc qdisc add dev "+interfaceName+" root tbf rate 50mbit burst 8kb limit 30kb")
	const byteCount = 2 << 20
	go func() { _, _ = client.Write(make([]byte, byteCount)) }() // A failure makes the read time out.
	requireSuccess(t, server.SetReadDeadline(time.Now().Add(2*waitTimeout)))
	_, err := io.CopyN(io.Discard, server, byteCount)
	requireSuccess(t, err)
	countLost := func() int {
		sender, senderError := switchtest.ReadTCPInfo(client)
		receiver, receiverError := switchtest.ReadTCPInfo(server)
		requireSuccess(t, senderError, receiverError)
		return int(sender.Data_segs_out - receiver.Data_segs_in)
	}
	if countLost() == 0 {
		t.Fatal("the shaper has dropped no segment")
	}
	collectors[hostIndex].waitForDrops(series, 64, countLost)
	for _, gap := range collectors[hostIndex].queryDrops(&pb.DropQuery{}).GetGaps() {
		if gap.GetCause() != pb.DropGapCause_gap_not_watched {
			t.Errorf("the history has the gap {%v}, expected none since the agent's start", gap)
		}
	}
	collectors[1-hostIndex].waitForDrops("", 0, func() int { return 0 })
}

// transferFirstWindow transfers the initial congestion window of a new connection to listener, with its retransmissions.
func (o *overlay) transferFirstWindow(t testing.TB, listener net.Listener) {
	client, err := o.hosts[0].guest.DialTCP(listener.Addr().String())
	requireSuccess(t, err)
	server, err := listener.Accept()
	requireSuccess(t, err)
	transferData(t, client, server, make([]byte, 9*o.guestMTU))
	requireSuccess(t, client.Close(), server.Close())
}
