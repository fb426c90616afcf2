package commitservice

import (
	"cmp"
	"context"
	"net/netip"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/curiocloud/hoptrace/agent"
	"github.com/curiocloud/hoptrace/internal/storage/store"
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
	plan, tenant := s.traces[tag].stored.GetPlanWithoutHints(), s.traces[tag].stored.Tenant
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

// locatedNICs is the answer to a lookup of a trace's NICs in one version of the inventory. It is immutable.
type locatedNICs struct {
	version store.InventoryVersion
	answer  *pb.ControllerMessage
}

// startNICLookup finds the switches of the origin NICs of the trace with tag. A collector repeats that while a flow is idle,
// so the last answer is reused until one of the VMs may have changed.
func (c *session) startNICLookup(tag mark.Tag) {
	s := c.service
	c.startLookup(tag, func(ctx context.Context, plan *pb.TracePlan, tenant string) (*pb.ControllerMessage, error) {
		current, err := s.config.Store.ReadRecentInventory(ctx)
		if err != nil {
			return nil, err
		}
		ports := listOriginNICPorts(plan)
		if last := s.getLocatedNICs(tag); last != nil && !slices.ContainsFunc(ports, func(port string) bool { return current.MayHaveChangedPort(port, last.version) }) {
			return last.answer, nil
		}
		defer current.BorrowBuffers()()
		current.RestrictToTenants([]string{tenant})
		located := &locatedNICs{current.Version(), &pb.ControllerMessage{}}
		for _, port := range ports {
			nic, err := current.FindPortNIC(ctx, port)
			if err != nil {
				return nil, err
			}
			if nic != nil {
				located.answer.NicLocations = append(located.answer.NicLocations, &pb.NICLocation{Tag: uint64(tag), SwitchId: nic.GetSwitchId(), Port: port})
			}
		}
		// A NIC that its network hides can appear without a change of its VM.
		if len(located.answer.GetNicLocations()) == len(ports) {
			s.setLocatedNICs(tag, located)
		}
		return located.answer, nil
	})
}

// listOriginNICPorts returns the ports of the NICs at which the origins of plan are, or with which they move.
func listOriginNICPorts(plan *pb.TracePlan) (ports []string) {
	for _, origin := range plan.GetOrigins() {
		if port := cmp.Or(origin.GetFollowedPort(), origin.GetPort()); port != agent.ExternalPortName && !slices.Contains(ports, port) {
			ports = append(ports, port)
		}
	}
	return ports
}

func (s *Service) getLocatedNICs(tag mark.Tag) *locatedNICs {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if trace := s.traces[tag]; trace != nil {
		return trace.locatedNICs
	}
	return nil
}

func (s *Service) setLocatedNICs(tag mark.Tag, located *locatedNICs) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if trace := s.traces[tag]; trace != nil {
		trace.locatedNICs = located
	}
}

// startOwnerLookup sets the owners of lookup, and returns it to the collector.
func (c *session) startOwnerLookup(lookup *pb.OwnerLookup) {
	c.startLookup(mark.Tag(lookup.GetTag()), func(ctx context.Context, plan *pb.TracePlan, _ string) (*pb.ControllerMessage, error) {
		view, err := c.service.config.Store.ReadInventoryAfterBatch(ctx)
		if err != nil {
			return nil, err
		}
		defer view.BorrowBuffers()()
		addresses := make([]netip.Addr, len(lookup.GetEntries()))
		for index, entry := range lookup.GetEntries() {
			if addresses[index], err = netip.ParseAddr(entry.GetAddress()); err != nil {
				return nil, err
			}
		}
		if err := view.LoadAddresses(ctx, plan.GetNetworkId(), addresses); err != nil {
			return nil, err
		}
		for index, entry := range lookup.GetEntries() {
			if entry.Owner, err = view.FindAddressOwner(ctx, plan.GetNetworkId(), entry.GetPort(), addresses[index], entry.GetIsTranslated()); err != nil {
				return nil, err
			}
		}
		return &pb.ControllerMessage{OwnerLookups: []*pb.OwnerLookup{lookup}}, nil
	})
}
