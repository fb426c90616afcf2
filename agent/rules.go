package agent

import (
	"errors"
	"time"
)

// standingRuleRetryDelay separates attempts to install a standing rule that the datapath refused.
const standingRuleRetryDelay = time.Second

type ruleState uint8

const (
	ruleAbsent ruleState = iota
	ruleInstalling
	ruleLive
	ruleRemoved
)

// installation tracks one Rule in the datapath.
type installation struct {
	// rule changes only in ruleAbsent, so a deferred call reads it without the mutex.
	rule      Rule
	state     ruleState
	liveSince time.Duration
	// refusal is the datapath's latest error. It stays set during another attempt.
	refusal string
	// isUnsupported is set if that error is errors.ErrUnsupported.
	isUnsupported bool
}

// installRule starts an attempt unless one is running or has succeeded. onResult runs with the mutex held, unless the
// rule was uninstalled first.
func (a *Agent) installRule(target *installation, onResult func()) {
	if target.state != ruleAbsent {
		return
	}
	a.lastRuleID++
	target.rule.ID = a.lastRuleID
	target.state = ruleInstalling
	done := func(err error) {
		a.lock()
		defer a.unlock()
		switch {
		case target.state == ruleRemoved:
			if err == nil {
				a.deferCall(func() { a.config.Datapath.RemoveRule(target.rule) })
			}
			return
		case err != nil:
			target.state, target.refusal = ruleAbsent, sanitizeText("rule refused: "+err.Error())
			target.isUnsupported = errors.Is(err, errors.ErrUnsupported)
		default:
			target.state, target.refusal, target.liveSince = ruleLive, "", a.now()
		}
		onResult()
	}
	a.deferCall(func() { a.config.Datapath.InstallRule(target.rule, done) })
}

// uninstallRule removes the rule permanently, now or when a running attempt succeeds.
func (a *Agent) uninstallRule(target *installation) {
	if target.state == ruleLive {
		a.deferCall(func() { a.config.Datapath.RemoveRule(target.rule) })
	}
	target.state = ruleRemoved
}

func (a *Agent) installStandingRule() {
	a.installRule(&a.standingRule, func() {
		if a.standingRule.state != ruleLive {
			a.schedule(standingRuleRetryDelay, a.installStandingRule)
		}
		a.visitTraces(a.applyLogRuleResult)
	})
}
