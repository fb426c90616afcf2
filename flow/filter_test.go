package flow_test

import (
	"strings"
	"testing"

	"github.com/curiocloud/hoptrace/flow"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func TestFilterMatches(t *testing.T) {
	const syn, ack = 0x02, 0x10
	synOnly, sizes := flow.Filter{TCPFlagMask: syn | ack, TCPFlags: syn}, flow.Filter{MinSize: 100, MaxSize: 200}
	for _, test := range []struct {
		filter   flow.Filter
		protocol flow.Protocol
		flags    uint8
		size     uint16
		expected bool
	}{
		{flow.Filter{}, flow.UDP, 0, 65535, true},
		{synOnly, flow.TCP, syn | 0x40, 60, true},
		{synOnly, flow.TCP, syn | ack, 60, false},
		{flow.Filter{TCPFlagMask: syn}, flow.UDP, 0, 60, false},
		{sizes, flow.UDP, 0, 99, false},
		{sizes, flow.UDP, 0, 100, true},
		{sizes, flow.UDP, 0, 200, true},
		{sizes, flow.UDP, 0, 201, false},
	} {
		if actual := test.filter.Matches(test.protocol, test.flags, test.size); actual != test.expected {
			t.Errorf("%+v: Matches = %t", test, actual)
		}
	}
}

func TestFilterFromProtoNamesTheInvalidField(t *testing.T) {
	for field, message := range map[string]*pb.PacketFilter{
		"tcp_flag_mask": {TcpFlagMask: 0x100}, "tcp_flags": {TcpFlagMask: 1, TcpFlags: 2},
		"min_size": {MinSize: 65536}, "max_size": {MinSize: 100, MaxSize: 99},
	} {
		if _, err := flow.FilterFromProto(message); err == nil || !strings.HasPrefix(err.Error(), field+" is") {
			t.Errorf("FilterFromProto(%v) = %v, expected an error about %s", message, err, field)
		}
	}
}
