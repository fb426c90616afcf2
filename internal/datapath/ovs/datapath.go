package ovs

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/curiocloud/hoptrace/agent"
	"github.com/curiocloud/hoptrace/internal/datapath/ovs/wiretap"
	"github.com/curiocloud/hoptrace/mark"
)

var errCannotMark = fmt.Errorf("%w: Open vSwitch cannot mark packets", errors.ErrUnsupported)

// requests are the agent's calls since the last round, in order.
type requests struct {
	changes []ruleChange
	drains  []drainRequest
}

// ruleChange is an installation, or a removal if done is nil.
type ruleChange struct {
	rule agent.Rule
	done func(error)
}

type drainRequest struct {
	tag         mark.Tag
	requestTime time.Duration
	done        func()
}

// LookupPort finds every name, so that a sampler ends with errCannotMark and not with a missing NIC.
func (a *adapter) LookupPort(string) (agent.PortID, bool) { return 0, true }

// RefusesProbes implements agent.ProbeRefuser.
func (a *adapter) RefusesProbes() {}

// SendProbe is never called, because no sample rule is ever live.
func (a *adapter) SendProbe(agent.Probe) {}

// InstallRule implements agent.Datapath.
func (a *adapter) InstallRule(rule agent.Rule, done func(error)) {
	if rule.Kind == agent.SampleRule {
		done(errCannotMark)
		return
	}
	a.addRequest(func(r *requests) { r.changes = append(r.changes, ruleChange{rule, done}) })
}

// RemoveRule implements agent.Datapath.
func (a *adapter) RemoveRule(rule agent.Rule) {
	a.addRequest(func(r *requests) { r.changes = append(r.changes, ruleChange{rule: rule}) })
}

// Drain implements agent.Datapath.
func (a *adapter) Drain(tag mark.Tag, done func()) {
	a.addRequest(func(r *requests) { r.drains = append(r.drains, drainRequest{tag, a.clock.Now(), done}) })
}

func (a *adapter) addRequest(add func(*requests)) {
	a.requestMutex.Lock()
	defer a.requestMutex.Unlock()
	add(&a.requests)
	a.notify()
}

func (a *adapter) takeRequests() (taken requests) {
	a.requestMutex.Lock()
	defer a.requestMutex.Unlock()
	taken, a.requests = a.requests, requests{}
	return taken
}

func getRuleKey(rule agent.Rule) mark.Tag {
	if rule.IsStanding() {
		return agent.AnyTag
	}
	return rule.FirstTag
}

func (a *adapter) isArmed(tag mark.Tag) bool {
	_, hasOwnRule := a.logRules[tag]
	_, hasStandingRule := a.logRules[agent.AnyTag]
	return hasOwnRule || hasStandingRule
}

// changeRules applies changes to the switch. The round calls confirm at its end, when the reply to its query has shown
// that ovs-ofctl reached the same process, and the packets from before the change have been read.
func (a *adapter) changeRules(ctx context.Context, changes []ruleChange) (confirm func()) {
	var deletions, additions []string
	hasCaptureRule := false
	for _, change := range changes {
		switch rule := change.rule; {
		case rule.Kind != agent.LogRule && change.done == nil:
			delete(a.captureRules, rule.ID)
		case rule.Kind != agent.LogRule:
			a.captureRules[rule.ID] = rule
		case change.done != nil:
			additions = append(additions, a.pipeline.listRuleAdditions(rule, a.config.RuleTimeout)...)
		case a.logRules[getRuleKey(rule)].ID == rule.ID: // Otherwise a later epoch of the tag owns the flows.
			delete(a.logRules, getRuleKey(rule))
			deletions = append(deletions, a.pipeline.listRuleDeletions(rule)...)
		}
		hasCaptureRule = hasCaptureRule || change.rule.Kind != agent.LogRule
	}
	results := map[agent.RuleKind]error{agent.LogRule: a.bridge.changeFlows(ctx, append(deletions, additions...))}
	if hasCaptureRule {
		err := a.updateUnmarkedTaps()
		results[agent.CountRule], results[agent.FingerprintRule] = err, err
	}
	return func() {
		for _, change := range changes {
			if change.done == nil {
				continue
			}
			err := results[change.rule.Kind]
			if err != nil {
				delete(a.captureRules, change.rule.ID)
			} else if change.rule.Kind == agent.LogRule {
				a.logRules[getRuleKey(change.rule)] = change.rule
			}
			change.done(err)
		}
	}
}

// updateUnmarkedTaps copies the packets of the fingerprint rules, and of the count rules' networks. Flow statistics were
// rejected as counters: they lag, and a receive count that is too low would blame a link that only removes marks.
func (a *adapter) updateUnmarkedTaps() error {
	if len(a.captureRules) == 0 {
		a.unmarkedTaps.close()
		return nil
	}
	scopes := map[agent.FingerprintScope]bool{}
	for _, rule := range a.captureRules {
		if rule.Kind == agent.FingerprintRule {
			scopes[rule.Scope] = true
		}
		for _, tuple := range rule.Flows {
			scopes[agent.FingerprintScope{Network: tuple.Network}] = true
		}
	}
	return a.unmarkedTaps.setFilter(wiretap.SelectScopes(slices.Collect(maps.Keys(scopes))))
}

// finishDrains finishes each drain that no unsettled packet of its trace precedes.
func (a *adapter) finishDrains() {
	earliestArrivals := map[mark.Tag]time.Duration{}
	for key, v := range a.visits {
		if earliest, found := earliestArrivals[key.tag]; v.isArmed && (!found || v.arrivalTime < earliest) {
			earliestArrivals[key.tag] = v.arrivalTime
		}
	}
	a.drains = slices.DeleteFunc(a.drains, func(drain drainRequest) bool {
		if earliest, found := earliestArrivals[drain.tag]; found && earliest <= drain.requestTime {
			return false
		}
		drain.done()
		return true
	})
}
