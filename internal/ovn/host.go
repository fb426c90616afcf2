package ovn

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"path/filepath"
)

// ErrUnsupportedHost is returned for a host on which an agent's records would be wrong.
var ErrUnsupportedHost = errors.New("this host is not supported")

// Host is one chassis.
type Host struct {
	// RunDirectory holds the sockets of Open vSwitch.
	RunDirectory string
	// Southbound has no addresses: they are those of ovn-controller.
	Southbound Remote
}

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
}

// localState is the content of the host's own database.
type localState struct {
	chassisName, bridgeName string
	southbound              Remote
	interfaces              []switchInterface
}

func (h *Host) readLocalState(ctx context.Context) (*localState, error) {
	c, err := h.dialSwitchDatabase(ctx)
	if err != nil {
		return nil, err
	}
	defer c.close()
	settings, settingsError := selectRows[switchSettings](c, switchDatabase)
	bridges, bridgeError := selectRows[bridge](c, switchDatabase)
	interfaces, interfaceError := selectRows[switchInterface](c, switchDatabase)
	if err := errors.Join(settingsError, bridgeError, interfaceError); err != nil {
		return nil, err
	}
	if len(settings) == 0 || settings[0].ExternalIDs["ovn-remote"] == "" {
		return nil, errors.New("the database of Open vSwitch has no external_ids:ovn-remote, so ovn-controller is not configured")
	}
	externalIDs := settings[0].ExternalIDs
	state := &localState{chassisName: externalIDs["system-id"], bridgeName: cmp.Or(externalIDs["ovn-bridge"], "br-int"), southbound: h.Southbound, interfaces: interfaces}
	state.southbound.Addresses = externalIDs["ovn-remote"]
	if err := settings[0].checkOffload(); err != nil {
		return nil, err
	}
	for _, listed := range bridges {
		if listed.Name == state.bridgeName && cmp.Or(listed.DatapathType, "system") != "system" {
			return nil, fmt.Errorf("%w: bridge %s has datapath_type=%s, whose packets bypass the kernel's hooks", ErrUnsupportedHost, listed.Name, listed.DatapathType)
		}
	}
	return state, nil
}

func (s *switchSettings) checkOffload() error {
	if s.OtherConfig["hw-offload"] == "true" {
		return fmt.Errorf("%w: Open vSwitch has other_config:hw-offload=true, and offloaded packets bypass the kernel's hooks", ErrUnsupportedHost)
	}
	return nil
}

// CheckOffload returns ErrUnsupportedHost if the host's Open vSwitch, with or without OVN, offloads its flows.
func (h *Host) CheckOffload(ctx context.Context) error {
	c, err := h.dialSwitchDatabase(ctx)
	if err != nil {
		return err
	}
	defer c.close()
	settings, err := selectRows[switchSettings](c, switchDatabase)
	if err != nil || len(settings) == 0 {
		return err
	}
	return settings[0].checkOffload()
}

func (h *Host) dialSwitchDatabase(ctx context.Context) (*connection, error) {
	c, err := (&Remote{Addresses: "unix:" + filepath.Join(h.RunDirectory, "db.sock")}).dial(ctx)
	if err != nil {
		return nil, fmt.Errorf("connect to the database of Open vSwitch: %w", err)
	}
	return c, nil
}

func (s *localState) dialSouthbound(ctx context.Context) (*connection, error) {
	c, err := s.southbound.dialDatabase(ctx, southboundDatabase)
	if err != nil {
		return nil, fmt.Errorf("connect to the southbound database at %s: %w", s.southbound.Addresses, err)
	}
	return c, nil
}

// ReadPortNames returns the present Port.Name for each of logicalNames that has a binding.
func (h *Host) ReadPortNames(ctx context.Context, logicalNames []string) (map[string]string, error) {
	state, err := h.readLocalState(ctx)
	if err != nil {
		return nil, err
	}
	c, err := state.dialSouthbound(ctx)
	if err != nil {
		return nil, err
	}
	defer c.close()
	names := map[string]string{}
	for _, logicalName := range logicalNames {
		bindings, err := selectRows[portBinding](c, southboundDatabase, whereEqual("logical_port", encode(logicalName)))
		if err != nil {
			return nil, err
		}
		for _, binding := range bindings {
			names[logicalName] = binding.formatPortName()
		}
	}
	return names, nil
}

// Reader reads the Topology of a host. It is not safe for concurrent use.
type Reader struct {
	Host
	// SwitchID must be the name of the chassis.
	SwitchID string
	// version identifies the local interfaces from which topology was derived.
	version  string
	topology *Topology
}

// Invalidate makes the next reading ask the southbound database.
func (r *Reader) Invalidate() { r.version = "" }

// ReadTopology asks the southbound database only after a port or a tunnel of the host has changed, so that the agents of
// a fleet add no steady load to it.
func (r *Reader) ReadTopology(ctx context.Context) (*Topology, error) {
	state, err := r.readLocalState(ctx)
	if err != nil {
		return nil, err
	}
	if state.chassisName != r.SwitchID {
		return nil, fmt.Errorf("%w: --switch-id is %q, expected the name of the chassis, %q", ErrUnsupportedHost, r.SwitchID, state.chassisName)
	}
	byName := map[string]switchInterface{}
	for _, listed := range state.interfaces {
		byName[listed.Name] = listed
	}
	if version := string(encode(byName)); version != r.version {
		topology, err := state.readTopology(ctx)
		if err != nil {
			return nil, err
		}
		r.version, r.topology = version, topology
	}
	return r.topology, nil
}

func (s *localState) readTopology(ctx context.Context) (*Topology, error) {
	c, err := s.dialSouthbound(ctx)
	if err != nil {
		return nil, err
	}
	defer c.close()
	encapsulations, err := selectRows[encapsulation](c, southboundDatabase)
	if err != nil {
		return nil, err
	}
	topology := &Topology{Peers: map[netip.Addr]string{}}
	for _, listed := range encapsulations {
		if address, err := netip.ParseAddr(listed.Address); err == nil && listed.ChassisName != s.chassisName {
			topology.Peers[address] = listed.ChassisName
		}
	}
	// ovn-controller changes the external_ids of an interface when it has bound it, which causes another reading.
	for _, listed := range s.interfaces {
		logicalPort := listed.ExternalIDs["iface-id"]
		if logicalPort == "" {
			continue
		}
		bindings, err := selectRows[portBinding](c, southboundDatabase, whereEqual("logical_port", encode(logicalPort)))
		if err != nil {
			return nil, err
		}
		if len(bindings) == 0 || len(bindings[0].Datapath) == 0 {
			continue
		}
		datapaths, err := selectRows[datapathBinding](c, southboundDatabase, whereEqual("_uuid", bindings[0].Datapath[0].encode()))
		if err != nil {
			return nil, err
		}
		for _, datapath := range datapaths {
			topology.Ports = append(topology.Ports, Port{
				InterfaceName: listed.Name, Name: bindings[0].formatPortName(), Network: datapath.TunnelKey, LogicalName: logicalPort, TunnelKey: bindings[0].TunnelKey,
			})
		}
	}
	return topology, nil
}
