package linux

import (
	"math"
	"time"

	"github.com/curiocloud/hoptrace/agent"
	"github.com/curiocloud/hoptrace/internal/datapath/linux/hooks"
)

// neverComplete is the result of ReadRing for a ring that proves nothing.
const neverComplete = time.Duration(math.MaxInt64)

func (d *datapath) addFingerprintScope(rule agent.Rule) error {
	scope, err := d.hooks.AddFingerprintScope(rule.Scope.Network, rule.Scope.LowAddress, rule.Scope.HighAddress)
	if err == nil {
		d.rules.update(func() { d.rules.scopes[rule.ID] = scope })
	}
	return err
}

// ReadRing implements agent.FingerprintRings. The kernel keeps the packets of each tunnel address of a peer apart.
func (d *datapath) ReadRing(ruleID uint64, links []agent.FingerprintLink, start, end time.Duration, visit func(int, agent.FingerprintEntry)) time.Duration {
	var kernelLinks []hooks.Link
	var linkIndexes []int
	peerAddresses := d.view.Load().peerAddresses
	for index, link := range links {
		if len(peerAddresses[link.Peer]) == 0 {
			return neverComplete
		}
		for _, address := range peerAddresses[link.Peer] {
			kernelLinks = append(kernelLinks, hooks.Link{Peer: address, Source: link.Source, Destination: link.Destination, Network: link.Network, IsSent: link.Sent})
			linkIndexes = append(linkIndexes, index)
		}
	}
	completeSince, err := d.hooks.ReadFingerprints(kernelLinks, start, end, func(index int, packet hooks.UnmarkedPacket) {
		visit(linkIndexes[index], agent.FingerprintEntry(packet))
	})
	if err != nil {
		d.logger.Warn("the fingerprints could not be read from the kernel", "error", err)
		return neverComplete
	}
	d.rules.update(func() {
		if d.rules.scopes[ruleID] == nil {
			completeSince = neverComplete
		}
	})
	return completeSince
}
