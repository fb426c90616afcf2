package agent

import (
	"net/netip"
	"slices"
	"time"

	"github.com/curiocloud/hoptrace/flow"
)

// claimIndex finds the claims on the packets of one peer with one lookup for each shape of their selectors.
type claimIndex struct {
	groups map[claimKey]*claimGroup
	shapes []claimShape
}

// claimKey identifies the packets of a claimGroup. A later fragment has no ports, so each claim is also in a group without them.
type claimKey struct {
	selector      flow.Selector
	network       uint32
	isForFragment bool
}

// claimGroup is the claims of all traces with one claimKey.
type claimGroup struct {
	key    claimKey
	claims []*claim
	// skipCount counts the visits that were not copied, because the group had more than maxCopyCount claims.
	skipCount uint64
}

// selectorShape says which parts of a tuple a claimKey has.
type selectorShape struct {
	sourceBits, destinationBits                                     int
	hasSourcePort, hasDestinationPort, isAnyProtocol, isForFragment bool
}

type claimShape struct {
	selectorShape
	groupCount int
}

func (k *claimKey) getShape() selectorShape {
	s := &k.selector
	return selectorShape{s.Source.Bits(), s.Destination.Bits(), s.SourcePort != 0, s.DestinationPort != 0, s.IsAnyProtocol, k.isForFragment}
}

// buildKey returns the key with shape s that matches tuple. Its prefixes are invalid if s is of another address family.
func (s *selectorShape) buildKey(tuple *flow.Tuple) claimKey {
	key := claimKey{network: tuple.Network, isForFragment: s.isForFragment, selector: flow.Selector{
		Source: netip.PrefixFrom(tuple.Source, s.sourceBits).Masked(), Destination: netip.PrefixFrom(tuple.Destination, s.destinationBits).Masked(),
		IsAnyProtocol: s.isAnyProtocol,
	}}
	if s.hasSourcePort {
		key.selector.SourcePort = tuple.SourcePort
	}
	if s.hasDestinationPort {
		key.selector.DestinationPort = tuple.DestinationPort
	}
	if !s.isAnyProtocol {
		key.selector.Protocol = tuple.Protocol
	}
	return key
}

// add puts c into the group of its whole packets, or with isForFragment into that of its later fragments.
func (x *claimIndex) add(c *claim, isForFragment bool) *claimGroup {
	key := claimKey{c.selector, c.network, isForFragment}
	key.selector.Source, key.selector.Destination = c.selector.Source.Masked(), c.selector.Destination.Masked()
	if isForFragment {
		key.selector.SourcePort, key.selector.DestinationPort = 0, 0
	}
	group := x.groups[key]
	if group == nil {
		if group = (&claimGroup{key: key}); x.groups == nil {
			x.groups = map[claimKey]*claimGroup{}
		}
		x.groups[key] = group
		x.changeGroupCount(key.getShape(), 1)
	}
	group.claims = append(group.claims, c)
	return group
}

func (x *claimIndex) remove(c *claim, group *claimGroup) {
	if group.claims = slices.DeleteFunc(group.claims, func(other *claim) bool { return other == c }); len(group.claims) == 0 {
		delete(x.groups, group.key)
		x.changeGroupCount(group.key.getShape(), -1)
	}
}

func (x *claimIndex) changeGroupCount(shape selectorShape, change int) {
	index := slices.IndexFunc(x.shapes, func(known claimShape) bool { return known.selectorShape == shape })
	if index < 0 {
		index, x.shapes = len(x.shapes), append(x.shapes, claimShape{selectorShape: shape})
	}
	if x.shapes[index].groupCount += change; x.shapes[index].groupCount == 0 {
		x.shapes = slices.Delete(x.shapes, index, index+1)
	}
}

// appendGroups appends the groups that match packet to groups.
func (x *claimIndex) appendGroups(groups []*claimGroup, packet *Packet) []*claimGroup {
	for index := range x.shapes {
		if shape := &x.shapes[index]; shape.isForFragment == (packet.FragmentOffset != 0) {
			if group := x.groups[shape.buildKey(&packet.Flow)]; group != nil && group.claims[0].matches(packet) {
				groups = append(groups, group)
			}
		}
	}
	return groups
}

// addClaimants gives held, a new visit, to each trace of group that takes copies. It sets held.isAwaited if one does not.
func (a *Agent) addClaimants(held *heldVisit, group *claimGroup, now time.Duration) {
	if len(group.claims) > maxCopyCount {
		held.isAwaited = true
		group.skipCount++
		return
	}
	for _, c := range group.claims {
		if a.updateKeyRequirement(c.trace, 1, now) {
			held.isAwaited = true
		} else {
			a.addClaimant(held, c)
		}
	}
}
