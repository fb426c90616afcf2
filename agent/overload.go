package agent

import (
	"slices"
	"sync/atomic"
	"time"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// A marked packet costs a switch several times as much as another. A switch that falls behind therefore tells all collectors to
// divide the rates of the traces through it, before its receive queue is full. See journal/overloaded-switches.md.

const (
	// A receive queue shows a backlog from minBacklogShare of its capacity on. Each doubling of that is a level.
	minBacklogShare = 0.125
	// So does a Packet.ReceiveDelay in which the switch logs minDelayedRecordCount records.
	minDelayedRecordCount = 1024
	// Below minLoadRecordRate records a second, marks take about 0.5% of a core, and fewer would only delay their verdicts.
	minLoadRecordRate = 2000
	// loadCheckInterval separates two checks while there is a backlog or a divisor.
	loadCheckInterval = 50 * time.Millisecond
	// A higher divisor takes effect within divisorSettlingTime. It is repeated every divisorRepeatInterval, for new sessions.
	divisorSettlingTime, divisorRepeatInterval = 250 * time.Millisecond, time.Second
	// A busy collector may take maxResponseTime to apply a divisor. The records until then say nothing about the next one.
	maxResponseTime = 5 * time.Second
	// A severe backlog that persists at minOmittingDivisor stops the fingerprints until there has been none for omissionTime.
	minOmittingDivisor, omissionTime = 16, time.Second
	maxMarkRateDivisor               = 64
	// A backlog below severeBacklog counts only if standingCheckCount checks in a row find it. One from a short stall drains sooner.
	standingCheckCount = 4
	// The divisor is halved after a time in which no backlog has needed it. That time doubles whenever the divisor must rise again
	// within relapseFactor times as long. Down to twice the divisor at which the latest backlog began, it is minRecoveryTime.
	minRecoveryTime, maxRecoveryTime = 500 * time.Millisecond, 8 * time.Second
	relapseFactor                    = 4
)

// backlogLevel is how full a receive queue has been. The divisor is at least 1 shifted left by it.
type backlogLevel = int32

// A severeBacklog is half of a queue, or an overflow. Only that raises the divisor for as long as it lasts.
const noBacklog, severeBacklog backlogLevel = 0, 3

// computeBacklogLevel takes a backlog as a multiple of the least one.
func computeBacklogLevel(multiple float64) (level backlogLevel) {
	for ; multiple >= 1 && level < severeBacklog; multiple /= 2 {
		level++
	}
	return level
}

// loadMonitor derives HopStatus.mark_rate_divisor.
type loadMonitor struct {
	// The hooks write these without the mutex. level and receiveDelay are the highest since the latest check.
	isChecking   atomic.Bool
	level        atomic.Int32
	receiveDelay atomic.Int64
	// omitsFingerprints makes the rings miss each packet. A lower rate of marks does not make those of unmarked packets cheaper.
	omitsFingerprints atomic.Bool

	// The agent had logged recordCount records at checkTime.
	checkTime   time.Duration
	recordCount uint64
	// recentLevels are those of the latest checks, oldest first.
	recentLevels [standingCheckCount]backlogLevel
	// The divisor is 1 shifted left by divisorExponent. hasRecovered is set if its latest change, at changeTime, lowered it.
	divisorExponent                                 int
	hasRecovered                                    bool
	changeTime, sendTime, backlogTime, recoveryTime time.Duration
	// The latest backlog began at insufficientExponent.
	insufficientExponent int
	omissionEndTime      time.Duration
	// expectedRate is the records a second to which the latest rise will lead.
	expectedRate float64
}

// NoteReceiveBacklog reports that share, from 0 to 1, of a queue that waits for the switch's CPU is in use. A datapath with
// Config.ReportsBacklog calls it whenever a read leaves packets in such a queue, and with 1 when that overflows. It never waits.
func (a *Agent) NoteReceiveBacklog(share float64) {
	level := computeBacklogLevel(share / minBacklogShare)
	if level == noBacklog {
		return
	}
	for known := a.load.level.Load(); level > known && !a.load.level.CompareAndSwap(known, level); {
		known = a.load.level.Load()
	}
	a.startLoadChecks()
}

// noteReceiveDelay takes a Packet.ReceiveDelay. It never waits.
func (a *Agent) noteReceiveDelay(delay time.Duration) {
	if !a.config.ReportsBacklog && delay > time.Duration(a.load.receiveDelay.Load()) {
		a.load.receiveDelay.Store(int64(delay))
		a.startLoadChecks()
	}
}

func (a *Agent) startLoadChecks() {
	if m := &a.load; !m.isChecking.Load() && m.isChecking.CompareAndSwap(false, true) {
		a.schedule(0, func() {
			m.checkTime, m.recordCount = a.now(), a.stats.RecordCount
			a.schedule(loadCheckInterval, a.checkLoad)
		})
	}
}

// checkLoad adjusts the divisor to the time since the latest check.
func (a *Agent) checkLoad() {
	m, now := &a.load, a.now()
	recordRate := float64(a.stats.RecordCount-m.recordCount) / max(now-m.checkTime, loadCheckInterval).Seconds()
	level, delay := m.level.Swap(noBacklog), time.Duration(m.receiveDelay.Swap(0))
	m.checkTime, m.recordCount, level = now, a.stats.RecordCount, max(level, computeBacklogLevel(recordRate*delay.Seconds()/minDelayedRecordCount))
	previousExponent := m.divisorExponent
	if level == severeBacklog && 1<<previousExponent >= minOmittingDivisor {
		m.omissionEndTime = now + omissionTime
	}
	m.omitsFingerprints.Store(now < m.omissionEndTime)
	if m.adjustDivisor(now, m.findStandingLevel(level), recordRate); m.divisorExponent != previousExponent || m.divisorExponent > 0 && now >= m.sendTime+divisorRepeatInterval {
		m.sendTime = now
		for _, s := range a.sessions {
			s.queueRefusal(&pb.HopStatus{MarkRateDivisor: 1 << m.divisorExponent})
		}
	}
	if m.divisorExponent > 0 || now < m.omissionEndTime || level != noBacklog || delay > 0 {
		a.schedule(loadCheckInterval, a.checkLoad)
	} else {
		m.isChecking.Store(false)
	}
}

// findStandingLevel adds level, that of a new check, and returns the one that counts.
func (m *loadMonitor) findStandingLevel(level backlogLevel) backlogLevel {
	copy(m.recentLevels[:], m.recentLevels[1:])
	m.recentLevels[standingCheckCount-1] = level
	if level == severeBacklog || !slices.Contains(m.recentLevels[:], noBacklog) {
		return level
	}
	return noBacklog
}

func (m *loadMonitor) adjustDivisor(now time.Duration, level backlogLevel, recordRate float64) {
	isRaised := m.divisorExponent > 0 && !m.hasRecovered
	if isRaised && now < m.changeTime+maxResponseTime {
		recordRate = min(recordRate, m.expectedRate)
	}
	neededExponent := int(level)
	switch {
	case level == severeBacklog && (!isRaised || now >= m.changeTime+divisorSettlingTime):
		neededExponent = max(neededExponent, m.divisorExponent+2)
	case level == severeBacklog:
		neededExponent = max(neededExponent, m.divisorExponent)
	}
	if neededExponent >= m.divisorExponent && 2*recordRate >= minLoadRecordRate {
		m.backlogTime = now
	}
	switch {
	case neededExponent > m.divisorExponent && recordRate >= minLoadRecordRate && 1<<m.divisorExponent < maxMarkRateDivisor:
		if !isRaised {
			m.insufficientExponent = m.divisorExponent
		}
		if m.hasRecovered && now < m.changeTime+relapseFactor*m.recoveryTime {
			m.recoveryTime = min(2*m.recoveryTime, maxRecoveryTime)
		} else if m.divisorExponent == 0 {
			m.recoveryTime = minRecoveryTime
		}
		for m.divisorExponent < neededExponent && recordRate >= minLoadRecordRate && 1<<m.divisorExponent < maxMarkRateDivisor {
			m.divisorExponent, recordRate = m.divisorExponent+1, recordRate/2
		}
		m.changeTime, m.hasRecovered, m.expectedRate = now, false, recordRate
	case m.divisorExponent > 0 && now >= max(m.backlogTime, m.changeTime)+m.getRecoveryTime():
		m.divisorExponent--
		m.changeTime, m.hasRecovered = now, true
	}
}

// getRecoveryTime returns the time without a backlog after which the current divisor is halved.
func (m *loadMonitor) getRecoveryTime() time.Duration {
	if m.divisorExponent > m.insufficientExponent+1 {
		return minRecoveryTime
	}
	return m.recoveryTime
}
