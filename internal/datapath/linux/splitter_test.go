package linux_test

import (
	"errors"
	"net"
	"testing"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/link"

	"github.com/curiocloud/hoptrace/flow"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// retainPrograms keeps the programs of an interface of h attached until the test ends, also if its agent exits.
func retainPrograms(t *testing.T, h *pairedHost, interfaceName string, attachType ebpf.AttachType) {
	requireSuccess(t, h.Do(func() error {
		device, err := net.InterfaceByName(interfaceName)
		if err != nil {
			return err
		}
		attached, err := link.QueryPrograms(link.QueryOptions{Target: device.Index, Attach: attachType})
		if err != nil || len(attached.Programs) == 0 {
			return errors.Join(err, errors.New(interfaceName+" has no tcx program"))
		}
		linkID, _ := attached.Programs[0].LinkID()
		retained, err := link.NewFromID(linkID)
		if err == nil {
			t.Cleanup(func() { _ = retained.Close() })
		}
		return err
	}))
}

// The kernel detaches the programs of a killed agent one by one, and waits for an RCU grace period after each.
func TestBufferThatIsSplitWhileTheAgentIsKilledIsNotLost(t *testing.T) {
	o := startOverlay(t, overlayConfig{})
	sender := o.hosts[0]
	client, server := o.traceFlow(t, flow.TCP, 1)
	retainPrograms(t, sender, "tap0", ebpf.AttachTCXIngress)
	retainPrograms(t, sender, "eth0", ebpf.AttachTCXEgress)
	sender.agent.Kill()
	transferData(t, client, server, make([]byte, 4*o.guestMTU))
	if o.collectors[1].fetch(); o.collectors[1].countRecords(pb.EventKind_arrive) != 1 {
		t.Errorf("the receiver has the records %v, expected the arrival of the marked segment", o.collectors[1].records)
	}
}
