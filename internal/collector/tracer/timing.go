package tracer

import "time"

// timing holds every duration of the tracer. None can produce a named hop: they decide when to ask, and when to stop waiting.
var timing = struct {
	// Advance runs at least every tick, so a timeout that needs no precision sets no wake time. A quiet trace has none, and
	// runs every quietTick.
	tick, quietTick time.Duration

	// Requests. An unanswered one is repeated after retryDelay, or after reconnectDelay if the connection broke. The
	// delay doubles up to maxRetryDelay, and that of a fetch up to maxFetchRetryDelay.
	retryDelay, reconnectDelay, maxRetryDelay, fetchRetryDelay, maxFetchRetryDelay time.Duration
	// A switch that no collector has reached for longOutage is asked every longOutageRetryDelay.
	longOutage, longOutageRetryDelay time.Duration
	// A switch counts as unreachable after answerTimeout, and another collector tries it too after secondDriverDelay.
	answerTimeout, secondDriverDelay time.Duration
	// A switch is asked every unsettledPollInterval while a rule is not live, because a status may be lost and a refused
	// rule is tried again. It is asked after idleTimeout to notice a restart that did not close the connection.
	unsettledPollInterval, idleTimeout time.Duration
	// statusPollInterval is the least time between two requests for a status.
	statusPollInterval time.Duration
	// A switch that arms for the trace is asked for a clock sample within maxClockUncertainty.
	maxClockUncertainty time.Duration
	// maxBacklogWait bounds the wait for the remaining batches of a backlog whose first batch has arrived.
	maxBacklogWait time.Duration

	// A message costs as much as a thousand records, so the records of most traces wait for their last packet or for a
	// fetch. Those of a sparse flow would wait long enough to be lost in a reboot.
	slowFlushInterval, sparseFlushInterval, watchedFlushInterval, lateFlushInterval, attachmentFlushInterval time.Duration
	// A sampler is asked for its rate rateCheckDelay after it opened. A call of Progress lasts for watchDuration.
	rateCheckDelay, watchDuration time.Duration

	// Origins. A NIC that its switch does not have is looked up every lookupInterval, for at most migrationTimeout.
	lookupInterval, migrationTimeout time.Duration
	// A trace waits for refusalTimeout for a switch that refuses a rule, and one origin for siblingTimeout for another.
	refusalTimeout, siblingTimeout time.Duration
	// Replies count as idle after idleReplyTime, and a trace says that nothing has matched after noTrafficNoticeDelay.
	idleReplyTime, noTrafficNoticeDelay time.Duration
	// The next grant is written grantLeadTime before a sampler runs out. A sample of up to singleGrantTime gets one grant.
	grantLeadTime, singleGrantTime time.Duration
	// The first grant waits for hintTimeout for the first status of a hint.
	hintTimeout time.Duration
	// Marking pauses for restartTimeout after an agent has ended. Its switch may not forward marks, and one unproven
	// packet rules out no_loss.
	restartTimeout time.Duration
	// A link gets counters when it has been silent for silentLinkDelay, which only keeps the race of two statuses from
	// costing rules. They are read every counterReadInterval while unmarked packets arrive. A sample of less than
	// shortSampleTime could end before that.
	silentLinkDelay, counterReadInterval, shortSampleTime time.Duration
	// If the deadline allows, a link on which nothing arrives is named only silentLinkTimeout after the transit bound.
	silentLinkTimeout time.Duration
	// A sampler waits for at most controlTimeout for the packets that it leaves unmarked as a control.
	controlTimeout time.Duration

	// Early ends. A loss must have lasted for lastingLossTime, and gone on within recentLossTime of the latest mark that
	// can be proven lost. A sparse flow must have lost every packet for sparseLossTime.
	lastingLossTime, recentLossTime, sparseLossTime time.Duration
	// The round that can end a trace allows lossGapTime for a further loss after lastingLossTime.
	lossGapTime time.Duration
	// While packets are lost, all hops are asked for watermarks at intervals of minRoundInterval or more.
	minRoundInterval time.Duration
	// echoMargin covers the interval of a sender's echoes and their round trip.
	echoMargin time.Duration
	// Behind the compact mark, the deliveries are compared with the marks at intervals of deliveryCheckInterval or more.
	deliveryCheckInterval time.Duration
	// A trace that waits for loss reads its counters every lossPollInterval, and marks at the full rate until
	// lossRiseTimeout after they last rose.
	lossPollInterval, lossRiseTimeout time.Duration

	// The evidence is analyzed at most every markingAnalysisInterval while marking goes on, and every awaitedAnalysisInterval
	// while requested watermarks are missing.
	markingAnalysisInterval, awaitedAnalysisInterval time.Duration
	// Reports that answer no premise, such as the periodic readings of a link, are analyzed together, every readingAnalysisInterval.
	// Clock samples and empty watermarks wait for idleAnalysisInterval.
	readingAnalysisInterval, idleAnalysisInterval time.Duration
	// The last packet gets lastPacketMargin to cross the path. driftMargin covers the rate error between a clock sample
	// and the watermark that follows it, and clockMargin the uncertainty of an older sample.
	lastPacketMargin, driftMargin, clockMargin time.Duration
	// Records that only complete the picture of the path are waited for until pathTimeout after marking has ended.
	pathTimeout time.Duration
	// A second driver waits for secondDriverEndDelay before it ends a trace with unproven packets, or its attachment. The
	// first may hold records of an epoch that has ended since.
	secondDriverEndDelay time.Duration
	// After a cancellation, packets are waited for until cancelTimeout, or linkCancelTimeout if they vanished on a link.
	cancelTimeout, linkCancelTimeout time.Duration

	// The verdict is written commitMargin before the deadline. Marking stops stopMargin, the late-arrival margin and the
	// transit bound before it. Nothing holds up a sample that would then leave less than proofTime.
	commitMargin, stopMargin, proofTime time.Duration
	// A watermark that is due too late for the verdict is asked for lastRequestMargin before it, for the premises that it can prove.
	lastRequestMargin time.Duration
	// A trace that was not served for minOutage says so, and gets takeoverTime to fetch its records, even beyond the deadline.
	minOutage, takeoverTime time.Duration

	// Attachment. Polls are minPollInterval apart at both ends of the period, and writes attachInterval.
	minPollInterval, attachInterval time.Duration
	// Drained hops are released without waiting for a hint that has been unreachable for unreachableReleaseDelay.
	// Releases are repeated for releaseTimeout after the period.
	unreachableReleaseDelay, releaseTimeout time.Duration
	// Leases last leaseMargin beyond the period, and grow by leaseExtension each time that the verdict is overdue.
	leaseMargin, leaseExtension time.Duration
	// drainTimeout is how long a trace that was admitted to drain is expected to need for its verdict. One that takes
	// longer waits for something else, such as a dead hop, and must not keep the others from draining.
	drainTimeout time.Duration
}{
	tick: time.Second, quietTick: 5 * time.Second,

	retryDelay: 500 * time.Millisecond, reconnectDelay: 50 * time.Millisecond, maxRetryDelay: 2 * time.Second,
	fetchRetryDelay: time.Second, maxFetchRetryDelay: 4 * time.Second,
	longOutage: 15 * time.Second, longOutageRetryDelay: 10 * time.Second,
	answerTimeout: 2 * time.Second, secondDriverDelay: 3 * time.Second,
	unsettledPollInterval: 2 * time.Second, idleTimeout: 40 * time.Second, statusPollInterval: 100 * time.Millisecond,
	maxClockUncertainty: 20 * time.Millisecond, maxBacklogWait: 10 * time.Second,

	slowFlushInterval: time.Minute, sparseFlushInterval: 10 * time.Second, watchedFlushInterval: 500 * time.Millisecond,
	lateFlushInterval: 200 * time.Millisecond, attachmentFlushInterval: 10 * time.Millisecond, rateCheckDelay: 3 * time.Second, watchDuration: 5 * time.Second,

	lookupInterval: 500 * time.Millisecond, migrationTimeout: 10 * time.Second,
	refusalTimeout: 30 * time.Second, siblingTimeout: 10 * time.Second,
	idleReplyTime: time.Second, noTrafficNoticeDelay: 5 * time.Second,
	grantLeadTime: time.Second, singleGrantTime: 4 * time.Second, hintTimeout: 250 * time.Millisecond, restartTimeout: 10 * time.Second,
	silentLinkDelay: 300 * time.Millisecond, counterReadInterval: 300 * time.Millisecond, shortSampleTime: 2 * time.Second,
	controlTimeout: 3 * time.Second, silentLinkTimeout: 6 * time.Second,

	lastingLossTime: 5 * time.Second, recentLossTime: 3 * time.Second, sparseLossTime: 10 * time.Second, lossGapTime: 700 * time.Millisecond,
	minRoundInterval: 1500 * time.Millisecond, lossPollInterval: time.Second, lossRiseTimeout: 2 * time.Second, deliveryCheckInterval: 500 * time.Millisecond,
	echoMargin: 700 * time.Millisecond,

	markingAnalysisInterval: 500 * time.Millisecond, awaitedAnalysisInterval: 900 * time.Millisecond, readingAnalysisInterval: 1500 * time.Millisecond,
	idleAnalysisInterval: 6 * time.Second,
	lastPacketMargin:     20 * time.Millisecond, driftMargin: time.Millisecond, clockMargin: 150 * time.Millisecond,
	pathTimeout: 2 * time.Second, secondDriverEndDelay: 3 * time.Second,
	cancelTimeout: 1500 * time.Millisecond, linkCancelTimeout: 15 * time.Second,

	commitMargin: 500 * time.Millisecond, stopMargin: time.Second, proofTime: 10 * time.Second, lastRequestMargin: 300 * time.Millisecond,
	minOutage: 2 * time.Second, takeoverTime: 5 * time.Second,

	minPollInterval: time.Second, attachInterval: time.Second, unreachableReleaseDelay: 3 * time.Second, releaseTimeout: 2 * time.Second,
	leaseMargin: 5 * time.Second, leaseExtension: 30 * time.Second, drainTimeout: 10 * time.Second,
}

func computeBackoff(delay time.Duration, attemptCount int, maxDelay time.Duration) time.Duration {
	return min(delay<<min(attemptCount, 16), maxDelay)
}
