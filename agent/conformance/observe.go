package conformance

import (
	"maps"
	"slices"
	"time"

	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// Observation is all that an agent reported about some packets.
type Observation struct {
	// Events has one element for each record, in order of sequence.
	Events []*pb.Event
	// Times has the time of each event, on the agent's clock.
	Times  []time.Duration
	HasGap bool
}

// Observe arms the trace with tag, calls send, and returns when a watermark has passed the packets that send sent. It
// serves tests of behavior that is particular to one switch.
func Observe(reporter Reporter, target Switch, tag mark.Tag, send func()) Observation {
	s := &session{Reporter: reporter, target: target, tag: tag}
	defer s.disconnect()
	s.connect()
	s.arm(&pb.Subscribe{})
	send()
	s.passWatermark()
	observed := Observation{HasGap: s.hasGap(s.status.GetArmedSince())}
	for _, sequence := range slices.Sorted(maps.Keys(s.records)) {
		if sequence < s.watermark.GetRecordCount() {
			observed.Events = append(observed.Events, s.records[sequence].Event)
			observed.Times = append(observed.Times, s.records[sequence].Time)
		}
	}
	return observed
}
