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
