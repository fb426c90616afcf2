package runner

import (
	"context"
	"errors"
	"path/filepath"
	"time"

	"github.com/curiocloud/hoptrace/internal/lab/checker"
	"github.com/curiocloud/hoptrace/internal/lab/cluster"
	"github.com/curiocloud/hoptrace/internal/lab/history"
	"github.com/curiocloud/hoptrace/internal/lab/ledger"
	"github.com/curiocloud/hoptrace/internal/lab/realnet"
	"github.com/curiocloud/hoptrace/internal/lab/report"
	"github.com/curiocloud/hoptrace/internal/lab/scenario"
	"github.com/curiocloud/hoptrace/internal/lab/switchhost"
	"github.com/curiocloud/hoptrace/internal/lab/topology"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const (
	usageInterval = 500 * time.Millisecond
	// releaseTimeout is how long after the last attachment a rule may stay before it counts as leaked.
	releaseTimeout = 5 * time.Second
)

// Result is a judged run.
type Result struct {
	History *history.History
	// Excerpt is the history of the worst traces, if Options.BuildsExcerpt is set.
	Excerpt   *history.History
	Judgement *checker.Result
	Report    *report.Report
	// SwitchStats shows whether the lab itself kept up.
	SwitchStats switchhost.Stats
	// GuestTotals replaces SwitchStats in a run with a real network.
	GuestTotals *realnet.Totals
	// Problems are the failures that no gate covers: unmet expectations, traces that were not acknowledged, nodes
	// that crashed and faults that could not be applied.
	Problems []string
}

// Passed reports whether every gate is zero and there was no problem.
func (r *Result) Passed() bool { return r.Report.Passed() && len(r.Problems) == 0 }

// Run runs a scenario from start to end. onVerdict, unless it is nil, is called with each verdict, one at a time.
func Run(ctx context.Context, options Options, onVerdict func(*topology.Trace, *pb.Trace)) (*Result, error) {
	if options.Scenario.RealNetwork != nil {
		return runRealNetwork(ctx, options, onVerdict)
	}
	lab, err := Start(ctx, options)
	if err != nil {
		return nil, err
	}
	result := &Result{History: &lab.history}
	return lab.finishRun(result, lab.runWorkload(result, onVerdict))
}

// finishRun closes the lab, and judges its history unless the workload ended with err.
func (l *Lab) finishRun(result *Result, err error) (*Result, error) {
	if err != nil || l.ctx.Err() != nil {
		l.fail(err)
		return nil, errors.Join(context.Cause(l.ctx), l.Close())
	}
	if err := l.Close(); err != nil {
		return nil, err
	}
	if result.Judgement, err = l.judgeHistory(); err != nil {
		return nil, err
	}
	if l.options.BuildsExcerpt {
		if result.Excerpt, err = l.buildExcerpt(result.Judgement); err != nil {
			return nil, err
		}
	}
	result.Judgement.Findings = append(result.Judgement.Findings, chargeSocketLoss(result.SwitchStats.ReceiveDropCount, l.options.Baseline)...)
	result.Report = report.Build(result.History, result.Judgement)
	if result.Report.SocketDropCount = int(result.SwitchStats.ReceiveDropCount); l.options.HasSparseMarks {
		result.Report.SparsePacketCap = scenario.SparsePacketCap
	}
	if err := result.Report.CheckTargets(result.History.Run.Targets, l.options.Baseline); err != nil {
		return nil, err
	}
	result.Problems = append(result.Problems, l.problems...)
	for index, planned := range l.judgedTraces {
		if expect := planned.Flow.Group.Expect; expect != nil {
			result.Problems = append(result.Problems, checkExpectation(expect, result.History.Traces[index], result.Judgement.Traces[index].VerdictDelay)...)
		}
	}
	return result, nil
}

func (l *Lab) runWorkload(result *Result, onVerdict func(*topology.Trace, *pb.Trace)) error {
	clients, err := newWorkload(l, onVerdict)
	if err != nil {
		return err
	}
	defer clients.close()
	if err := l.startPlan(); err != nil {
		return err
	}
	for _, node := range l.Cluster.Nodes {
		if node.Role != cluster.SwitchProcess {
			l.sampleUsage(node)
		}
	}
	l.repeat(l.ctx, usageInterval, l.sampleBucketUsage)
	clients.submitTraces()
	l.warnOfLateFaults()
	for _, planned := range l.Plan.Flows {
		if planned.Group.Background {
			l.sleepUntil(l.ctx, planned.Traffic[len(planned.Traffic)-1].End)
		}
	}
	if err := l.stopFlows(l.Plan.Flows); err != nil {
		return err
	}
	l.logf("waiting for late records and for the release of rules")
	clients.readFinalTraces()
	if l.options.Scenario.Clients.ResubmitsAtEnd {
		clients.resubmitTraces()
	}
	if l.options.Scenario.Clients.RefusalsNeedFault {
		l.reportRefusalsWithoutFault()
	}
	clients.waitForUnacknowledgedTraces()
	l.reportTracerPanics()
	if l.history.Listed, err = clients.listTraces(); err != nil {
		return err
	}
	if result.SwitchStats, err = l.waitForRelease(); err != nil {
		return err
	}
	return l.completeHistory()
}

// reportTracerPanics adds a problem for each collector that has contained a panic, which otherwise shows only as a delay.
func (l *Lab) reportTracerPanics() {
	for _, node := range l.Cluster.ListActiveNodes(cluster.Collector) {
		// A collector that is down, or of an older release, has no count.
		if panicCount, _ := node.CountTracerPanics(l.ctx); panicCount > 0 {
			l.addProblem("%d tracers of %s panicked; its log has their stacks", panicCount, node.Name)
		}
	}
}

// sampleUsage records the usage of node in the background. On other machines, where an operator applies the faults,
// it also records each period in which the node does not answer as a fault.
func (l *Lab) sampleUsage(node *cluster.Node) {
	role, effect := history.Controller, history.StoreFault
	if node.Role == cluster.Collector {
		role, effect = history.Collector, history.CollectorFault
	}
	var outage *history.NodeFault
	l.repeat(l.ctx, usageInterval, func() {
		sampleTime := l.getTime()
		usage, err := l.Cluster.SampleUsage(l.ctx, node)
		if err != nil {
			if l.Cluster.IsAttached() && outage == nil && l.ctx.Err() == nil {
				outage = l.beginNodeFault(effect, node.Name, "outage")
				outage.Start, outage.IsDown, outage.MayBeRestore = sampleTime.Add(-usageInterval), true, effect == history.StoreFault
				l.logf("%s does not answer", node.Name)
			}
			return
		}
		if outage != nil {
			l.endNodeFaults(outage)
			outage = nil
		}
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.history.Usage = append(l.history.Usage,
			history.Usage{Time: sampleTime, Role: role, Node: node.Name, CPUSeconds: usage.CPUSeconds, RSSBytes: usage.RSSBytes, CPUWaitSeconds: usage.CPUWaitSeconds})
	})
}

// waitForRelease returns the switches' totals when no rule of a trace is left, or after releaseTimeout.
func (l *Lab) waitForRelease() (switchhost.Stats, error) {
	deadline := l.clock.Now() + releaseTimeout
	for {
		stats, err := l.switches.getStats(l.ctx)
		if err != nil || stats.Agents.TraceRuleCount == 0 || l.clock.Now() > deadline || !l.sleepUntil(l.ctx, l.clock.Now()+pollInterval) {
			return stats, err
		}
	}
}

func (l *Lab) completeHistory() error {
	endTime := l.getTime()
	directories, clockError, err := l.switches.collectEventLogs(l.ctx, filepath.Join(l.options.Directory, "ledger"))
	if err != nil {
		return err
	}
	l.eventLogDirectories, l.history.NetworkFaults, l.history.TracerFaults = directories, l.Plan.Faults.Network, l.Plan.Faults.Tracer
	l.history.Run = l.describeRun(endTime, max(l.history.Run.ClockTolerance, baseClockTolerance+2*clockError))
	l.history.Run.ProcessCount += len(l.switches.processes)
	return nil
}

// describeRun counts no switch processes.
func (l *Lab) describeRun(endTime ledger.Time, clockTolerance time.Duration) history.Run {
	settings := &l.options.Scenario.Cluster
	return history.Run{
		Scenario: l.options.Name, Seed: l.options.Seed, Baseline: l.Plan.Baseline, Scale: l.options.Scale, ArmAhead: l.options.ArmAhead,
		TransitBound: settings.TransitBound, AttachmentPeriod: settings.AttachmentPeriod, Retention: settings.Retention, EndTime: endTime, ClockTolerance: clockTolerance,
		SwitchCount: len(l.Plan.Switches), VMCount: l.Plan.VMCount(), MachineCount: l.Cluster.Layout.CountMachines(),
		ProcessCount:    len(l.Cluster.ListActiveNodes(cluster.Controller, cluster.Collector)),
		ControllerCount: settings.ControllerCount, CollectorCount: l.options.Scenario.CountCollectors(),
		ZoneLosses: l.Plan.Faults.ZoneLosses, Targets: l.options.Scenario.Targets,
	}
}
