// Package runner runs a scenario on real processes: it starts the cluster, sends the traffic, injects the faults,
// submits the traces as an API client, and has the history judged.
package runner

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"iter"
	"math/rand/v2"
	"os"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/curiocloud/hoptrace/internal/cli/client"
	"github.com/curiocloud/hoptrace/internal/lab/cluster"
	"github.com/curiocloud/hoptrace/internal/lab/faults"
	"github.com/curiocloud/hoptrace/internal/lab/history"
	"github.com/curiocloud/hoptrace/internal/lab/ledger"
	"github.com/curiocloud/hoptrace/internal/lab/report"
	"github.com/curiocloud/hoptrace/internal/lab/scenario"
	"github.com/curiocloud/hoptrace/internal/lab/topology"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
	"github.com/curiocloud/hoptrace/proto/hoptrace/v1/hoptracev1connect"
)

const (
	// startDelay and startDelayPerFlow are the time in which the flows and faults are sent to the switches.
	startDelay        = 200 * time.Millisecond
	startDelayPerFlow = 50 * time.Microsecond
	// baseClockTolerance covers the time between an event and the reading of the clock that stands for it.
	baseClockTolerance = 5 * time.Millisecond
)

// Options configure a lab.
type Options struct {
	// Scenario has already been scaled by Scale. Name and Scale are only reported.
	Scenario *scenario.Scenario
	Name     string
	Scale    float64
	Seed     uint64
	ArmAhead bool
	// Directory is empty, and receives the nodes' credentials, data and logs.
	Directory string
	// AttachDirectory, if set, is the output of cluster.Prepare for nodes that an operator has started.
	AttachDirectory string
	// OperatorFaults leaves the faults of controllers and collectors to the operator of an attached cluster.
	OperatorFaults bool
	// HoptraceBinary, if set, runs the controllers and collectors.
	HoptraceBinary string
	// Capture makes each switch process write its tunnel datagrams to a pcap file.
	Capture bool
	// KeepsLedger leaves the whole ledger in the history, however large it is.
	KeepsLedger bool
	// BuildsExcerpt sets Result.Excerpt.
	BuildsExcerpt bool
	// StartTime, unless it is zero, is the wall-clock time of the scenario's time 0.
	StartTime time.Time
	// OmittedGroup, if set, is a report group whose flows and traces the run leaves out.
	OmittedGroup string
	// Baseline, unless it is nil, is the report with which relative targets compare.
	Baseline report.Values
	// HasSparseMarks reports that Scenario has had UseSparseMarks.
	HasSparseMarks bool
	// IsInteractive prepares for faults that the scenario does not list.
	IsInteractive bool
	// Progress receives one line for each step.
	Progress io.Writer
}

// Lab is a running cluster with its switches.
type Lab struct {
	Plan    *topology.Plan
	Cluster *cluster.Cluster

	options  Options
	clock    *ledger.Clock
	api      *client.Client
	switches *switchFleet
	// controllers holds the controllers by API address.
	controllers map[string]*cluster.Node
	// eventLogDirectories holds the ledger of stand-in switches once the workload has ended.
	eventLogDirectories []string
	// judgedTraces has the planned trace of each element of history.Traces.
	judgedTraces []*topology.Trace
	// startTime is the lab time of the scenario's time 0, once the plan has been started.
	startTime time.Duration
	// ctx ends when the lab is closed or fails. background holds the goroutines that run until then.
	ctx        context.Context
	fail       context.CancelCauseFunc
	background sync.WaitGroup

	mutex   sync.Mutex // Guards the fields below, and Plan after Start.
	history history.History
	// problems fail a run whatever its gates.
	problems      []string
	random        *rand.Rand
	faults        []*injectedFault
	faultOutcomes map[string]*faultOutcome
	ruleFillers   map[string]int
	stoppedFlows  map[*topology.Flow]bool
}

// Start returns when the cluster is ready and has the inventory. No flow or timed fault has started. The lab stops
// working when ctx ends, and must be closed.
func Start(ctx context.Context, options Options) (*Lab, error) {
	plan, err := topology.Compile(options.Scenario, options.Seed)
	if err == nil && options.OmittedGroup != "" {
		err = plan.OmitGroup(options.OmittedGroup)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", options.Name, err)
	}
	lab := newLab(ctx, plan, options)
	if err := lab.startCluster(); err != nil {
		lab.fail(err)
		return nil, err
	}
	if err := lab.prepareCluster(); err != nil {
		lab.fail(err)
		return nil, errors.Join(context.Cause(lab.ctx), lab.Close())
	}
	return lab, nil
}

func newLab(ctx context.Context, plan *topology.Plan, options Options) *Lab {
	lab := &Lab{
		Plan: plan, options: options, clock: ledger.NewClock(ledger.ReadMachineTime()), controllers: map[string]*cluster.Node{},
		random: rand.New(rand.NewPCG(options.Seed, 1)), faultOutcomes: map[string]*faultOutcome{}, ruleFillers: map[string]int{}, stoppedFlows: map[*topology.Flow]bool{},
	}
	lab.ctx, lab.fail = context.WithCancelCause(ctx)
	return lab
}

// CountSwitchProcesses returns the number of switch processes that plan needs.
func CountSwitchProcesses(plan *topology.Plan) int {
	if count := plan.Scenario.Cluster.SwitchProcessCount; count > 0 {
		return min(count, len(plan.Switches))
	}
	return len(plan.Switches)
}

func (l *Lab) startCluster() (err error) {
	if l.options.AttachDirectory != "" {
		for _, action := range l.Plan.Faults.Actions {
			if needsLocalNodes(action) && !l.options.OperatorFaults {
				return fmt.Errorf("the scenario has a %s fault, which the lab cannot apply on other machines; "+
					"pass --operator-faults and apply it yourself when the lab prints it", action.Fault.Kind)
			}
		}
		l.logf("attaching to the nodes of %s", l.options.AttachDirectory)
		l.Cluster, err = cluster.Attach(l.options.AttachDirectory)
		return err
	}
	config := cluster.Config{
		Directory: l.options.Directory, Scenario: l.options.Scenario, SwitchProcessCount: CountSwitchProcesses(l.Plan),
		HoptraceBinary: l.options.HoptraceBinary, AllowsAnyFault: l.options.IsInteractive, OnCrash: l.reportCrash,
	}
	if config.LabBinary, err = os.Executable(); err != nil {
		return err
	}
	switches := fmt.Sprintf("%d switches in %d processes", len(l.Plan.Switches), config.SwitchProcessCount)
	if network := config.Scenario.RealNetwork; network != nil {
		switches = fmt.Sprintf("%d switches with the guests of %d tenants in network namespaces", len(network.Hops), len(network.Tenants))
	}
	l.logf("starting %d controllers, %d collectors and %s (seed %d)",
		config.Scenario.Cluster.ControllerCount, config.Scenario.Cluster.CollectorCount, switches, l.options.Seed)
	l.Cluster, err = cluster.Start(config)
	return err
}

func (l *Lab) reportCrash(node *cluster.Node, cause error, isExpected bool) {
	l.mutex.Lock()
	isStarting := l.startTime == 0
	l.mutex.Unlock()
	switch {
	case isStarting || node.Role == cluster.SwitchProcess:
		l.fail(cause)
	case isExpected:
		l.logf("%s ended under its fault, and is restarted", node.Name)
	default:
		l.logf("%v", cause)
		l.addProblem("%s ended by itself, without a fault", node.Name)
	}
}

func (l *Lab) connectAPI() (err error) {
	for _, node := range l.Cluster.ListActiveNodes(cluster.Controller) {
		l.controllers[node.ServiceAddress()] = node
	}
	l.api, err = l.newClient(l.ListServers(), l.Cluster.Token, 0)
	return err
}

func (l *Lab) prepareCluster() (err error) {
	// Lab time starts once the cluster has formed, so that a scenario's times do not depend on how long that takes.
	if err := l.Cluster.Form(l.ctx); err != nil {
		return err
	}
	l.clock = ledger.NewClock(ledger.ReadMachineTime())
	if err := l.connectAPI(); err != nil {
		return err
	}
	if l.switches, err = newSwitchFleet(l.Cluster, l.Plan); err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(l.ctx)
	group.Go(func() error {
		clockError, err := l.switches.start(ctx, l.clock, l.options)
		l.history.Run.ClockTolerance = baseClockTolerance + 2*clockError
		if err == nil && l.options.ArmAhead {
			l.sleepUntil(ctx, l.clock.Now()+l.computeStandingRuleDelay())
		}
		return err
	})
	group.Go(func() error { return l.importInventory(ctx, l.Plan.Inventory(l.switches.getAgentAddress)) })
	return group.Wait()
}

// computeStandingRuleDelay returns the time after which every switch without a fault has its standing rule.
func (l *Lab) computeStandingRuleDelay() time.Duration {
	var longest time.Duration
	for _, member := range l.Plan.Switches {
		plan := faults.NewPlan(l.Plan.Baseline, member.ID, nil)
		delay, _ := plan.DrawArming(faults.StandingTag, 0)
		longest = max(longest, delay)
	}
	return longest
}

// ListServers returns the controllers' API addresses.
func (l *Lab) ListServers() []string {
	var servers []string
	for _, node := range l.Cluster.Layout.ListNodes(cluster.Controller) {
		servers = append(servers, node.ServiceAddress())
	}
	return servers
}

func (l *Lab) newClient(servers []string, token string, retryTimeout time.Duration) (*client.Client, error) {
	return client.New(client.Config{
		Servers: servers, TLS: &tls.Config{RootCAs: l.Cluster.Authority.Pool()}, Token: token,
		FailoverDelay: l.options.Scenario.Clients.FailoverDelay, RetryTimeout: retryTimeout, Interceptors: l.buildInterceptors(),
	})
}

func (l *Lab) importInventory(ctx context.Context, parts iter.Seq[*pb.InventoryEntries]) error {
	startTime := time.Now()
	service, err := client.Bind(ctx, l.api, hoptracev1connect.NewInventoryServiceClient)
	if err != nil {
		return fmt.Errorf("import the inventory: %w", err)
	}
	stream := service.ImportInventory(ctx)
	for entries := range parts {
		if stream.Send(&pb.ImportInventoryRequest{Entries: entries}) != nil {
			break // CloseAndReceive returns the cause.
		}
	}
	response, err := stream.CloseAndReceive()
	if err != nil {
		return fmt.Errorf("import the inventory: %w", err)
	}
	l.logf("imported %d switches and %d VMs in %s", response.Msg.GetSwitchCount(), response.Msg.GetVmCount(),
		time.Since(startTime).Round(time.Millisecond))
	return nil
}

// In a run with minPausedFlowCount flows, one whose trace has not reached its first hop after flowPauseDelay pauses until it
// does. A real tenant's packets take no CPU time from the tracer, but the flows of waiting traces would starve the running
// ones. See journal/overload-collapse.md.
const (
	minPausedFlowCount = 1000
	flowPauseDelay     = 3 * time.Second
)

// startPlan moves the plan's times to the present, and starts its flows and faults.
func (l *Lab) startPlan() error {
	delay := startDelay + time.Duration(len(l.Plan.Flows))*startDelayPerFlow
	if startTime := l.options.StartTime; !startTime.IsZero() {
		slack := time.Until(startTime) - topology.LeadTime - delay
		if slack < 0 {
			return fmt.Errorf("the set-up needs %s more than --start-after allows", -slack.Round(time.Millisecond))
		}
		l.logf("the scenario starts in %s", time.Until(startTime).Round(time.Millisecond))
		delay += slack
	}
	l.mutex.Lock()
	offset := l.clock.Now() + delay
	l.Plan.Shift(offset)
	l.startTime = offset + topology.LeadTime
	l.mutex.Unlock()
	batch := l.switches.newBatch()
	for _, planned := range l.Plan.Flows {
		update := batch.getUpdate(planned.Traffic[0].Switch)
		started := planned.Traffic[0]
		if len(l.Plan.Flows) >= minPausedFlowCount && !planned.Group.Background && !planned.Group.Traffic.NeverPauses && !l.options.IsInteractive {
			started.PauseTime = planned.Arrival + flowPauseDelay
		}
		update.StartFlows = append(update.StartFlows, started)
	}
	return l.injectFaults(&l.Plan.Faults, batch)
}

// Wait returns the cause for which the lab stopped working.
func (l *Lab) Wait() error {
	<-l.ctx.Done()
	return context.Cause(l.ctx)
}

// Close ends every process and goroutine of the lab.
func (l *Lab) Close() error {
	l.fail(context.Canceled)
	err := l.Cluster.Close()
	l.background.Wait()
	if l.api != nil {
		l.api.Close()
	}
	if l.switches != nil {
		l.switches.close()
	}
	return err
}

// sleepUntil reports whether the lab time reached instant before ctx ended.
func (l *Lab) sleepUntil(ctx context.Context, instant time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(instant - l.clock.Now()):
		return true
	}
}

// repeat calls step every interval, in the background, until ctx ends.
func (l *Lab) repeat(ctx context.Context, interval time.Duration, step func()) {
	l.background.Go(func() {
		for next := l.clock.Now() + interval; l.sleepUntil(ctx, next); next = max(next+interval, l.clock.Now()) {
			step()
		}
	})
}

func (l *Lab) getTime() ledger.Time { return ledger.Time(l.clock.Now()) }

// logf prefixes the scenario's time once the plan has been started.
func (l *Lab) logf(format string, arguments ...any) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	prefix := ""
	if l.startTime != 0 {
		prefix = fmt.Sprintf("%6.1fs  ", max(0, l.clock.Now()-l.startTime).Seconds())
	}
	fmt.Fprintln(l.options.Progress, prefix+fmt.Sprintf(format, arguments...))
}

func (l *Lab) addProblem(format string, arguments ...any) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.problems = append(l.problems, fmt.Sprintf(format, arguments...))
}
