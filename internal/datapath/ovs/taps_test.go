package ovs_test

import (
	"slices"
	"testing"

	"github.com/curiocloud/hoptrace/agent/conformance"
	"github.com/curiocloud/hoptrace/internal/lab/realnet/ovshost"
	"github.com/curiocloud/hoptrace/internal/lab/realnet/switchtest"
	"github.com/curiocloud/hoptrace/mark"
)

func TestArrivalOnAnOmittedUnderlayInterfaceIsAccountedFor(t *testing.T) {
	t.Parallel()
	f := startSwitch(t)
	f.AllowLoss() // A flow drops the second packet.
	arguments, err := f.BuildAgentArguments(switchtest.SwitchID, f.CertificateDirectory, switchtest.AgentAddress, switchtest.PeerAddresses)
	requireSuccess(t, err, f.SwitchNamespace.Connect("eth1", switchtest.CreateNamespace(t), "uplink", 1500), f.Configure("add-port br-phy eth1"),
		f.Configure("wait-until interface eth1 mac_in_use!=[]"))
	arguments[slices.Index(arguments, ovshost.UnderlayInterface)] = "eth1"
	requireSuccess(t, f.StartAgent(arguments...))
	const expected = "arrive geneve " + conformance.PreviousSwitchID + "; leave vm_port " + conformance.DestinationPortName
	if actual := formatObservation(f.observeFrames(t, conformance.ToPort.BuildFrame(1))); actual != expected {
		t.Errorf("the records are %q, expected %q", actual, expected)
	}
	// Without a gap, a packet that the switch loses before the arrival hook passes for one that the link has lost.
	requireSuccess(t, f.AddFlows("table=0,priority=65535,ip,actions=drop"))
	if actual := formatObservation(conformance.Observe(t, f, 2, func() {
		requireSuccess(t, f.SendFromTunnel(mark.Mark{Tag: 2, HopIndex: 1}.Append(nil), conformance.ToPort.BuildFrame(2)))
	})); actual != "gap" {
		t.Errorf("the records of a packet that was dropped before the hook are %q, expected a gap", actual)
	}
}

func TestFailedPortsOfTheTracedBridgeDoNotStopTheAgent(t *testing.T) {
	t.Parallel()
	f := startSwitch(t)
	for _, name := range []string{"absent1", "absent2"} {
		requireSuccess(t, f.Configure("add-port br-int "+name+" -- set interface "+name+" type=afxdp"), f.Configure("wait-until interface "+name+" ofport=-1"))
	}
	arguments, err := f.BuildAgentArguments(switchtest.SwitchID, f.CertificateDirectory, switchtest.AgentAddress, switchtest.PeerAddresses)
	requireSuccess(t, err, f.StartAgent(arguments...))
	const expected = "arrive geneve " + conformance.PreviousSwitchID + "; leave vm_port " + conformance.DestinationPortName
	if actual := formatObservation(f.observeFrames(t, conformance.ToPort.BuildFrame(1))); actual != expected {
		t.Errorf("the records are %q, expected %q", actual, expected)
	}
}
