package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/curiocloud/hoptrace/internal/lab/scenario"
)

// leaderTimeout bounds the wait for an election when a fault selects the leader.
const leaderTimeout = 10 * time.Second

// Selection is the nodes that a fault applies to.
type Selection struct {
	Nodes []*Node
	// Leader is the store's leader at the time of the selection, or nil if there was none.
	Leader *Node
}

// SelectNodes resolves the controller and collector selectors of fault. Selectors other than all and a name prefer
// running nodes without a fault.
func (c *Cluster) SelectNodes(ctx context.Context, fault *scenario.Fault, random *rand.Rand) (Selection, error) {
	if fault.Kind == scenario.AddCollector {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if fault.Count > len(c.spareCollectors) {
			return Selection{}, fmt.Errorf("count is %d, but only %d more collectors have addresses", fault.Count, len(c.spareCollectors))
		}
		added := c.spareCollectors[:fault.Count]
		c.spareCollectors = c.spareCollectors[fault.Count:]
		return Selection{Nodes: added}, nil
	}
	var selection Selection
	if fault.Controller != "" {
		isLeaderRequired := fault.Controller == scenario.Leader
		if selection.Leader = c.findLeader(ctx, isLeaderRequired); selection.Leader == nil && isLeaderRequired {
			return Selection{}, fmt.Errorf("controller is leader, but the store has had none for %s", leaderTimeout)
		}
		selection.add(c.ListActiveNodes(Controller), fault.Controller, fault.Count, random)
	}
	if fault.Collector != "" {
		selection.add(c.ListActiveNodes(Collector), fault.Collector, fault.Count, random)
	}
	if len(selection.Nodes) == 0 {
		return Selection{}, fmt.Errorf("controller %q and collector %q select no node of the cluster as it is now", fault.Controller, fault.Collector)
	}
	return selection, nil
}

func (s *Selection) add(candidates []*Node, selector string, count int, random *rand.Rand) {
	switch selector {
	case scenario.All:
		count = len(candidates)
	case scenario.Leader:
		candidates = []*Node{s.Leader}
	case scenario.Random, scenario.Busiest, scenario.Follower:
		candidates = slices.DeleteFunc(candidates, func(node *Node) bool { return selector == scenario.Follower && node == s.Leader })
		random.Shuffle(len(candidates), func(i, j int) { candidates[i], candidates[j] = candidates[j], candidates[i] })
		ranks := map[*Node]float64{}
		for _, node := range candidates {
			switch {
			case node.getProcess() == nil:
				ranks[node] = -2
			case node.hasFault():
				ranks[node] = -1
			case selector == scenario.Busiest:
				ranks[node] = node.getLoad()
			}
		}
		slices.SortStableFunc(candidates, func(a, b *Node) int { return cmp.Compare(ranks[b], ranks[a]) })
	default:
		candidates = slices.DeleteFunc(candidates, func(node *Node) bool { return node.Name != selector })
	}
	s.Nodes = append(s.Nodes, candidates[:min(count, len(candidates))]...)
}

// findLeader returns the first controller that says that it leads the store, or nil. If waitsForElection is set, it
// polls each controller for leaderTimeout, and one slow answer may take all of that time.
func (c *Cluster) findLeader(ctx context.Context, waitsForElection bool) *Node {
	timeout := probeTimeout
	if waitsForElection {
		timeout = leaderTimeout
	}
	var requests sync.WaitGroup
	defer requests.Wait()
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	controllers := c.listNodes(Controller)
	answers := make(chan *Node, len(controllers))
	for _, node := range controllers {
		requests.Go(func() {
			for ctx.Err() == nil {
				if values, err := node.readMetrics(ctx, "etcd_server_is_leader"); err == nil && values[0] == 1 {
					answers <- node
					return
				}
				if !waitsForElection {
					break
				}
				select {
				case <-ctx.Done():
				case <-time.After(readyPollInterval):
				}
			}
			answers <- nil
		})
	}
	for range controllers {
		if leader := <-answers; leader != nil {
			return leader
		}
	}
	return nil
}

// IsRemoved reports whether a remove_collector fault has begun on the node, and has not been cleared.
func (n *Node) IsRemoved() bool { return n.isRemoved.Load() }

func (n *Node) hasFault() bool {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.faultCount > 0
}

// ApplyFault applies fault to all of nodes at once, and returns the function that ends it. A restart is a stop by
// SIGTERM, which end reverses. snapshotID names the SnapshotDisks call of an old_disk fault.
func (c *Cluster) ApplyFault(fault *scenario.Fault, nodes []*Node, snapshotID string) (end func() error, err error) {
	removeCuts := c.addCuts(fault, nodes)
	changeAll := func(change func(*Node) error) error {
		errs := make([]error, len(nodes))
		var changes sync.WaitGroup
		for index, node := range nodes {
			changes.Go(func() { errs[index] = change(node) })
		}
		changes.Wait()
		return errors.Join(errs...)
	}
	end = func() error {
		removeCuts()
		err := changeAll(func(node *Node) error { return node.endFault(fault) })
		if err == nil && fault.Kind == scenario.EmptyDisk && len(nodes) == len(c.listNodes(Controller)) {
			return c.initialize(context.Background())
		}
		return err
	}
	return end, changeAll(func(node *Node) error { return node.beginFault(fault, snapshotID) })
}

func (n *Node) beginFault(fault *scenario.Fault, snapshotID string) error {
	if fault.Kind == scenario.RemoveCollector {
		n.isRemoved.Store(true)
	}
	if running := n.getProcess(); running != nil && (fault.Kind == scenario.Restart || fault.Kind == scenario.RemoveCollector) {
		if err := running.terminate(terminateTimeout); err != nil {
			return err
		}
	}
	if err := n.update(func() { n.countFaultLocked(fault, 1) }); err != nil {
		return err
	}
	switch fault.Kind {
	case scenario.EmptyDisk:
		return os.RemoveAll(n.dataDirectory)
	case scenario.OldDisk:
		return errors.Join(os.RemoveAll(n.dataDirectory), os.Rename(n.getSnapshotDirectory(snapshotID), n.dataDirectory))
	default:
		return nil
	}
}

// endFault reverses beginFault. A node without power is a stopped process, which unlike a killed one resets no
// connection. It is killed only now, and never runs again.
func (n *Node) endFault(fault *scenario.Fault) error {
	if fault.Kind != scenario.PowerLoss {
		return n.update(func() { n.countFaultLocked(fault, -1) })
	}
	return errors.Join(n.update(func() { n.stopCount++ }), n.update(func() {
		n.stopCount--
		n.countFaultLocked(fault, -1)
	}))
}

// countFaultLocked records the start of fault if sign is 1, and its end if sign is -1.
func (n *Node) countFaultLocked(fault *scenario.Fault, sign int) {
	if fault.Kind == scenario.AddCollector {
		n.stopCount -= sign
		return
	}
	n.faultCount += sign
	if fault.Kind == scenario.RemoveCollector && sign < 0 {
		n.isRemoved.Store(false)
	}
	switch fault.Kind {
	case scenario.Kill, scenario.KillProcess, scenario.Restart, scenario.RemoveCollector, scenario.EmptyDisk, scenario.OldDisk:
		n.stopCount += sign
	case scenario.Pause, scenario.PauseProcess, scenario.PowerLoss:
		n.pauseCount += sign
	case scenario.FullDisk:
		n.fullDiskCount += sign
	case scenario.SlowDisk:
		n.syncDelay.Add(int64(sign) * int64(fault.Delay.P50))
	case scenario.StepClock:
		n.clockOffset += time.Duration(sign) * fault.Offset
	case scenario.LoseReplies:
		n.replyLossProbability += float64(sign) * *fault.Probability
	}
}

// addCuts applies the part of fault that the proxies perform, and returns the function that ends it.
func (c *Cluster) addCuts(fault *scenario.Fault, nodes []*Node) (remove func()) {
	var inside, insideCollectors, outside, controllers []string
	for _, node := range c.Nodes {
		if node.Role == Controller {
			controllers = append(controllers, node.Name)
		}
		if !slices.Contains(nodes, node) {
			if len(fault.Peers) == 0 || slices.Contains(fault.Peers, node.Name) {
				outside = append(outside, node.Name)
			}
			continue
		}
		if inside = append(inside, node.Name); node.Role == Collector {
			insideCollectors = append(insideCollectors, node.Name)
		}
	}
	var removals []func()
	if fault.Kind == scenario.LoseReplies {
		removals = append(removals, c.proxies.addCut(cut{senders: controllers, receivers: insideCollectors, discard: true}))
	}
	if fault.Kind == scenario.Partition && fault.OneWay != scenario.Incoming {
		removals = append(removals, c.proxies.addCut(cut{senders: inside, receivers: outside}))
	}
	if fault.Kind == scenario.Partition && fault.OneWay != scenario.Outgoing {
		removals = append(removals, c.proxies.addCut(cut{senders: outside, receivers: inside}))
	}
	return func() {
		for _, removeCut := range removals {
			removeCut()
		}
	}
}
