package faults

import (
	"fmt"
	"sync/atomic"

	"github.com/curiocloud/hoptrace/agent"
	"github.com/curiocloud/hoptrace/internal/lab/eventlog"
	"github.com/curiocloud/hoptrace/mark"
)

// lifetime is one agent from its start to its stop. It is that agent's datapath, and delays or refuses its rules.
type lifetime struct {
	agent.Datapath
	injector *Injector
	clock    *skewedClock
	agent    *agent.Agent
	// omitsFloodReports is set if the agent never states that a leave was no flood.
	omitsFloodReports bool

	isStopped       atomic.Bool
	sentRecordCount atomic.Uint64
}

// probeRefuser is the lifetime of an agent whose datapath sends no probes.
type probeRefuser struct{ *lifetime }

// RefusesProbes implements agent.ProbeRefuser.
func (probeRefuser) RefusesProbes() {}

// InstallRule passes rule to the datapath after the arming delay of its tag.
func (l *lifetime) InstallRule(rule agent.Rule, done func(error)) {
	l.recordRule(eventlog.RuleRequested, rule)
	delay, refusal := l.injector.plan.Load().DrawInstallation(rule.Kind, getRuleTag(rule), l.injector.config.Clock.Now())
	finish := func(err error) {
		kind := eventlog.RuleLive
		if err != nil {
			kind = eventlog.RuleRefused
		}
		l.recordRule(kind, rule)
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
		l.recordRule(eventlog.RuleRemoved, rule)
	}
}

// SendProbe waits for the end of a stall.
func (l *lifetime) SendProbe(probe agent.Probe) {
	l.injector.datapathClock.runUnlessPaused(func() { l.Datapath.SendProbe(probe) })
}

// recordRule omits a FingerprintRule, which has no tag and would pass for the standing log rule.
func (l *lifetime) recordRule(kind eventlog.TracerEventKind, rule agent.Rule) {
	if rule.Kind != agent.FingerprintRule {
		l.injector.record(eventlog.TracerEvent{Kind: kind, Tag: getRuleTag(rule), RuleID: rule.ID, RuleKind: rule.Kind, IsPortRule: rule.IsPort})
	}
}

func getRuleTag(rule agent.Rule) mark.Tag {
	if rule.IsStanding() {
		return StandingTag
	}
	return rule.FirstTag
}

// SendEcho sends nothing while the datapath is paused.
func (l *lifetime) SendEcho(echo agent.Echo) bool {
	sender, isSender := l.Datapath.(agent.EchoSender)
	return isSender && !l.injector.datapathClock.isPausedNow() && sender.SendEcho(echo)
}
