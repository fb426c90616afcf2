package proof

import (
	"slices"

	"github.com/curiocloud/hoptrace/internal/verdict/fact"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// UnverifiedPortDetail is the detail of packets that left for a port of which the collector knows nothing.
const UnverifiedPortDetail = "the port at which the packets left may not be that of their destination"

// A collector that waits for the inventory asks for no watermark, so the hop is not to blame for lacking one.
var portsVerified = premise[packetQuestion]{"PortsVerified", pb.InconclusiveReason_tracer_unavailable, func(q *packetQuestion) fact.Result {
	if !q.Evidence.GetHasUnverifiedPorts() || !q.Applies(fact.UnverifiedPortsFirst) {
		return fact.Result{}
	}
	return destinationReached.check(q)
}}

// A guest that has stopped reading gets the packets of its port if it resumes, and otherwise never.
var portRead = premise[packetQuestion]{"PortRead", pb.InconclusiveReason_records_incomplete, func(q *packetQuestion) fact.Result {
	if !q.GetEvent(q.last).GetIsUnread() || !q.last.GetMayBeDestination() || !q.Applies(fact.ExpectedExits) {
		return fact.Result{}
	}
	return q.epoch.Hop.Fail(nil)
}}

// It follows watermarkPassed, after which the hop logs no further copy of the packets.
var destinationReached = premise[packetQuestion]{"DestinationReached", pb.InconclusiveReason_delivered_elsewhere, func(q *packetQuestion) fact.Result {
	if q.Evidence.GetHasUnverifiedPorts() {
		return q.epoch.Hop.Fail(&fact.Fact{Kind: fact.TracerDown, Valid: fact.Always, Detail: UnverifiedPortDetail})
	}
	if q.last.GetMayReenter() {
		return q.epoch.Hop.Fail(q.getReentryFact(q.epoch.Hop))
	}
	return q.epoch.Hop.Fail(nil)
}}

// IsAtOtherPort reports whether the packets are unproven because they left for a port that is not their destination's, or that is not read.
func (c *Conclusion) IsAtOtherPort() bool {
	return c.Missing.Premise == portRead.name || c.Missing.Premise == destinationReached.name && !c.Missing.HasCause(fact.TracerDown)
}

// ReentryDetail is the detail of packets that left by an external port for a public address of a NIC.
const ReentryDetail = "no mark crosses the network outside the overlay"

// getReentryFact returns one fact for all packets with ReentryDetail that left hop.
func (p *Prover) getReentryFact(hop *fact.Hop) *fact.Fact {
	// No link leads from a hop to itself, so no other fact has this key.
	cause := p.getLinkFact(fact.MarkRemoved, hop, hop)
	cause.Detail = ReentryDetail
	return cause
}

// hasOwnDrop reports whether the visit of sibling has an error other than that of a copy for another port.
func (p *Prover) hasOwnDrop(steps []*pb.Step, sibling *pb.Step) bool {
	return slices.ContainsFunc(steps, func(step *pb.Step) bool {
		return p.GetEvent(step).GetKind() == pb.EventKind_error && !step.GetIsAtOtherPort() && p.isSameVisit(step, sibling)
	})
}
