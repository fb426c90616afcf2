package index

import (
	"google.golang.org/protobuf/proto"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// loss is the share of one trace in one incident.
type loss struct {
	key, tenant, time, tag uint64
	// site is the hash of encodeSite.
	site        uint64
	packetCount uint32
	// sender is a hash of the site's previous_switch_id. It is part of the format, and site implies it.
	sender uint32
}

const (
	lossBytes = 6 * fieldBytes
	// A count is the key of an incident, the number of its losses and the time of the last. It is all that ranking needs.
	countBytes = 3 * fieldBytes
)

// newLoss leaves site unset.
func newLoss(summary *Summary, share *pb.IncidentShare) loss {
	return loss{
		key: share.GetKey(), tenant: hashFields(tenantTerm, summary.Tenant), time: uint64(summary.VerdictTime), tag: summary.Tag,
		packetCount: share.GetPacketCount(), sender: uint32(hashFields(switchTerm, share.GetSite().GetPreviousSwitchId())) | 1,
	}
}

// encodeSite returns the part of share that traces have in common.
func encodeSite(share *pb.IncidentShare) ([]byte, error) {
	return proto.Marshal(&pb.IncidentShare{Site: share.GetSite(), Unproven: share.GetUnproven()})
}

// lossOrder is the order of the first two fields of a record, by which an array is sorted.
type lossOrder bool

const (
	keyFirst    lossOrder = false
	tenantFirst lossOrder = true
)

func (l loss) getSortFields(order lossOrder) (major, minor uint64) {
	if order == tenantFirst {
		return l.tenant, l.key
	}
	return l.key, l.tenant
}

func appendLoss(record []byte, l loss, order lossOrder) []byte {
	major, minor := l.getSortFields(order)
	return appendFields(record, major, minor, l.time, l.tag, l.site, uint64(l.packetCount)<<32|uint64(l.sender))
}

func decodeLoss(record []byte, order lossOrder) loss {
	last := getField(record, 5)
	l := loss{getField(record, 0), getField(record, 1), getField(record, 2), getField(record, 3), getField(record, 4), uint32(last >> 32), uint32(last)}
	l.key, l.tenant = l.getSortFields(order)
	return l
}
