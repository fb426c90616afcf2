package ovs_test

import (
	"fmt"
	"path/filepath"
	"slices"
	"testing"

	"github.com/curiocloud/hoptrace/internal/datapath/linux/nftrace"
	"github.com/curiocloud/hoptrace/internal/datapath/ovs/openflow"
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

func TestExactMatchReadsTheMarkBitsOnlyBesideAPartialWrite(t *testing.T) {
	t.Parallel()
	f := startSwitch(t)
	requireSuccess(t, f.AddFlows("table=6,pkt_mark=0x30,actions=drop"))
	finder := nftrace.MarkReaderFinder{SocketMarkMask: 0xffff0000, SwitchDirectory: f.Directory}
	runCommand := func(arguments ...string) {
		_, err := f.Run("", append([]string{"ovs-ofctl", "--protocols=OpenFlow13"}, arguments...)...)
		requireSuccess(t, err)
	}
	checkReader := func(flow string, expected bool) {
		requireSuccess(t, f.SwitchNamespace.Do(func() error {
			// A starved switch misses the timeout of FindReader.
			for attemptCount := 1; ; attemptCount++ {
				reader, err := finder.FindReader(t.Context())
				if err == nil && (reader != "") != expected {
					t.Errorf("beside %s the reader is %q, expected one: %t", flow, reader, expected)
				}
				if err == nil || attemptCount == 60 {
					return err
				}
			}
		}))
	}
	for _, test := range []struct {
		flow              string
		usesOVN, expected bool
	}{
		{"actions=load:3->NXM_NX_PKT_MARK[4..5]", false, true},
		{"actions=load:0x30->NXM_NX_PKT_MARK[0..30]", false, true},
		{"actions=set_field:0x30/0xff->pkt_mark", false, true},
		{"actions=set_field:0x10/0x10->pkt_mark,clone(load:1->NXM_NX_PKT_MARK[5])", false, true},
		{"actions=write_actions(set_field:0x30/0xff->pkt_mark)", false, true},
		{"actions=move:NXM_NX_REG0[0..7]->NXM_NX_PKT_MARK[0..7]", false, true},
		{"actions=learn(table=7,load:NXM_NX_REG0[0..7]->NXM_NX_PKT_MARK[0..7])", false, true},
		{"actions=move:NXM_NX_PKT_MARK[9..16]->NXM_NX_REG0[0..7]", false, true},
		{"actions=push:NXM_NX_PKT_MARK[]", false, true},
		{"actions=output:NXM_NX_PKT_MARK[16..31]", false, true},
		{"actions=move:NXM_NX_PKT_MARK[8..15]->NXM_NX_REG0[0..7]", false, false},
		{"actions=load:3->NXM_NX_PKT_MARK[0..1]", false, false},
		{"actions=set_field:0x10/0xff->pkt_mark", false, false},
		{"actions=load:0x30->NXM_NX_PKT_MARK[]", false, false},
		{"actions=set_field:0x30->pkt_mark", false, false},
		{"pkt_mark=0x30/0xff,actions=load:0x30->NXM_NX_REG0[0..7]", false, false},
		{"cookie=7,actions=load:3->NXM_NX_PKT_MARK[4..5]", false, true},
		{"cookie=7,actions=set_field:0x30->pkt_mark", true, false},
		{"actions=load:3->NXM_NX_PKT_MARK[4..5]", true, true},
	} {
		finder.UsesOVN = test.usesOVN
		requireSuccess(t, f.AddFlows("table=5,"+test.flow))
		checkReader(test.flow, test.expected)
		runCommand("del-flows", "br-int", "table=5")
	}
	const group = "group_id=1,type=all,bucket=load:3->NXM_NX_PKT_MARK[4..5]"
	finder.UsesOVN = false
	runCommand("add-group", "br-int", group)
	checkReader(group, true)
	runCommand("del-groups", "br-int")
	runCommand("del-flows", "br-int", "table=6")
	for flow, expected := range map[string]bool{
		"actions=move:NXM_NX_PKT_MARK[]->NXM_NX_REG0[]": true,
		"actions=move:NXM_NX_REG0[]->NXM_NX_PKT_MARK[]": false,
	} {
		requireSuccess(t, f.AddFlows("table=5,"+flow))
		checkReader(flow+" and no match", expected)
	}
}
