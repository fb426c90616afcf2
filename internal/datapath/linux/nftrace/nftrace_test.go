package nftrace

import (
	"slices"
	"testing"
	"time"

	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"

	"github.com/curiocloud/hoptrace/agent"
)

func buildTrace(verdict byte) []byte {
	nested := nl.NewRtAttr(unix.NFTA_TRACE_VERDICT|unix.NLA_F_NESTED, nil)
	nested.AddRtAttr(unix.NFTA_VERDICT_CODE, []byte{0, 0, 0, verdict})
	return slices.Concat([]byte{unix.NFPROTO_BRIDGE, 0, 0, 0}, nested.Serialize(),
		nl.NewRtAttr(unix.NFTA_TRACE_TABLE, []byte("filter\x00")).Serialize(), nl.NewRtAttr(unix.NFTA_TRACE_CHAIN, []byte("forward\x00")).Serialize(),
		nl.NewRtAttr(unix.NFTA_TRACE_RULE_HANDLE, []byte{0, 0, 0, 0, 0, 0, 1, 2}).Serialize(), nl.NewRtAttr(unix.NFTA_TRACE_MARK, []byte{0, 9, 0, 0}).Serialize())
}

func TestOnlyADropVerdictIsADrop(t *testing.T) {
	const acceptVerdict = 1
	for _, verdict := range []byte{dropVerdict, acceptVerdict} {
		if socketMark, rule, isDrop := parseTrace(buildTrace(verdict)); socketMark != 9<<16 || rule != (Rule{"bridge", "filter", "forward", 258}) || isDrop != (verdict == dropVerdict) {
			t.Errorf("verdict %d gives the mark %#x, the rule %+v and isDrop %t", verdict, socketMark, rule, isDrop)
		}
	}
}

func FuzzParseTrace(f *testing.F) {
	f.Add(buildTrace(dropVerdict))
	f.Fuzz(func(t *testing.T, data []byte) {
		if _, rule, isDrop := parseTrace(data); len(rule.table)+len(rule.chain) > len(data) || (isDrop && len(data) < messageHeaderSize+unix.NLA_HDRLEN) {
			t.Errorf("%x gives the rule %+v and isDrop %t", data, rule, isDrop)
		}
	})
}

func TestRuleIsUnknownIfItsVerdictIsAmbiguous(t *testing.T) {
	key := PacketKey{SocketMark, 9 << 16}
	rule := Rule{"bridge", "filter", "forward", 258}
	deleteFilterTable := func(m *Monitor) {
		m.handleMessage(unix.NFT_MSG_DELTABLE, slices.Concat([]byte{unix.NFPROTO_BRIDGE, 0, 0, 0}, nl.NewRtAttr(tableAttribute, []byte("filter\x00")).Serialize()))
	}
	for name, run := range map[string]func(*Monitor){
		"a new rule's verdict precedes the messages of its transaction": deleteFilterTable,
		"another rule drops another copy":                               func(m *Monitor) { m.addDrop(key, Rule{"bridge", "filter", "forward", 259}) },
	} {
		m := &Monitor{
			socketMarkMask: 0xFFFF0000, packets: map[PacketKey]tracedPacket{}, deletionVersions: map[tableName]uint64{},
			descriptions: map[rulePath]*agent.Drop{{rule}: {RuleID: "cached"}},
		}
		m.handleMessage(unix.NFT_MSG_TRACE, buildTrace(dropVerdict))
		run(m)
		if drop := m.TakeDenial(t.Context(), key, time.Time{}); drop == nil || !drop.IsRuleUnknown || drop.RuleID != "" {
			t.Errorf("%s: the denial is %+v, expected IsRuleUnknown and no RuleID", name, drop)
		}
	}
}
