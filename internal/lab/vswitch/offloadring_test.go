package vswitch

import (
	"net/netip"
	"slices"
	"testing"

	"github.com/curiocloud/hoptrace/agent"
	"github.com/curiocloud/hoptrace/fingerprint"
	"github.com/curiocloud/hoptrace/flow"
	"github.com/curiocloud/hoptrace/internal/lab/packet"
)

func TestMarkedSegmentSplitsItsBufferInTheRing(t *testing.T) {
	const segmentCount, markedIndex, payloadSize = 10, 3, 1400
	tuple := flow.Tuple{Protocol: flow.TCP, Source: netip.MustParseAddr("10.0.0.1"), Destination: netip.MustParseAddr("10.0.0.2")}
	var ring offloadedRing
	var fingerprints []uint32
	for index := range uint64(segmentCount) {
		var j job
		j.input = packet.Build(nil, &packet.Template{Flow: tuple, Size: payloadSize + 40, Sequence: index})
		j.mustParseInput()
		if fingerprints = append(fingerprints, j.frame.ComputeFingerprint()); index != markedIndex {
			ring.add("b", true, false, j.getHookPacket(), 1)
		}
	}
	expected := []agent.FingerprintEntry{
		{Time: 1, Fingerprint: fingerprints[0], SegmentCount: markedIndex, SegmentPayloadSize: payloadSize, ConnectionKey: fingerprint.ComputeConnectionKey(&tuple)},
		{Time: 1, Fingerprint: fingerprints[markedIndex+1], SegmentCount: segmentCount - markedIndex - 1, SegmentPayloadSize: payloadSize, ConnectionKey: fingerprint.ComputeConnectionKey(&tuple)},
	}
	if !slices.EqualFunc(ring.entries, expected, func(actual ringEntry, expected agent.FingerprintEntry) bool {
		return actual.FingerprintEntry == expected
	}) {
		t.Errorf("entries = %+v, expected %+v", ring.entries, expected)
	}
}
