package simulation

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/curiocloud/hoptrace/flow"
	"github.com/curiocloud/hoptrace/mark"
)

const (
	// maxDuration bounds every time of a script, so that no sum of them overflows.
	maxDuration       = 24 * time.Hour
	maxCollectorCount = 16
	// Addresses and networks are derived from the flow's ID and the stage's index.
	maxFlowID, maxStageCount = 255, 40
)

// validate returns an error that names each part of s that cannot be run.
func (s *Schedule) validate() error {
	if s.FormatVersion != FormatVersion {
		return fmt.Errorf("format_version of the schedule is %d, expected %d", s.FormatVersion, FormatVersion)
	}
	var err error
	if s.CollectorCount < 1 || s.CollectorCount > maxCollectorCount || s.TransitBound <= 0 || len(s.Traces) == 0 {
		err = fmt.Errorf("collector_count is %d, transit_bound is %s and there are %d traces, expected 1 to %d, more than 0 and at least 1",
			s.CollectorCount, s.TransitBound, len(s.Traces), maxCollectorCount)
	}
	for index := range s.Flows {
		if f := &s.Flows[index]; s.findFlow(f.ID) != f {
			err = errors.Join(err, fmt.Errorf("two flows have id %d", f.ID))
		} else if flowErr := f.validate(); flowErr != nil {
			err = errors.Join(err, fmt.Errorf("flow %d: %w", f.ID, flowErr))
		}
	}
	for index := range s.Traces {
		if traceErr := s.validateTrace(index); traceErr != nil {
			err = errors.Join(err, fmt.Errorf("trace %d: %w", s.Traces[index].Tag, traceErr))
		}
	}
	if slices.Contains(s.NetworkFaults, nil) || slices.Contains(s.TracerFaults, nil) {
		return errors.Join(err, errors.New("a fault is null"))
	}
	for _, injected := range s.NetworkFaults {
		if faultErr := injected.Fault.Validate(); faultErr != nil || injected.SwitchID == "" {
			err = errors.Join(err, fmt.Errorf("network fault %q at switch_id %q is invalid", injected.Fault.ID, injected.SwitchID), faultErr)
		}
	}
	for _, fault := range s.TracerFaults {
		err = errors.Join(err, fault.Validate())
	}
	for _, fault := range s.NodeFaults {
		if !slices.Contains(nodeFaultKinds, fault.Kind) || fault.End <= fault.Start {
			err = errors.Join(err, fmt.Errorf("a node fault has kind %q, start %s and end %s, expected one of %v and an end after the start",
				fault.Kind, fault.Start, fault.End, nodeFaultKinds))
		}
	}
	return errors.Join(err, s.Baseline.ArmingDelay.Validate(), s.Baseline.RecordDelay.Validate())
}

func (f *Flow) validate() error {
	if _, err := flow.ParseProtocol(f.Protocol); err != nil {
		return err
	}
	if f.ID < 1 || f.ID > maxFlowID {
		return fmt.Errorf("id is %d, expected 1 to %d", f.ID, maxFlowID)
	}
	for _, route := range f.listRoutes() {
		if len(route.stages) == 0 || len(route.stages) > maxStageCount ||
			slices.ContainsFunc(route.stages, func(stage Stage) bool { return len(stage.SwitchIDs) == 0 }) {
			return fmt.Errorf("a route has %d stages, expected 1 to %d, each with switch_ids", len(route.stages), maxStageCount)
		}
	}
	return new(f.makeSender(0)).Validate()
}

func (s *Schedule) validateTrace(index int) error {
	switch trace := &s.Traces[index]; {
	case trace.Tag == 0 || trace.Tag > uint64(mark.MaxTag) || slices.ContainsFunc(s.Traces[:index], func(other Trace) bool { return other.Tag == trace.Tag }):
		return fmt.Errorf("tag is %d, expected a unique one from 1 to %d", trace.Tag, mark.MaxTag)
	case s.findFlow(trace.FlowID) == nil:
		return fmt.Errorf("flow_id is %d, which no flow has", trace.FlowID)
	case trace.PacketCap == 0 || !(trace.MarksPerSecond > 0) || trace.Window <= 0 || trace.Deadline <= 0:
		return fmt.Errorf("packet_cap is %d, marks_per_second %v, window %s and deadline %s, expected each to be more than 0",
			trace.PacketCap, trace.MarksPerSecond, trace.Window, trace.Deadline)
	}
	return nil
}
