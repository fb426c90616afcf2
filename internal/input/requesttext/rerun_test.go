package requesttext_test

import (
	"testing"

	"github.com/curiocloud/hoptrace/internal/input/requesttext"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func TestParseAcceptsEveryFormattedRate(t *testing.T) {
	for _, rate := range []float64{1.125, 0.125, 12.5, 1125} {
		sent := &pb.TraceRequest{MarksPerSecond: rate, Flow: &pb.Flow{Protocol: "icmp", SourceAddress: "10.0.0.1", DestinationAddress: "10.0.0.2"}}
		if parsed, _, err := requesttext.Parse(requesttext.Format(sent), &pb.TraceRequest{}); parsed.GetMarksPerSecond() != rate {
			t.Errorf("the rate %v gives {%v} with the error %v", rate, parsed, err)
		}
	}
}

func TestKeepNICRestoresOnlyWhatWasLookedUp(t *testing.T) {
	for _, test := range []struct {
		defaultedFields       []string
		vm, nic, expectedPort string
	}{
		{nil, "", "", "/"},
		{nil, "", "eth1", "/eth1"},
		{nil, "vm-1", "", "vm-1/"},
		{[]string{"nic"}, "", "", "/"},
		{[]string{"nic"}, "vm-1", "", "vm-1/eth1"},
		{[]string{"vm"}, "", "", "vm-1/"},
		{[]string{"vm", "nic"}, "", "", "vm-1/eth1"},
	} {
		selection := &pb.Flow{Protocol: "tcp", SourceAddress: "10.0.1.5", DestinationAddress: "10.0.2.9"}
		rerun := &pb.TraceRequest{Vm: test.vm, Nic: test.nic, Flow: selection}
		requesttext.KeepNIC(rerun, &pb.Trace{Request: &pb.TraceRequest{Vm: "vm-1", Nic: "eth1", Flow: selection, DefaultedFields: test.defaultedFields}})
		if port := rerun.GetVm() + "/" + rerun.GetNic(); port != test.expectedPort {
			t.Errorf("%q traces %s, expected %s", test, port, test.expectedPort)
		}
	}
}
