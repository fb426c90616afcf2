package ovs_test

import (
	"fmt"
	"path/filepath"
	"slices"
	"testing"

	"github.com/curiocloud/hoptrace/internal/ovs/openflow"
)

func TestOnlyFlowsOnTheGivenMarkBitsAreListed(t *testing.T) {
	t.Parallel()
	f, flows := startSwitch(t), []string{"table=3,pkt_mark=5/0xff,actions=drop", "table=4,udp,pkt_mark=0/0x100000,actions=drop", "table=5,pkt_mark=0x80000000/0x80000000,actions=drop"}
	// These need several messages.
	expected := []uint32{0}
	for value := range uint32(1500) {
		flows, expected = append(flows, fmt.Sprintf("table=6,reg0=1,pkt_mark=%d,actions=drop", value+100)), append(expected, value+100)
	}
	requireSuccess(t, f.AddFlows(flows...))
	actual, err := openflow.ListMarkValues(t.Context(), filepath.Join(f.Directory, "br-int.mgmt"), 0xffff0000)
	if expected = append(expected, 0x80000000); err != nil || !slices.Equal(actual, expected) {
		t.Errorf("there are %d values (error %v), expected 0, 100 to 1599 and 0x80000000", len(actual), err)
	}
}
