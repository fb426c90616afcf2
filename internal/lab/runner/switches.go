package runner

import (
	"context"
	"fmt"
	"net/netip"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/curiocloud/hoptrace/internal/lab/cluster"
	"github.com/curiocloud/hoptrace/internal/lab/history"
	"github.com/curiocloud/hoptrace/internal/lab/ledger"
	"github.com/curiocloud/hoptrace/internal/lab/switchhost"
	"github.com/curiocloud/hoptrace/internal/lab/topology"
	"github.com/curiocloud/hoptrace/internal/lab/vswitch"
)

const (
	// switchCallTimeout covers the fetch of a ledger of several gigabytes.
	switchCallTimeout = 10 * time.Minute
	// maxParallelSwitchCalls bounds the memory of the setups that are being encoded.
	maxParallelSwitchCalls = 64
)

// switchFleet controls the switch processes. Switch i of the plan runs in process i modulo their number.
type switchFleet struct {
	plan      *topology.Plan
	processes []*switchProcess
	addresses []switchhost.Address
	// processIndexes holds an index into processes for each switch ID.
	processIndexes map[string]int
}

func newSwitchFleet(running *cluster.Cluster, plan *topology.Plan) (*switchFleet, error) {
	fleet, nodes := &switchFleet{plan: plan, processIndexes: map[string]int{}}, running.ListActiveNodes(cluster.SwitchProcess)
	var err error
	if fleet.addresses, err = running.Layout.AssignSwitchAddresses(len(plan.Switches)); err != nil {
		return nil, err
	}
	for index, member := range plan.Switches {
		if fleet.processIndexes[member.ID] = index % len(nodes); plan.Scenario.Cluster.UsesTrunks {
			node := nodes[index%len(nodes)]
			fleet.addresses[index].Trunk = netip.AddrPortFrom(node.Host, node.FirstPort)
		}
	}
	for _, node := range nodes[:min(len(nodes), len(plan.Switches))] {
		processClient, err := switchhost.NewClient(node.Name, node.ServiceAddress(), running.Authority)
		if err != nil {
			return nil, err
		}
		fleet.processes = append(fleet.processes, &switchProcess{node: node, client: processClient})
	}
	return fleet, nil
}

func (f *switchFleet) close() {
	for _, process := range f.processes {
		process.client.Close()
	}
}

func (f *switchFleet) getAgentAddress(switchIndex int) string {
	return f.addresses[switchIndex].Agent.String()
}

// callProcesses calls step for each process, concurrently.
func (f *switchFleet) callProcesses(ctx context.Context, step func(ctx context.Context, index int, process *switchProcess) error) error {
	ctx, cancel := context.WithTimeout(ctx, switchCallTimeout)
	defer cancel()
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxParallelSwitchCalls)
	for index, process := range f.processes {
		group.Go(func() error { return step(ctx, index, process) })
	}
	return group.Wait()
}

// start starts the switches with their tables and the tracer faults that are active from 0. It returns the largest
// error of a process's clock.
func (f *switchFleet) start(ctx context.Context, clock *ledger.Clock, options Options) (time.Duration, error) {
	addresses := make(map[string]switchhost.Address, len(f.addresses))
	switchIDs, initial := make([][]string, len(f.processes)), f.newBatch()
	for index, member := range f.plan.Switches {
		addresses[member.ID] = f.addresses[index]
		switchIDs[f.processIndexes[member.ID]] = append(switchIDs[f.processIndexes[member.ID]], member.ID)
		initial.applyTables(member.ID, member.Tables)
		if limit := options.Scenario.Switches.MaxRuleCount; limit != vswitch.DefaultMaxRuleCount {
			initial.limitRules(member.ID, limit)
		}
	}
	for _, fault := range f.plan.Faults.Tracer {
		if fault.Start == 0 {
			initial.addTracerFault(fault)
		}
	}
	queueCounts := chooseQueueCounts(f.plan)
	clockErrors := make([]time.Duration, len(f.processes))
	err := f.callProcesses(ctx, func(ctx context.Context, index int, process *switchProcess) (err error) {
		process.setup = &switchhost.Setup{
			Baseline: f.plan.Baseline, ArmAhead: options.ArmAhead, Capture: options.Capture,
			Switches: switchIDs[index], QueueCounts: queueCounts, Addresses: addresses, Initial: *initial.updates[index],
		}
		clockErrors[index], err = process.client.Start(ctx, clock, process.setup)
		return err
	})
	return slices.Max(clockErrors), err
}

// chooseQueueCounts returns the receive queues of each switch that at least minBusyFlowCount flows, and one in 50, cross.
// Each queue serves about one in flowsPerQueueDivisor flows. A thread with a larger share falls behind long before the machine is
// busy, and its traces then last longer and add traffic. See journal/hot-gateway.md and journal/overload-collapse.md.
func chooseQueueCounts(plan *topology.Plan) map[string]int {
	const minBusyFlowCount, flowsPerQueueDivisor, maxQueueCount = 1000, 15, 5
	flowCounts, queueCounts := map[string]int{}, map[string]int{}
	for _, planned := range plan.Flows {
		for _, switchID := range (&history.Trace{Paths: planned.Paths}).ListSwitchIDs() {
			if flowCounts[switchID]++; flowCounts[switchID] >= max(minBusyFlowCount, len(plan.Flows)/50) {
				queueCounts[switchID] = min(maxQueueCount, (flowsPerQueueDivisor*flowCounts[switchID]+len(plan.Flows)-1)/len(plan.Flows))
			}
		}
	}
	return queueCounts
}

// getStats returns the totals of all processes, and brings their event logs up to date.
func (f *switchFleet) getStats(ctx context.Context) (switchhost.Stats, error) {
	parts := make([]switchhost.Stats, len(f.processes))
	err := f.callProcesses(ctx, func(ctx context.Context, index int, process *switchProcess) (err error) {
		process.mutex.Lock()
		defer process.mutex.Unlock()
		parts[index], err = process.client.GetStats(ctx)
		return err
	})
	var total switchhost.Stats
	for index := range parts {
		total.Add(parts[index])
	}
	return total, err
}

// collectEventLogs copies the event logs of other machines to directory. It returns the directories of all event logs,
// and the largest error of the machines' clocks.
func (f *switchFleet) collectEventLogs(ctx context.Context, directory string) ([]string, time.Duration, error) {
	directories, clockErrors := make([]string, len(f.processes)), make([]time.Duration, len(f.processes))
	err := f.callProcesses(ctx, func(ctx context.Context, index int, process *switchProcess) (err error) {
		if directories[index] = process.node.DataDirectory(); directories[index] != "" {
			return nil
		}
		if clockErrors[index], err = process.client.MeasureClockError(ctx); err != nil {
			return err
		}
		directories[index] = filepath.Join(directory, process.node.Name)
		return process.client.FetchLedger(ctx, directories[index])
	})
	if err != nil {
		return nil, 0, fmt.Errorf("fetch the ledger: %w", err)
	}
	return directories, slices.Max(clockErrors), nil
}
