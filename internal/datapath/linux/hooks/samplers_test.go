package hooks

import (
	"errors"
	"net/netip"
	"strings"
	"testing"

	"github.com/cilium/ebpf"

	"github.com/curiocloud/hoptrace/flow"
	"github.com/curiocloud/hoptrace/internal/datapath/linux/bpf"
	"github.com/curiocloud/hoptrace/internal/lab/packet"
	"github.com/curiocloud/hoptrace/internal/lab/realnet/linuxhost"
	"github.com/curiocloud/hoptrace/mark"
)

// loopbackIndex is the interface from which the kernel's test harness pretends to receive.
const loopbackIndex = 1

var exampleTuple = flow.Tuple{
	Protocol: flow.UDP, Source: netip.MustParseAddr("10.0.0.1"), Destination: netip.MustParseAddr("10.0.0.2"), SourcePort: 1, DestinationPort: GenevePort,
}

// loadHooks attaches no program to an interface.
func loadHooks(t testing.TB) *Hooks {
	if err := linuxhost.CheckRequirements(); err != nil {
		t.Skipf("cannot load the programs: %v", err)
	}
	h, err := Load(Config{SocketMarkMask: 0xFFFF0000, RingBytes: 1 << 20, FingerprintCount: testFingerprintCount})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = h.Close() })
	return h
}

func TestEverySamplerUpToALimitCountsThePacket(t *testing.T) {
	h := loadHooks(t)
	// getPrefixLength gives the selector of each sampler.
	for expectedText, test := range map[string]struct {
		limit           int
		getPrefixLength func(index int) int
	}{
		"samplers for udp":     {maxBucketCount, func(int) int { return 32 }},
		"combinations":         {maxShapeCount, func(index int) int { return index }},
		"may match one packet": {maxMatchCount, func(index int) int { return index % 5 }},
	} {
		var samplers []*Sampler
		var err error
		for err == nil {
			selector := exampleTuple.Selector()
			selector.Source = netip.PrefixFrom(exampleTuple.Source, test.getPrefixLength(len(samplers))).Masked()
			var added *Sampler
			if added, err = h.AddSampler(loopbackIndex, selector, SamplerFilter{}, 1); err == nil {
				samplers = append(samplers, added)
			}
		}
		if len(samplers) != test.limit || !strings.Contains(err.Error(), expectedText) {
			t.Errorf("sampler %d was refused with %q, expected %d and %q", len(samplers), err, test.limit, expectedText)
		}
		_, err = h.programs[Port][bpf.Ingress].Run(&ebpf.RunOptions{Data: packet.Build(nil, &packet.Template{Flow: exampleTuple})})
		for index, added := range samplers {
			if count := added.CountMatches(); count != 1 {
				t.Errorf("sampler %d of %d has matched %d packets, expected 1", index, len(samplers), count)
			}
			err = errors.Join(err, added.Close())
		}
		if err != nil || h.tables.shared.SamplerCount != 0 {
			t.Fatalf("%d samplers remain (error %v)", h.tables.shared.SamplerCount, err)
		}
	}
}

func TestSamplerReportsTheMarksOfCompetingTraces(t *testing.T) {
	h, wildcard, otherPort := loadHooks(t), exampleTuple.Selector(), exampleTuple.Selector()
	wildcard.SourcePort, otherPort.SourcePort = 0, 9
	cases := []struct {
		selector flow.Selector
		filter   flow.Filter
		tag      mark.Tag
		expected competition
	}{
		{exampleTuple.Selector(), flow.Filter{}, 1, competition{1, 0}},
		{wildcard, flow.Filter{}, 2, competition{1, 3}},
		{wildcard, flow.Filter{MinSize: 1000}, 3, competition{}},
		{otherPort, flow.Filter{}, 4, competition{}},
	}
	var samplers []*Sampler
	for _, test := range cases {
		added, err := h.AddSampler(loopbackIndex, test.selector, SamplerFilter{Filter: test.filter}, test.tag)
		if err != nil {
			t.Fatal(err)
		}
		added.shared.MatchedCount, samplers = 1, append(samplers, added)
	}
	h.NoteCompetitors(&Event{
		Point: Point{Tuple: makeTuple(exampleTuple), PortIndex: loopbackIndex}, Headers: Headers{Size: 100, SegmentCount: 3}, Mark: [mark.Size]byte(mark.Mark{Tag: 1}.Append(nil)),
	})
	for index, test := range cases {
		if samplerCount, takenCount := samplers[index].ReadCompetition(); (competition{samplerCount, takenCount}) != test.expected {
			t.Errorf("the sampler with tag %d has %d competitors that took %d packets, expected %+v", test.tag, samplerCount, takenCount, test.expected)
		}
	}
}
