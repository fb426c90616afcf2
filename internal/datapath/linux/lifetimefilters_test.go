package linux_test

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"testing"

	"github.com/curiocloud/hoptrace/flow"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// hasLimitation reports whether the agent describes a limitation with detail.
func (c *collector) hasLimitation(detail string) bool {
	requireSuccess(c, c.connection.Send(&pb.CollectorMessage{RequestsDescription: true}))
	for {
		message := &pb.AgentMessage{}
		if requireSuccess(c, c.connection.Receive(message)); message.GetDescription() != nil {
			return slices.ContainsFunc(message.GetDescription().GetLimitations(), func(listed *pb.Limitation) bool { return strings.HasSuffix(listed.GetDetail(), detail) })
		}
	}
}

func TestPathThatFiltersByTTLGetsNoCompactMarkWithThatTTL(t *testing.T) {
	const markCount = 5
	for name, test := range map[string]struct {
		config                   overlayConfig
		filter, expectedDetail   string
		expectedCompactMarkCount int
	}{
		"IPv4":                 {overlayConfig{}, "ip ttl > 128", "hv1 with the TTLs [160 192 224]", 0},
		"IPv6":                 {overlayConfig{hasIPv6Underlay: true}, "ip6 hoplimit > 128", "hv1 with the TTLs [160 192 224]", 0},
		"a minimum TTL":        {overlayConfig{tunnelOptions: "dstport 4789 ttl 255"}, "ip saddr 198.18.0.1 ip ttl < 250", "hv1 with the TTLs [160 192 224]", 0},
		"only that of buffers": {overlayConfig{}, "ip ttl > 200", "hv1 with the TTLs [224]", markCount},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			o := buildOverlay(t, test.config)
			_, err := o.router.Run(nil, "nft", fmt.Sprintf("table inet filter { chain forward { type filter hook forward priority 0; %s drop; }; }", test.filter))
			requireSuccess(t, err)
			o.startAgents(t)
			tuple, sender := o.getFlow(flow.UDP), o.collectors[0]
			// The guests must lose no datagram.
			client, server := connectAddresses(t, o.getEnds(), flow.UDP, netip.AddrPortFrom(tuple.Source, tuple.SourcePort), netip.AddrPortFrom(tuple.Destination, tuple.DestinationPort))
			send := o.newDatagramSender(t, client, server)
			waitUntil(t, "the agent reports the filter", func() bool {
				send()
				sender.subscribe()
				return sender.hasLimitation(test.expectedDetail)
			})
			sender.openSampler(tuple.Selector(), markCount, 200)
			o.sendUntilMarked(t, markCount, send)
			compactCount := sender.countMatchingRecords(pb.EventKind_leave, func(logged record) bool { return logged.GetHasCompactMark() })
			if leaveCount := sender.countRecords(pb.EventKind_leave); leaveCount != markCount || compactCount != test.expectedCompactMarkCount || sender.gapCount > 0 {
				t.Errorf("the sender has %d gaps and %d leaves, %d with the compact mark; expected no gap, %d and %d",
					sender.gapCount, leaveCount, compactCount, markCount, test.expectedCompactMarkCount)
			}
		})
	}
}
