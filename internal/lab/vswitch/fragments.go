package vswitch

import (
	"github.com/curiocloud/hoptrace/agent"
	"github.com/curiocloud/hoptrace/flow"
	"github.com/curiocloud/hoptrace/internal/lab/packet"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// fragmentCacheSize is the number of recent first fragments that a switch remembers at least.
const fragmentCacheSize = 4096

// fragmentCache lets later fragments follow their first fragment through ACLs, translation and ECMP without
// reassembly. When current is full it replaces previous, so eviction does not depend on map order.
type fragmentCache struct {
	current, previous map[fragmentKey]firstFragment
}

type fragmentKey struct {
	tuple          flow.Tuple // Without ports.
	previousHop    string
	identification uint32
	isProbe        bool
	// flowID is set for a generated packet: flows between the same addresses use the same identifications.
	flowID packet.FlowID
}

type firstFragment struct {
	sourcePort, destinationPort, echoID uint16
	// visitState is set if the first fragment came from a port and was marked.
	visitState
}

func (j *job) getFragmentKey() fragmentKey {
	key := fragmentKey{tuple: j.frame.Flow, previousHop: j.previousHop, identification: j.frame.Identification, isProbe: j.frame.Label.Probe}
	key.tuple.SourcePort, key.tuple.DestinationPort = 0, 0
	if j.frame.Label.Generated {
		key.flowID = j.frame.Label.FlowID
	}
	return key
}

func (c *fragmentCache) add(j *job) {
	if len(c.current) >= fragmentCacheSize {
		c.current, c.previous = c.previous, c.current
		clear(c.current)
	}
	first := firstFragment{sourcePort: j.frame.Flow.SourcePort, destinationPort: j.frame.Flow.DestinationPort, echoID: j.frame.EchoID()}
	if j.inputPort != 0 && j.isMarked() {
		first.visitState = j.visitState
	}
	putEntry(&c.current, j.getFragmentKey(), first)
}

func (c *fragmentCache) find(j *job) (first firstFragment, found bool) {
	key := j.getFragmentKey()
	if first, found = c.current[key]; !found {
		first, found = c.previous[key]
	}
	return first, found
}

// fragment checks the MTU of the output, and passes j or its fragments on.
func (s *Switch) fragment(j *job) {
	frame, mtu := &j.frame, j.nextHop.MTU
	length := len(frame.Payload())
	if fault := s.drawFault(j, faultPoint{kind: FaultFragment}); fault != nil {
		if fault.MTU == 0 {
			length = frame.GetHalfLength()
		} else if frame.Size() > fault.MTU {
			length = frame.GetFragmentLength(fault.MTU)
		}
	}
	if mtu != 0 && frame.Size() > mtu {
		// Every fragment leaves space for a mark, marked or not, so that the mark does not change the fragments.
		if length = min(length, frame.GetFragmentLength(mtu-packet.GetMarkOverhead(j.nextHop.Link))); length == 0 || frame.DontFragment {
			s.discard(j, SiteHop, loss{drop: agent.Drop{Reason: pb.DropReason_mtu_exceeded, MTU: uint32(mtu)}, counter: lostToTables})
			return
		}
	}
	// An IPv6 packet of the largest size has no space for a fragment header.
	if length == 0 || length >= len(frame.Payload()) || frame.Size() > maxTunnelMTU && frame.DontFragment {
		s.applyOutputFaults(j)
		return
	}
	identification := uint32(mixHash(s.salt, uint64(s.identification.Add(1))))
	for offset := 0; offset < len(frame.Payload()); offset += length {
		if offset > 0 {
			s.count(j, created)
		}
		child := newJob(nil)
		child.input = frame.AppendFragment(child.input, offset, length, identification)
		s.applyOutputFaults(s.startCopy(child, j, offset))
	}
	s.finish(j)
}
