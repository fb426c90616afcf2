package agent

import (
	"maps"
	"net/netip"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/curiocloud/hoptrace/flow"
)

type testTable = selectorTable[int, int]

func drawTuple(t *rapid.T) flow.Tuple {
	addresses := []string{"10.0.0.1", "10.0.0.2", "10.0.1.1"}
	if rapid.Bool().Draw(t, "IPv6") {
		addresses = []string{"2001:db8::1", "2001:db8::2", "2001:db9::1"}
	}
	return flow.Tuple{
		Protocol: rapid.SampledFrom([]flow.Protocol{flow.UDP, flow.TCP}).Draw(t, "protocol"),
		Source:   netip.MustParseAddr(rapid.SampledFrom(addresses).Draw(t, "source")), SourcePort: rapid.Uint16Range(0, 2).Draw(t, "source port"),
		Destination:     netip.MustParseAddr(rapid.SampledFrom(addresses).Draw(t, "destination")),
		DestinationPort: rapid.Uint16Range(0, 2).Draw(t, "destination port"),
	}
}

func TestFlowTableFindsWhatALinearSearchFinds(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var table testTable
		var entries []*selectorEntry[int, int]
		for range 200 {
			if len(entries) > 0 && rapid.IntRange(0, 2).Draw(t, "operation") == 0 {
				index := rapid.IntRange(0, len(entries)-1).Draw(t, "removed index")
				table.release(entries[index])
				entries = slices.Delete(entries, index, index+1)
			} else {
				selector := drawTuple(t).Selector()
				if rapid.Bool().Draw(t, "prefix") {
					selector.Destination = netip.PrefixFrom(selector.Destination.Addr(), 24).Masked()
				}
				if rapid.Bool().Draw(t, "source prefix") {
					selector.Source = netip.PrefixFrom(selector.Source.Addr(), 24).Masked()
				}
				entries = append(entries, table.acquire(rapid.Uint32Max(1).Draw(t, "scope"), selector, rapid.IntRange(0, 1).Draw(t, "qualifier")))
			}
			tuple, visitCounts, expectedCounts := drawTuple(t), map[*selectorEntry[int, int]]int{}, map[*selectorEntry[int, int]]int{}
			for entry := range table.findEntries(1, &tuple) {
				visitCounts[entry]++
			}
			for _, entry := range entries {
				if entry.scope == 1 && entry.selector.Matches(&tuple) {
					expectedCounts[entry] = 1
				}
			}
			if !maps.Equal(visitCounts, expectedCounts) {
				t.Fatalf("the visits for %s are %v, expected %v", tuple, visitCounts, expectedCounts)
			}
		}
	})
}

func TestKeyDependsOnEveryBit(t *testing.T) {
	address := netip.MustParseAddr("10.0.0.1")
	base := flow.Tuple{Protocol: flow.UDP, Source: address, Destination: address, SourcePort: 1, DestinationPort: 1}
	exact, tuples := findShape(new(base.Selector())), map[flowKey]flow.Tuple{}
	addKey := func(port uint32, tuple flow.Tuple) {
		key := exact.computeKey(makeKeyInput(port, &tuple))
		if other, found := tuples[key]; found {
			t.Errorf("%s at port %d has the key of %s", tuple, port, other)
		}
		tuples[key] = tuple
	}
	for bit := range 16 {
		changed := base
		changed.SourcePort ^= 1 << bit
		addKey(0, changed)
		addKey(0, changed.Reverse())
		addKey(1<<bit, base)
		addKey(1<<16<<bit, base)
	}
	for bit := range 8 {
		changed := base
		changed.Protocol ^= 1 << bit
		addKey(0, changed)
	}
	for _, address := range []netip.Addr{address, netip.AddrFrom16(address.As16())} {
		base.Source, base.Destination = address, address
		addKey(0, base)
		for bit := range address.BitLen() {
			changed, octets := base, address.AsSlice()
			octets[bit/8] ^= 1 << (bit % 8)
			changed.Source, _ = netip.AddrFromSlice(octets)
			addKey(0, changed)
			addKey(0, changed.Reverse())
		}
	}
}

func TestKeyDependsOnTheShape(t *testing.T) {
	zero := netip.IPv4Unspecified()
	tuple, shapes := flow.Tuple{Source: zero, Destination: zero}, map[flowKey]shape{}
	for fields := range 16 {
		exact := findShape(&flow.Selector{
			Source: netip.PrefixFrom(zero, fields&1*32), Destination: netip.PrefixFrom(zero, fields>>1&1*32),
			SourcePort: uint16(fields & 4), DestinationPort: uint16(fields & 8),
		})
		shapes[exact.computeKey(makeKeyInput(0, &tuple))] = exact
	}
	if len(shapes) != 16 {
		t.Errorf("16 shapes have %d keys for %s", len(shapes), tuple)
	}
}

// Each entry is replaced several times, so a filter that kept the bits of removed entries would fail.
func TestFilterRejectsMostOtherFlows(t *testing.T) {
	const entryCount = 5000
	address := netip.MustParseAddr("10.0.0.1")
	tuple := flow.Tuple{Protocol: flow.UDP, Source: address, Destination: address, SourcePort: 1, DestinationPort: 1}
	var table testTable
	entries := make([]*selectorEntry[int, int], 5*entryCount)
	for index := range entries {
		if entries[index] = table.acquire(uint32(index), tuple.Selector(), 0); index >= entryCount {
			table.release(entries[index-entryCount])
		}
	}
	exact, passedCount := findShape(new(tuple.Selector())), 0
	for index, entry := range entries {
		key := exact.computeKey(makeKeyInput(entry.scope, &tuple))
		isPassed := false
		for level := table.newestLevel.Load(); level != nil; level = level.next.Load() {
			isPassed = isPassed || level.mayContain(key, key.getFilterBits())
		}
		if entry.userCount > 0 && !isPassed {
			t.Fatalf("the filter rejects entry %d, which is in the table", index)
		} else if entry.userCount == 0 && isPassed {
			passedCount++
		}
	}
	if removedCount := len(entries) - entryCount; passedCount > removedCount/10 {
		t.Errorf("the filter passes %d of %d other flows, expected at most 10%%", passedCount, removedCount)
	}
}

// The entries of one key overflow into the slots of many filter words, and the table grows and shrinks meanwhile.
func TestFlowTableHoldsManyEntriesOfOneFlow(t *testing.T) {
	address := netip.MustParseAddr("10.0.0.1")
	tuple := flow.Tuple{Protocol: flow.UDP, Source: address, Destination: address, SourcePort: 1, DestinationPort: 1}
	var table testTable
	entries := make([]*selectorEntry[int, int], 1000)
	for index := range entries {
		entries[index] = table.acquire(0, tuple.Selector(), index)
	}
	for index := range entries {
		matchCount := 0
		for range table.findEntries(0, &tuple) {
			matchCount++
		}
		if matchCount != len(entries)-index {
			t.Fatalf("%d matches, expected %d", matchCount, len(entries)-index)
		}
		table.release(entries[index])
	}
}
