// Package cluster runs the controllers, collectors and switch processes of a lab as real processes, or attaches to
// those that an operator started, and applies faults to them from outside. It needs Linux.
package cluster

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/curiocloud/hoptrace/internal/lab/scenario"
	"github.com/curiocloud/hoptrace/internal/security/pki"
	"github.com/curiocloud/hoptrace/internal/storage/archive/buckettest"
	"github.com/curiocloud/hoptrace/internal/storage/etcdserver"
)

const (
	readyTimeout      = time.Minute
	readyPollInterval = 50 * time.Millisecond
)

// Config describes a cluster on this machine.
type Config struct {
	// Directory is empty, and receives the credentials, the data and the logs.
	Directory          string
	Scenario           *scenario.Scenario
	SwitchProcessCount int
	// LabBinary is hoptrace-lab. It runs the controllers and collectors too, unless HoptraceBinary is set.
	LabBinary, HoptraceBinary string
	// AllowsAnyFault prepares for faults that the scenario does not list.
	AllowsAnyFault bool
	// OnCrash is called when a node ends by itself. isExpected is set if a fault of that node was active.
	OnCrash func(node *Node, cause error, isExpected bool)
}

// Cluster is the nodes of one run.
type Cluster struct {
	Layout    *Layout
	Authority *pki.Authority
	// Token has the admin role.
	Token string
	// Nodes has one element for each of Layout.Nodes.
	Nodes []*Node

	directory string
	// These are nil for an attached cluster, and proxies also if no fault needs them.
	reservation io.Closer
	proxies     *proxyNetwork
	stopProxies context.CancelFunc
	// bucket is nil unless the scenario uses one.
	bucket *buckettest.Server

	mutex sync.Mutex // Guards spareCollectors.
	// spareCollectors wait for an add_collector fault.
	spareCollectors []*Node
}

// load reads the credentials in directory.
func load(directory string, layout *Layout) (*Cluster, error) {
	authority, err := pki.LoadAuthority(filepath.Join(directory, authorityDirectory))
	if err != nil {
		return nil, err
	}
	token, err := readToken(directory, tokenFile)
	if err != nil {
		return nil, err
	}
	loaded := &Cluster{Layout: layout, Authority: authority, Token: token, directory: directory}
	for _, address := range layout.Nodes {
		loaded.Nodes = append(loaded.Nodes, &Node{NodeAddress: address})
	}
	return loaded, nil
}

// Start starts the processes, and does not wait until they are ready.
func Start(config Config) (*Cluster, error) {
	const spareCollectorCount = 4
	counts := NodeCounts{config.Scenario.Cluster.ControllerCount, config.Scenario.CountCollectors(), config.SwitchProcessCount}
	if config.AllowsAnyFault {
		counts.Collectors += spareCollectorCount
	}
	layout, reservation, err := reserveLocalLayout(counts)
	if err != nil {
		return nil, err
	}
	if err := errors.Join(writeCredentials(config.Directory, layout, config.Scenario.Clients.Callers), os.Mkdir(filepath.Join(config.Directory, LogDirectory), 0o700)); err != nil {
		return nil, errors.Join(err, reservation.Close())
	}
	started, err := load(config.Directory, layout)
	if err != nil {
		return nil, errors.Join(err, reservation.Close())
	}
	started.reservation = reservation
	if err := started.startNodes(config); err != nil {
		return nil, errors.Join(err, started.Close())
	}
	return started, nil
}

func (c *Cluster) startNodes(config Config) error {
	hasFault := func(kinds ...scenario.Kind) bool {
		return config.AllowsAnyFault || slices.ContainsFunc(config.Scenario.Faults, func(fault scenario.Fault) bool {
			return fault.IsControlPlaneFault() && slices.Contains(kinds, fault.Kind)
		})
	}
	lines := commandLines{
		layout: c.Layout, settings: &config.Scenario.Cluster, directory: c.directory,
		dataDirectory: filepath.Join(c.directory, dataDirectory), usesProxies: hasFault(scenario.Partition, scenario.LoseReplies),
	}
	if lines.usesProxies {
		if err := c.startProxies(); err != nil {
			return err
		}
	}
	if config.Scenario.Cluster.UsesBucket {
		var err error
		if c.bucket, err = buckettest.Start(context.Background(), c.directory); err != nil {
			return err
		}
		lines.bucket = c.bucket.Config
	}
	c.spareCollectors = c.listNodes(Collector)[config.Scenario.Cluster.CollectorCount:]
	for _, node := range c.Nodes {
		program := []string{config.LabBinary}
		if node.Role != SwitchProcess && config.HoptraceBinary != "" {
			program = []string{config.HoptraceBinary}
		} else if node.Role != SwitchProcess {
			program = append(program, ProductCommand)
		}
		node.arguments = slices.Concat(program, lines.buildArguments(node.NodeAddress))
		node.logPath = filepath.Join(c.directory, LogDirectory, node.Name+".log")
		node.dataDirectory = filepath.Join(lines.dataDirectory, node.Name)
		node.onCrash = func(crashed *Node, cause error) { config.OnCrash(crashed, cause, crashed.hasFault()) }
		if node.Role == Controller && hasFault(scenario.SlowDisk) {
			node.syncDelay = new(atomic.Int64)
		}
		if slices.Contains(c.spareCollectors, node) {
			node.stopCount = 1
		}
		if err := node.update(func() {}); err != nil {
			return err
		}
	}
	return nil
}

func (c *Cluster) startProxies() error {
	namesBySource := map[netip.Addr]string{}
	for _, node := range c.Nodes {
		namesBySource[node.Host] = node.Name
	}
	var ctx context.Context
	ctx, c.stopProxies = context.WithCancel(context.Background())
	c.proxies = newProxyNetwork(namesBySource)
	for _, node := range c.Nodes {
		for _, port := range map[Role][]uint16{Controller: {storePort, peerPort}, Collector: {servicePort}}[node.Role] {
			if err := c.proxies.listen(ctx, node.Name, node.getAddress(port+proxyPortOffset), node.getAddress(port)); err != nil {
				return err
			}
		}
	}
	return nil
}

// Close kills the processes that the lab started, and returns when they have ended.
func (c *Cluster) Close() error {
	if c.IsAttached() {
		return nil
	}
	errs := make([]error, len(c.Nodes))
	var kills sync.WaitGroup
	for index, node := range c.Nodes {
		kills.Go(func() { errs[index] = node.update(func() { node.stopCount += 1 << 20 }) })
	}
	kills.Wait()
	if c.bucket != nil {
		c.bucket.Stop()
	}
	if c.proxies != nil {
		c.stopProxies()
		c.proxies.goroutines.Wait()
	}
	return errors.Join(append(errs, c.reservation.Close())...)
}

// IsAttached reports whether an operator runs the nodes.
func (c *Cluster) IsAttached() bool { return c.reservation == nil }

func (c *Cluster) listNodes(role Role) []*Node {
	return slices.DeleteFunc(slices.Clone(c.Nodes), func(node *Node) bool { return node.Role != role })
}

// ListActiveNodes returns the nodes with one of roles, without the collectors that have not been added yet.
func (c *Cluster) ListActiveNodes(roles ...Role) []*Node {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(c.Nodes), func(node *Node) bool {
		return !slices.Contains(roles, node.Role) || slices.Contains(c.spareCollectors, node)
	})
}

// Form does what `hoptrace cluster init` does, and returns when all controllers and collectors are ready.
func (c *Cluster) Form(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	var request sync.WaitGroup
	defer request.Wait()
	defer cancel()
	// The request is repeated until ctx ends. The readiness of the nodes shows its result, and the cause of a failure.
	request.Go(func() { _ = c.initialize(ctx) })
	return WaitUntilReady(ctx, c.ListActiveNodes(Controller, Collector)...)
}

// initialize lets the controllers form a cluster if all are empty.
func (c *Cluster) initialize(ctx context.Context) error {
	first := c.listNodes(Controller)[0]
	credentials, err := pki.LoadCredentials(filepath.Join(c.directory, certificateDirectory, first.Name), pki.RoleController)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, readyTimeout)
	defer cancel()
	_, err = etcdserver.InitializeCluster(ctx, credentials, first.getAddress(peerPort))
	return err
}

// WaitUntilReady returns when each of nodes, which are controllers and collectors, reports that it is ready.
func WaitUntilReady(ctx context.Context, nodes ...*Node) error {
	timeout := time.After(readyTimeout)
	for _, node := range nodes {
		for err := node.checkReady(ctx); err != nil; err = node.checkReady(ctx) {
			select {
			case <-ctx.Done():
				return context.Cause(ctx)
			case <-timeout:
				return fmt.Errorf("%s is not ready after %s: %w", node.Name, readyTimeout, err)
			case <-time.After(readyPollInterval):
			}
		}
	}
	return nil
}

// CAPath returns the path of the certificate that API clients trust.
func (c *Cluster) CAPath() string {
	return filepath.Join(c.directory, authorityDirectory, pki.AuthorityFile)
}

// TokenPath returns the path of the file that holds Token.
func (c *Cluster) TokenPath() string { return filepath.Join(c.directory, tokenFile) }

// DataDirectory returns the directory in which a node on this machine writes, or "" for a node on another.
func (n *Node) DataDirectory() string { return n.dataDirectory }
