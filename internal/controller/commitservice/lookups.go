package commitservice

import (
	"context"
	"net/netip"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// startLookup sends the message that readInventory returns for one of the collector's own traces. It ignores a failure.
func (c *session) startLookup(tag mark.Tag, readInventory func(ctx context.Context, plan *pb.TracePlan, tenant string) (*pb.ControllerMessage, error)) {
	s := c.service
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.traces[tag] == nil || !c.subscription.Holds(tag) {
		return
	}
	select {
	case c.lookupSlots <- struct{}{}:
	default:
		return
	}
	plan, tenant := s.traces[tag].stored.Plan, s.traces[tag].stored.Stored.GetTenant()
	c.goroutines.Go(func() {
		defer func() { <-c.lookupSlots }()
		ctx, cancel := context.WithTimeout(c.ctx, lookupTimeout)
		defer cancel()
		if answer, err := readInventory(ctx, plan, tenant); err == nil {
			s.mutex.Lock()
			defer s.mutex.Unlock()
			proto.Merge(c.getMessageLocked(), answer)
		}
	})
}

// startNICLookup finds the switches of the origin NICs of the trace with tag.
func (c *session) startNICLookup(tag mark.Tag) {
	c.startLookup(tag, func(ctx context.Context, plan *pb.TracePlan, tenant string) (*pb.ControllerMessage, error) {
		answer := &pb.ControllerMessage{}
		for _, origin := range slices.CompactFunc(slices.Clone(plan.GetOrigins()), func(left, right *pb.Origin) bool { return left.GetPort() == right.GetPort() }) {
			index := strings.LastIndex(origin.GetPort(), "/")
			if nic, err := c.service.config.Store.GetNIC(ctx, origin.GetPort()[:max(0, index)], origin.GetPort()[index+1:], tenant); err == nil {
				answer.NicLocations = append(answer.NicLocations, &pb.NICLocation{Tag: uint64(tag), SwitchId: nic.GetSwitchId(), Port: origin.GetPort()})
			}
		}
		return answer, ctx.Err()
	})
}

// startOwnerLookup sets the owners of lookup, and returns it to the collector.
func (c *session) startOwnerLookup(lookup *pb.OwnerLookup) {
	c.startLookup(mark.Tag(lookup.GetTag()), func(ctx context.Context, plan *pb.TracePlan, _ string) (*pb.ControllerMessage, error) {
		view, err := c.service.config.Store.ReadInventory(ctx)
		if err != nil {
			return nil, err
		}
		for _, entry := range lookup.GetEntries() {
			address, err := netip.ParseAddr(entry.GetAddress())
			if err != nil {
				return nil, err
			}
			if entry.Owner, err = view.FindAddressOwner(ctx, plan.GetNetworkId(), entry.GetPort(), address); err != nil {
				return nil, err
			}
		}
		return &pb.ControllerMessage{OwnerLookups: []*pb.OwnerLookup{lookup}}, nil
	})
}
