package ovn

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"time"
)

const (
	// After a failure the southbound database is not asked for a time that doubles from minRetryDelay to maxRetryDelay.
	minRetryDelay, maxRetryDelay = time.Second, 30 * time.Second
	// flowBasedPeersLifetime is how long the peers are reused with flow-based tunnels, which do not change with the peers.
	flowBasedPeersLifetime = time.Minute
)

// Port is a logical port that is bound to an interface of the host.
type Port struct {
	InterfaceName string
	// Name is "<vm>/<nic>", and Network the tunnel key of the port's logical switch.
	Name    string
	Network uint32
	// LogicalName and TunnelKey are those of the port's binding. They are unset for a port that OVN does not know.
	LogicalName string
	TunnelKey   uint32
}

// Topology is a host's ports, and the chassis of each tunnel address.
type Topology struct {
	Ports []Port
	Peers map[netip.Addr]string
	// ProviderInterfaces connect the host's provider bridges to the outside. They are sorted.
	ProviderInterfaces []string
}

// Reader reads the Topology of a host. Only ReadPortNames may be called concurrently with its other methods.
type Reader struct {
	Host
	// SwitchID must be the name of the chassis.
	SwitchID string
	bindings bindingFinder

	// isValid is set if topology was derived from portVersions and tunnels.
	isValid  bool
	topology Topology
	// portVersions has the encoded interfaces of each logical port, and tunnels the chassis of each tunnel's address.
	portVersions map[string]string
	tunnels      map[netip.Addr]string
	peersTime    time.Time

	failureMutex sync.Mutex // Guards failure, retryDelay and retryTime.
	failure      error
	retryDelay   time.Duration
	retryTime    time.Time
}

// Invalidate makes the next reading ask the southbound database.
func (r *Reader) Invalidate() { r.isValid = false }

// ReadTopology asks the southbound database only after a port of the host has changed or a tunnel has gone. So the agents of
// a fleet add no steady load to it, and none when a chassis joins, which adds a tunnel on every host.
func (r *Reader) ReadTopology(ctx context.Context) (Topology, error) {
	state, err := r.readLocalState(ctx)
	if err != nil {
		return Topology{}, err
	}
	if state.chassisName != r.SwitchID {
		return Topology{}, fmt.Errorf("%w: --switch-id is %q, expected the name of the chassis, %q", ErrUnsupportedHost, r.SwitchID, state.chassisName)
	}
	portVersions, tunnels := state.listPortVersions(), state.listTunnels()
	peers, arePeersKnown := r.addNewTunnels(tunnels)
	hasExpiredPeers := slices.ContainsFunc(state.interfaces, switchInterface.isFlowBasedTunnel) && time.Since(r.peersTime) > flowBasedPeersLifetime
	needsPeers := !r.isValid || !arePeersKnown || hasExpiredPeers
	needsPorts := !r.isValid || !maps.Equal(portVersions, r.portVersions)
	topology := Topology{Ports: r.topology.Ports, Peers: peers, ProviderInterfaces: slices.Sorted(maps.Keys(state.mapProviderInterfaces()))}
	if needsPeers || needsPorts {
		err = r.querySouthbound(ctx, state, func(c *connection) (err error) {
			if needsPeers {
				topology.Peers, err = selectPeers(c, state.chassisName)
			}
			if needsPorts && err == nil {
				topology.Ports, err = r.selectPorts(c, state, portVersions)
			}
			return err
		})
	}
	if err != nil {
		return Topology{}, err
	}
	if needsPeers {
		r.peersTime = time.Now()
	}
	r.isValid, r.topology, r.portVersions, r.tunnels = true, topology, portVersions, tunnels
	return topology, nil
}

// ReadPortNames returns the present Port.Name for each of logicalNames that has a binding.
func (r *Reader) ReadPortNames(ctx context.Context, logicalNames []string) (map[string]string, error) {
	state, err := r.readLocalState(ctx)
	if err != nil {
		return nil, err
	}
	names := map[string]string{}
	return names, r.querySouthbound(ctx, state, func(c *connection) error {
		bindings, err := r.bindings.readBindings(c, state.chassisName, logicalNames)
		for logicalName, binding := range bindings {
			names[logicalName] = binding.formatPortName()
		}
		return err
	})
}

// querySouthbound calls query with a new connection. After a failure it returns that failure until the retry time.
func (r *Reader) querySouthbound(ctx context.Context, state *localState, query func(*connection) error) error {
	if err := r.getRecentFailure(); err != nil {
		return err
	}
	c, err := state.dialSouthbound(ctx)
	if err == nil {
		defer c.close()
		err = query(c)
	}
	r.failureMutex.Lock()
	defer r.failureMutex.Unlock()
	r.failure = err
	if err == nil {
		r.retryDelay = 0
		return nil
	}
	// The jitter keeps the hosts that one outage has hit from returning together.
	r.retryDelay = min(max(2*r.retryDelay, minRetryDelay), maxRetryDelay)
	r.retryTime = time.Now().Add(r.retryDelay - rand.N(r.retryDelay/2))
	return err
}

func (r *Reader) getRecentFailure() error {
	r.failureMutex.Lock()
	defer r.failureMutex.Unlock()
	if time.Now().Before(r.retryTime) {
		return r.failure
	}
	return nil
}

// listPortVersions returns a value for each logical port that changes with its interfaces. ovn-controller changes their
// external_ids when it has bound the port.
func (s *localState) listPortVersions() map[string]string {
	versions := map[string]string{}
	for _, listed := range s.interfaces {
		if logicalName := listed.ExternalIDs["iface-id"]; logicalName != "" {
			versions[logicalName] += string(encode(listed))
		}
	}
	return versions
}

// listTunnels returns the chassis of each tunnel's remote address, or "" if the tunnel's port does not name it.
func (s *localState) listTunnels() map[netip.Addr]string {
	// ovn-controller gives a tunnel's port the name of its interface, and the ID "CHASSIS@ADDRESS".
	chassisNames := map[string]string{}
	for _, port := range s.ports {
		id := port.ExternalIDs["ovn-chassis-id"]
		chassisNames[port.Name] = id[:max(0, strings.LastIndex(id, "@"))]
	}
	tunnels := map[netip.Addr]string{}
	for _, listed := range s.interfaces {
		if address := listed.getRemoteAddress(); address.IsValid() {
			tunnels[address] = max(tunnels[address], chassisNames[listed.Name])
		}
	}
	return tunnels
}

// addNewTunnels returns the last peers and those of the new ones among tunnels. areKnown is false after any other change.
func (r *Reader) addNewTunnels(tunnels map[netip.Addr]string) (peers map[netip.Addr]string, areKnown bool) {
	for address, lastName := range r.tunnels {
		if chassisName, found := tunnels[address]; !found || chassisName != lastName {
			return nil, false
		}
	}
	peers = map[netip.Addr]string{}
	maps.Copy(peers, r.topology.Peers)
	for address, chassisName := range tunnels {
		if _, isOld := r.tunnels[address]; isOld {
			continue
		}
		if chassisName == "" {
			return nil, false
		}
		peers[address] = chassisName
	}
	return peers, true
}

func selectPeers(c *connection, ownChassisName string) (map[netip.Addr]string, error) {
	encapsulations, err := selectRows[encapsulation](c, southboundDatabase)
	peers := map[netip.Addr]string{}
	for _, listed := range encapsulations {
		if address, err := netip.ParseAddr(listed.Address); err == nil && listed.ChassisName != ownChassisName {
			peers[address] = listed.ChassisName
		}
	}
	return peers, err
}

func (r *Reader) selectPorts(c *connection, state *localState, portVersions map[string]string) (ports []Port, err error) {
	r.bindings.deleteIDs(func(logicalName string, id uuid) bool {
		version, isLocal := portVersions[logicalName]
		mayHaveNewBinding := id == "" && (!r.isValid || version != r.portVersions[logicalName])
		return !isLocal || mayHaveNewBinding
	})
	bindings, err := r.bindings.readBindings(c, state.chassisName, slices.Sorted(maps.Keys(portVersions)))
	if err != nil {
		return nil, err
	}
	for _, listed := range state.interfaces {
		binding := bindings[listed.ExternalIDs["iface-id"]]
		if len(binding.Datapath) == 0 {
			continue
		}
		datapaths, err := selectByID[datapathBinding](c, southboundDatabase, binding.Datapath[0])
		if err != nil {
			return nil, err
		}
		for _, datapath := range datapaths {
			ports = append(ports, Port{
				InterfaceName: listed.Name, Name: binding.formatPortName(), Network: datapath.TunnelKey, LogicalName: binding.LogicalPort, TunnelKey: binding.TunnelKey,
			})
		}
	}
	return ports, nil
}
