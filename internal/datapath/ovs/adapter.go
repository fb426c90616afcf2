// Package ovs runs a hoptrace agent beside an unmodified Open vSwitch. docs/open-vswitch.md describes its use.
//
// Packet-in messages say what the pipeline did with a marked packet. They can be lost, and an output action can fail
// silently, so packet sockets on the underlay interfaces observe the same packets. Whatever the two sources do not
// establish together is declared as a gap.
package ovs

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/curiocloud/hoptrace/agent"
	"github.com/curiocloud/hoptrace/internal/datapath/agentprocess"
	"github.com/curiocloud/hoptrace/internal/datapath/agentprocess/pathmtu"
	"github.com/curiocloud/hoptrace/internal/datapath/ovs/openflow"
	"github.com/curiocloud/hoptrace/internal/datapath/ovs/wiretap"
	"github.com/curiocloud/hoptrace/mark"
)

const (
	// A round starts roundInterval after the previous one if there is work, and idleInterval after it otherwise.
	roundInterval = 10 * time.Millisecond
	idleInterval  = time.Second
	// reconnectDelay follows the end of a connection to the bridge, and a failed attempt.
	reconnectDelay = 200 * time.Millisecond
	// cleanupTimeout bounds the removal of the rules at exit. Rules that remain expire by themselves.
	cleanupTimeout = 2 * time.Second
)

// Config configures Run. NewCommand documents the fields as flags.
type Config struct {
	Bridge, RunDirectory string
	UnderlayInterfaces   []string
	PeersFile            string
	FirstTable           uint8
	RegisterIndex        int
	MetadataIndex        int
	RuleTimeout          time.Duration
	MinUnderlayMTU       uint16
}

// Run serves collectors until ctx ends. Each connection to the bridge has an agent of its own, so a restart of
// ovs-vswitchd ends all epochs, and collectors cannot connect while the bridge is unusable.
func Run(ctx context.Context, config Config, process *agentprocess.Process) {
	shared := &sharedState{config: config, logger: process.Logger, clock: agent.NewSystemClock(), wake: make(chan struct{}, 1)}
	shared.paths.Table = pathmtu.NewTable(pathmtu.Config{
		MinMTU: int(config.MinUnderlayMTU), Now: shared.clock.Now, Logger: process.Logger,
		StorePath: func(netip.Addr, pathmtu.Path) error {
			shared.paths.hasChanged.Store(true)
			shared.notify()
			return nil
		},
	})
	var measurements sync.WaitGroup
	defer measurements.Wait()
	measurements.Go(func() { _ = shared.paths.Run(ctx) }) // It returns only the error of ctx.
	lastMessage := ""
	for ctx.Err() == nil {
		wasConnected, err := serveBridge(ctx, shared, process)
		if ctx.Err() == nil && (wasConnected || err.Error() != lastMessage) {
			lastMessage = err.Error()
			process.Logger.Warn("bridge is unavailable; retrying", "bridge", config.Bridge, "error", err)
		}
		select {
		case <-ctx.Done():
		case <-time.After(reconnectDelay):
		}
	}
}

// sharedState is common to all connections to the bridge.
type sharedState struct {
	config Config
	logger *slog.Logger
	clock  agent.Clock
	wake   chan struct{}
	paths  pathTable
}

// adapter is the agent.Datapath of one connection to the bridge.
type adapter struct {
	*sharedState
	bridge   bridge
	pipeline pipeline
	agent    *agent.Agent
	senders  agentprocess.SenderTable
	outages  agentprocess.OutageLog

	requestMutex sync.Mutex // Guards requests.
	requests     requests

	// Only the goroutine of runRounds uses the remaining fields.
	connection                     *openflow.Conn
	markTaps, unmarkedTaps         tapSet
	peers                          agentprocess.Peers
	ports                          map[uint32]*port
	arePortsStale, areFlowsDeleted bool
	links                          agentprocess.LinkMonitor
	portSends                      sendMonitor
	audit                          auditResult
	ruleTexts                      map[uint32]string
	underlays                      underlaySet
	// recentPeers are those to which a marked packet was output since the last refresh.
	recentPeers map[netip.Addr]bool
	// forbidsSizeChecks is set if the recirculation of a size check could make the datapath drop a packet.
	forbidsSizeChecks bool
	// maxArrivalSize is that of the largest frame that can arrive with a mark. otherOptionsSize is from sumOtherOptions.
	maxArrivalSize, otherOptionsSize int
	// logRules is indexed by tag, or by agent.AnyTag for the standing rule.
	logRules map[mark.Tag]agent.Rule
	// captureRules are the count and fingerprint rules, by ID. unmarkedTaps copies their packets.
	captureRules map[uint64]agent.Rule
	drains       []drainRequest
	visits       map[visitKey]*visit
	// hasUnmarkedTraffic is set if unmarkedTaps had a packet in the last round, or since.
	hasUnmarkedTraffic bool
	losses             lossDetector
	timeConverter      timeConverter
	// roundIndex counts rounds. previousRoundTime is the start of the last finished one.
	roundIndex                     int
	previousRoundTime, refreshTime time.Duration
}

// serveBridge always returns an error.
func serveBridge(ctx context.Context, shared *sharedState, process *agentprocess.Process) (wasConnected bool, err error) {
	a := &adapter{
		sharedState: shared, bridge: bridge{shared.config.Bridge, shared.config.RunDirectory},
		logRules: map[mark.Tag]agent.Rule{}, captureRules: map[uint64]agent.Rule{}, visits: map[visitKey]*visit{}, ruleTexts: map[uint32]string{},
		recentPeers: map[netip.Addr]bool{},
	}
	if a.connection, err = openflow.Dial(ctx, a.bridge.getSocketPath(), controllerID, a.notify); err != nil {
		return false, err
	}
	defer a.connection.Close()
	defer context.AfterFunc(ctx, a.connection.Close)()
	defer func() { a.markTaps.close(); a.unmarkedTaps.close(); a.portSends.close() }()
	if err := a.prepareBridge(ctx); err != nil {
		return false, err
	}
	err = process.Serve(ctx, agent.Config{Datapath: a, Clock: a.clock, CountsPrefixes: true, DefersHooks: true, HasFingerprints: true, AcceptsProbeProtocol: true, DatapathUptime: a.bridge.measureUptime()}, func(ctx context.Context, tracer *agent.Agent) error {
		defer context.AfterFunc(ctx, a.connection.Close)()
		a.agent = tracer
		return a.runRounds(ctx)
	})
	cleanupContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), cleanupTimeout)
	defer cancel()
	// Nothing checks the measured MTUs from now on. A bridge that has exited has no flows.
	_ = a.bridge.changeFlows(cleanupContext, append(a.listFlowsForPaths(nil), a.pipeline.formatDeletionOfAllRules()))
	return a.agent != nil, err
}

// prepareBridge checks the bridge, installs the base flows and opens the packet sockets.
func (a *adapter) prepareBridge(ctx context.Context) (err error) {
	a.pipeline = pipeline{firstTable: a.config.FirstTable, argumentRegister: a.config.RegisterIndex}
	for t := range tableCount {
		tableID := a.pipeline.getTableID(t)
		all, allError := a.connection.QueryTable(tableID, 0, 0, a)
		own, ownError := a.connection.QueryTable(tableID, flowCookie, math.MaxUint64, a)
		if err := errors.Join(allError, ownError); err != nil {
			return err
		}
		if all.FlowCount > own.FlowCount {
			return fmt.Errorf("table %d has flows of another owner; --first-table must start %d unused tables", tableID, tableCount)
		}
	}
	if a.peers, err = agentprocess.ReadPeers(a.config.PeersFile); err != nil {
		return err
	}
	a.senders.SetPeers(a.peers, a.clock.Now())
	if err := a.loadPorts(ctx); err != nil {
		return err
	}
	if err := a.setPeers(ctx); err != nil {
		return err
	}
	if err := a.auditRecirculations(ctx); err != nil {
		return err
	}
	if err := a.mapMarkOption(ctx); err != nil {
		return err
	}
	if err := a.bridge.changeFlows(ctx, slices.Concat(a.pipeline.listBaseFlows(), a.listPathFlows(), []string{a.pipeline.formatDeletionOfAllRules()})); err != nil {
		return err
	}
	a.waitForMeasurements(ctx)
	if err := a.updatePathFlows(ctx); err != nil {
		return err
	}
	if err := a.markTaps.setFilter(wiretap.SelectMarks()); err != nil {
		return err
	}
	// A packet that may precede the first reading of the links cannot be confirmed.
	a.timeConverter.calibrate(a.clock)
	return a.readLinks()
}

func (a *adapter) loadPorts(ctx context.Context) (err error) {
	a.paths.hasChanged.Store(true)
	previousUnderlays := a.underlays
	defer func() {
		// A new interface may have carried packets before it had a socket.
		if a.agent != nil && !maps.Equal(a.underlays, previousUnderlays) {
			a.agent.DeclareLostFingerprints(a.refreshTime, a.clock.Now())
		}
	}()
	if a.ports, a.underlays, err = a.bridge.loadPorts(ctx, a.config.UnderlayInterfaces); err != nil {
		return err
	}
	return errors.Join(a.markTaps.setInterfaces(a.underlays), a.unmarkedTaps.setInterfaces(a.underlays), a.watchPorts())
}

// mapMarkOption chooses the field for the mark. The switch forwards marks once their option is mapped, so the mapping
// comes with a first version of arriveHook that keeps them apart; see listBaseFlows.
func (a *adapter) mapMarkOption(ctx context.Context) error {
	index, isMapped, err := a.bridge.findMarkField(ctx, a.config.MetadataIndex)
	if a.pipeline.metadataIndex = index; err != nil || isMapped {
		return err
	}
	mapping := openflow.OptionMapping{Class: mark.OptionClass, Type: mark.OptionType, Size: mark.Size, MetadataIndex: index}
	if err := a.connection.MapOption(mapping, a.pipeline.getTableID(arriveHook), flowCookie, a); err != nil {
		return fmt.Errorf("map the mark's option to tun_metadata%d: %w", index, err)
	}
	return nil
}

func (s *sharedState) notify() {
	select {
	case s.wake <- struct{}{}:
	default:
	}
}

func (a *adapter) runRounds(ctx context.Context) error {
	for {
		startTime := a.clock.Now()
		if err := a.runRound(ctx); err != nil {
			return err
		}
		time.Sleep(startTime + roundInterval - a.clock.Now())
		if len(a.visits) > 0 || a.hasUnmarkedTraffic || a.areFlowsDeleted {
			continue
		}
		if err := a.waitForWork(ctx); err != nil {
			return err
		}
	}
}

// waitForWork returns at a notification, at an unmarked packet of a rule, or after idleInterval.
func (a *adapter) waitForWork(ctx context.Context) error {
	for endTime := a.clock.Now() + idleInterval; a.clock.Now() < endTime; {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-a.wake:
			return nil
		case <-time.After(portReadInterval):
		}
		if err := errors.Join(a.readPortSends(), a.readUnmarkedTaps()); err != nil || a.hasUnmarkedTraffic {
			return err
		}
	}
	return nil
}

// runRound applies the agent's requests and reports what has happened since the last round. It blocks while the switch
// does not answer, so a paused switch confirms no rule and finishes no drain.
func (a *adapter) runRound(ctx context.Context) error {
	a.roundIndex++
	a.hasUnmarkedTraffic = false
	taken := a.takeRequests()
	startTime := a.clock.Now()
	a.drains = append(a.drains, taken.drains...)
	confirmRules := a.changeRules(ctx, taken.changes)
	if err := a.refreshState(ctx); err != nil {
		return err
	}
	// The first read gives arrivals their times. The second one sees the sends of all packets logged before the reply.
	if err := a.readTaps(); err != nil {
		return err
	}
	stats, err := a.connection.QueryTable(a.pipeline.getTableID(logTable), 0, 0, a)
	if err != nil {
		return err
	}
	a.areFlowsDeleted = a.areFlowsDeleted || stats.FlowCount < logTableFlowCount
	a.losses.compareCounts(stats.PacketCount, a.roundIndex, startTime)
	if err := a.readTaps(); err != nil {
		return err
	}
	if err := errors.Join(a.readPortSends(), a.settleVisits(ctx)); err != nil {
		return err
	}
	a.finishDrains()
	if len(taken.changes) > 0 {
		// This read separates the packets that arrived before the confirmation from those after it.
		if err := a.readTaps(); err != nil {
			return err
		}
		confirmRules()
	}
	earliestTime := a.previousRoundTime
	for _, v := range a.visits {
		earliestTime = min(earliestTime, v.arrivalTime)
	}
	a.portSends.discardBefore(earliestTime)
	a.previousRoundTime = startTime
	return nil
}

// refreshState reloads the ports after a change. Three times within the rule timeout it also reloads the peers and
// installs all flows again, which restarts the timeouts. It does so at once after a round has found them deleted.
func (a *adapter) refreshState(ctx context.Context) (err error) {
	isDue := a.areFlowsDeleted || a.clock.Now() >= a.refreshTime+a.config.RuleTimeout/3
	if isDue || a.arePortsStale {
		if err := a.loadPorts(ctx); err != nil {
			return err
		}
		a.arePortsStale = false
	}
	if !isDue {
		return a.updatePathFlows(ctx)
	}
	a.refreshTime, a.areFlowsDeleted = a.clock.Now(), false
	a.audit.isCurrent = false
	clear(a.ruleTexts)
	if peers, err := agentprocess.ReadPeers(a.config.PeersFile); err == nil {
		a.peers = peers
		a.senders.SetPeers(peers, a.clock.Now())
	} else {
		a.logger.Warn("keeping the previous peers", "error", err)
	}
	if err := a.setPeers(ctx); err != nil {
		return err
	}
	// A dump takes the switch's main thread, so it is repeated only while its result matters.
	if len(a.recentPeers) > 0 && a.mayCheckSizes(a.recentPeers) {
		if err := a.auditRecirculations(ctx); err != nil {
			return err
		}
	}
	clear(a.recentPeers)
	commands := append(a.pipeline.listBaseFlows(), a.listPathFlows()...)
	for _, rule := range a.logRules {
		commands = append(commands, a.pipeline.listRuleAdditions(rule, a.config.RuleTimeout)...)
	}
	return a.bridge.changeFlows(ctx, commands)
}

// HandlePortChange implements openflow.Handler.
func (a *adapter) HandlePortChange() { a.arePortsStale = true }

// HandleFlowDeletion implements openflow.Handler.
func (a *adapter) HandleFlowDeletion(cookie uint64) {
	if cookie == flowCookie {
		// A packet may have left without a hook until the next round restores it.
		a.areFlowsDeleted, a.losses.lastLossRound = true, a.roundIndex+1
	}
}
