package faults

import (
	"fmt"
	"sync/atomic"

	"github.com/curiocloud/hoptrace/agent"
	"github.com/curiocloud/hoptrace/internal/lab/eventlog"
)

// lifetime is one agent from its start to its stop. It is that agent's datapath, and delays or refuses its rules.
type lifetime struct {
	agent.Datapath
	injector *Injector
	clock    *skewedClock
	agent    *agent.Agent
	// protocol1 is nil unless the agent uses agent protocol 1.
	protocol1 *protocol1Filter

	isStopped       atomic.Bool
	sentRecordCount atomic.Uint64
}

// probeRefuser is the lifetime of an agent whose datapath sends no probes.
type probeRefuser struct{ *lifetime }

// RefusesProbes implements agent.ProbeRefuser.
func (probeRefuser) RefusesProbes() {}

// InstallRule passes rule to the datapath after the arming delay of its tag.
func (l *lifetime) InstallRule(rule agent.Rule, done func(error)) {
	event := describeRule(eventlog.RuleRequested, rule)
	l.injector.record(event)
	delay, refusal := l.injector.plan.Load().DrawInstallation(rule.Kind, event.Tag, l.injector.config.Clock.Now())
	finish := func(err error) {
		event := describeRule(eventlog.RuleLive, rule)
		if err != nil {
			event.Kind = eventlog.RuleRefused
		}
		l.injector.record(event)
		done(err)
	}
	l.injector.agentClock.AfterFunc(delay, func() {
		switch {
		case l.isStopped.Load():
		case refusal != nil:
			finish(fmt.Errorf("rule table refused rule %d", rule.ID))
		default:
			l.Datapath.InstallRule(rule, finish)
		}
	})
}

// RemoveRule removes rule without delay.
func (l *lifetime) RemoveRule(rule agent.Rule) {
	l.Datapath.RemoveRule(rule)
	if !l.isStopped.Load() {
		l.injector.record(describeRule(eventlog.RuleRemoved, rule))
	}
}

// SendProbe waits for the end of a stall.
func (l *lifetime) SendProbe(probe agent.Probe) {
	l.injector.datapathClock.runUnlessPaused(func() { l.Datapath.SendProbe(probe) })
}

func describeRule(kind eventlog.TracerEventKind, rule agent.Rule) eventlog.TracerEvent {
	event := eventlog.TracerEvent{Kind: kind, Tag: rule.FirstTag, RuleID: rule.ID, RuleKind: rule.Kind}
	if rule.IsStanding() {
		event.Tag = StandingTag
	}
	return event
}
