package commitservice

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/curiocloud/hoptrace/internal/collector/tracer"
	"github.com/curiocloud/hoptrace/internal/storage/store"
	"github.com/curiocloud/hoptrace/internal/storage/store/traceid"
	"github.com/curiocloud/hoptrace/internal/util/contexttime"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const (
	// The controllers end traces themselves once they have seen no collector in unservedHeartbeatCount heartbeats in a row, which is a
	// minute. Until then a collector may be restarting, and could still prove a loss from the records at the switches.
	unservedHeartbeatCount = 240
	// maxUnservedBatchSize traces end in each unservedInterval.
	maxUnservedBatchSize = 1000
	unservedInterval     = time.Second
	maxUnservedStepCount = 1000
)

var errNoCollector = tracer.NewLocalError(errors.New("no collector runs"))

// endUnservedTraces runs until s.ctx ends. Every controller does, and the first verdict is final.
func (s *Service) endUnservedTraces() {
	for contexttime.Sleep(s.ctx, unservedInterval) {
		for proposal, config := range s.listUnservedTraces() {
			var err error
			if proposal.Update, err = decideUnserved(s.now(), config); err != nil {
				s.config.Logger.Debug("a trace waits for a collector", "trace", traceid.Format(proposal.Tag), "error", err)
				continue
			}
			s.config.Store.SubmitUpdate(s.ctx, *proposal, func(error) {}) // The next round repeats a write that has failed.
		}
	}
}

// listUnservedTraces returns proposals without an update, for traces that are cancelled or past their deadline.
func (s *Service) listUnservedTraces() map[*store.Proposal]tracer.Config {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	// Without a new heartbeat the store is down, and the last proposals still wait for it.
	if s.unservedCount < unservedHeartbeatCount || s.heartbeatError != nil {
		return nil
	}
	configs, now := map[*store.Proposal]tracer.Config{}, s.now()
	for tag, trace := range s.traces {
		if len(configs) == maxUnservedBatchSize {
			break
		}
		if trace.State.GetDecided() {
			continue
		}
		if state := trace.stored.State.Decode(); now > trace.SubmitTime+trace.stored.Deadline || state.GetRequestedEnd() != pb.EndCause_end_cause_unspecified {
			configs[&store.Proposal{Tag: tag, Previous: trace.stored, WriteID: rand.Uint64(), Time: s.getTimeLocked()}] = tracer.Config{
				Plan: trace.stored.GetPlan(), State: state, Version: trace.Version, DriverID: rand.Uint64() | 1,
				SubmitTime: trace.SubmitTime, ServedPeriods: s.availability.ListServedPeriods(),
			}
		}
	}
	return configs
}

// decideUnserved returns the verdict of a collector that starts at now and can open no connection. It accuses no switch.
func decideUnserved(now time.Duration, config tracer.Config) (_ *pb.TraceUpdate, err error) {
	defer func() {
		if cause := recover(); cause != nil { // Every controller has the same trace.
			err = fmt.Errorf("panic: %v", cause)
		}
	}()
	driver := tracer.New(now, config)
	for range maxUnservedStepCount {
		actions := driver.Advance(now)
		if verdict := actions.Update.GetVerdict(); verdict != nil {
			harmlessReasons := []pb.InconclusiveReason{pb.InconclusiveReason_tracer_unavailable, pb.InconclusiveReason_cancelled, pb.InconclusiveReason_store_restored}
			if !slices.Contains(harmlessReasons, verdict.GetReason()) {
				return nil, fmt.Errorf("the reason is %s, expected one of %v", verdict.GetReason(), harmlessReasons)
			}
			return actions.Update, nil
		}
		for _, request := range actions.Requests {
			driver.HandleConnectionFailure(now, request.SwitchID, errNoCollector)
		}
		if actions.Update != nil { // The verdict's state includes it.
			driver.HandleWriteResult(now, actions.Update.GetState(), actions.ExpectedVersion+1)
		} else if len(actions.Requests) == 0 {
			now = max(now, actions.WakeTime)
		}
	}
	return nil, fmt.Errorf("no verdict after %d steps", maxUnservedStepCount)
}
