package redaction

import (
	"context"
	"maps"
	"net/netip"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/curiocloud/hoptrace/agent"
	"github.com/curiocloud/hoptrace/internal/storage/inventory/table"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// RedactDropHistory changes history, which is that of the current attachment of nic. It hides the port of
// every other VM, because that may have been another tenant's at the time of a drop.
func RedactDropHistory(ctx context.Context, view *table.View, nic *pb.NIC, history *pb.DropHistory) error {
	var redacted []*pb.DropSeries
	for _, series := range history.GetSeries() {
		isOutbound := series.GetFromPort() == history.GetPort()
		peerPort := &series.FromPort
		if isOutbound {
			peerPort = &series.ToPort
		} else if series.GetToPort() != history.GetPort() && series.GetDrop() != nil {
			continue
		}
		// The rule that refuses an outbound packet may be that of its receiver, also at another switch.
		isRuleOwn := *peerPort == agent.ExternalPortName || (*peerPort == "" && !isOutbound)
		if *peerPort != "" && *peerPort != agent.ExternalPortName {
			*peerPort = Placeholder
		}
		if HasRule(series.GetDrop()) && !isRuleOwn {
			series.Drop = HideRule(series.GetDrop())
		} else if series.GetDrop() != nil {
			series.Drop.Detail = ""
		}
		var err error
		if series.ExampleFlow, err = redactExampleFlow(ctx, view, nic, series.GetExampleFlow(), isOutbound); err != nil {
			return err
		}
		// Separate series would show the number of hidden ports and rules.
		if index := slices.IndexFunc(redacted, func(other *pb.DropSeries) bool {
			return other.GetFromPort() == series.GetFromPort() && other.GetToPort() == series.GetToPort() && proto.Equal(other.GetDrop(), series.GetDrop())
		}); index >= 0 {
			addCounts(redacted[index], series)
		} else {
			redacted = append(redacted, series)
		}
	}
	history.Series = redacted
	hideUnprovenFields(history.ProtoReflect(), func(name string) bool { return name == history.GetPort() })
	return nil
}

// redactExampleFlow returns nil unless the near end of example is an address of nic. It replaces the far end by a wildcard
// unless that is a NIC of the caller in the same network.
func redactExampleFlow(ctx context.Context, view *table.View, nic *pb.NIC, example *pb.Flow, isOutbound bool) (*pb.Flow, error) {
	addresses := listAddresses(example)
	near, far := addresses[1], addresses[0]
	if isOutbound {
		near, far = far, near
	}
	if !far.IsValid() || !hasAddress(nic, near) {
		return nil, nil
	}
	if peers, err := view.FindNICs(ctx, nic.GetNetworkId(), far); err != nil || len(peers) > 0 {
		return example, err
	}
	wildcard := netip.PrefixFrom(far, 0).Masked().String()
	if isOutbound {
		return &pb.Flow{Protocol: example.GetProtocol(), SourceAddress: near.String(), DestinationAddress: wildcard}, nil
	}
	return &pb.Flow{Protocol: example.GetProtocol(), SourceAddress: wildcard, DestinationAddress: near.String(), DestinationPort: example.DestinationPort}, nil
}

func addCounts(sum, added *pb.DropSeries) {
	counts := map[uint32]uint64{}
	for _, series := range []*pb.DropSeries{sum, added} {
		for position, index := range series.GetMinuteIndexes() {
			counts[index] += series.GetPacketCounts()[position]
		}
	}
	sum.MinuteIndexes, sum.PacketCounts = slices.Sorted(maps.Keys(counts)), nil
	for _, index := range sum.GetMinuteIndexes() {
		sum.PacketCounts = append(sum.PacketCounts, counts[index])
	}
}
