package linux

import (
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// recordUnknownSource gives v, which came from an address that is no peer, its drop if Open vSwitch has no tunnel for that address.
// Any other outcome is a gap that also withholds the blame of the link, because the link's counts lack such packets.
func (d *datapath) recordUnknownSource(v *visit) {
	if isOnlyDropped := v.queuedCount+v.sentCount == 0 && !v.hasUnlistedCopy && len(v.drops) == 1; isOnlyDropped {
		if held := &v.drops[0]; held.explanation.Drop != nil && held.explanation.Drop.Reason == pb.DropReason_unknown_tunnel_source {
			d.tracer.Discard(v.logged, held.explanation.Drop, &held.packet)
			return
		}
	}
	d.unprovenCount.Inc()
	d.tracer.DeclareLostRecords(v.tag, v.packet.Time, d.clock.Now())
}
