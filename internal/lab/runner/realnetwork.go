package runner

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/curiocloud/hoptrace/internal/lab/cluster"
	"github.com/curiocloud/hoptrace/internal/lab/faults"
	"github.com/curiocloud/hoptrace/internal/lab/realnet"
	"github.com/curiocloud/hoptrace/internal/lab/topology"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// captureClockTolerance covers the time between a capture's timestamp and the switch's own reading of its clock.
const captureClockTolerance = 50 * time.Millisecond

// runRealNetwork is Run for a scenario whose switches and guests are those of package realnet.
func runRealNetwork(ctx context.Context, options Options, onVerdict func(*topology.Trace, *pb.Trace)) (*Result, error) {
	if options.AttachDirectory != "" || options.Scale != 1 {
		return nil, fmt.Errorf("%s has a real_network, which supports neither --attach nor --scale", options.Name)
	}
	if err := realnet.CheckRequirements(options.Scenario.RealNetwork.Linux); err != nil {
		return nil, fmt.Errorf("%s has a real_network: %w", options.Name, err)
	}
	lab := newLab(ctx, &topology.Plan{Scenario: options.Scenario, Baseline: faults.Baseline{Seed: options.Seed}}, options)
	if err := lab.startCluster(); err != nil {
		lab.fail(err)
		return nil, err
	}
	result := &Result{History: &lab.history}
	network, err := lab.startRealNetwork()
	if err == nil {
		err = lab.runRealWorkload(network, result, onVerdict)
		defer network.Close()
	}
	return lab.finishRun(result, err)
}

func (l *Lab) startRealNetwork() (*realnet.Network, error) {
	labBinary, err := os.Executable()
	if err != nil {
		return nil, err
	}
	config := realnet.Config{
		Network: l.options.Scenario.RealNetwork, Seed: l.options.Seed, ArmAhead: l.options.ArmAhead, Clock: l.clock,
		Directory: filepath.Join(l.options.Directory, "network"), LogDirectory: filepath.Join(l.options.Directory, cluster.LogDirectory),
		Authority: l.Cluster.Authority, AuthorityDirectory: filepath.Dir(l.Cluster.CAPath()),
		LabBinary: labBinary, ProductCommand: []string{labBinary, cluster.ProductCommand},
	}
	if l.options.HoptraceBinary != "" {
		config.ProductCommand = []string{l.options.HoptraceBinary}
	}
	return realnet.Start(l.ctx, config)
}

func (l *Lab) runRealWorkload(network *realnet.Network, result *Result, onVerdict func(*topology.Trace, *pb.Trace)) error {
	entries := network.BuildInventory()
	if err := errors.Join(l.connectAPI(), l.Cluster.Form(l.ctx)); err != nil {
		return err
	}
	if err := l.importInventory(l.ctx, slices.Values([]*pb.InventoryEntries{entries})); err != nil {
		return err
	}
	l.mutex.Lock()
	l.startTime = l.clock.Now()
	l.Plan.Traces = network.ListTraces(l.startTime)
	l.mutex.Unlock()
	clients, err := newWorkload(l, onVerdict)
	if err != nil {
		return err
	}
	defer clients.close()
	clients.stopFlows = func(flows []*topology.Flow) error {
		for _, stopped := range flows {
			network.StopFlow(stopped.Name)
		}
		return nil
	}
	clients.waitForFaults = func(planned *topology.Trace) { network.WaitForFaults(l.ctx, planned.Flow.Group.Name) }
	for _, node := range l.Cluster.Nodes {
		l.sampleUsage(node)
	}
	var injection errgroup.Group
	injection.Go(func() error {
		return network.InjectFaults(l.ctx, l.startTime, func(line string) { l.logf("%s", line) })
	})
	clients.submitTraces()
	if err := injection.Wait(); err != nil {
		return err
	}
	l.logf("waiting for late records and for the release of rules")
	clients.readFinalTraces()
	if l.history.Listed, err = clients.listTraces(); err != nil {
		return err
	}
	totals, err := network.CompleteHistory(l.ctx, &l.history)
	result.GuestTotals = &totals
	l.history.Run = l.describeRun(l.getTime(), captureClockTolerance)
	l.history.Run.SwitchCount, l.history.Run.VMCount = len(entries.GetSwitches()), len(entries.GetNics())
	l.history.Run.ProcessCount += network.CountProcesses()
	return err
}
