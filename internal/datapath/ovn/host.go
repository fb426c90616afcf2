package ovn

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
)

// ErrUnsupportedHost is returned for a host on which an agent's records would be wrong.
var ErrUnsupportedHost = errors.New("this host is not supported")

// ErrOffload is an ErrUnsupportedHost whose packets bypass the kernel's hooks.
var ErrOffload = fmt.Errorf("%w", ErrUnsupportedHost)

// Host is one chassis.
type Host struct {
	// RunDirectory holds the sockets of Open vSwitch.
	RunDirectory string
	// Southbound has no addresses: they are those of ovn-controller.
	Southbound Remote
}

// localState is the content of the host's own database.
type localState struct {
	chassisName, bridgeName string
	// bridgeMappings is external_ids:ovn-bridge-mappings.
	bridgeMappings string
	southbound     Remote
	// interfaces are sorted by name.
	interfaces []switchInterface
	ports      []bridgePort
	bridges    []bridge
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
	ports, portError := selectRows[bridgePort](c, switchDatabase)
	if err := errors.Join(settingsError, bridgeError, interfaceError, portError); err != nil {
		return nil, err
	}
	slices.SortFunc(interfaces, func(a, b switchInterface) int { return cmp.Compare(a.Name, b.Name) })
	if len(settings) == 0 || settings[0].ExternalIDs["ovn-remote"] == "" {
		return nil, errors.New("the database of Open vSwitch has no external_ids:ovn-remote, so ovn-controller is not configured")
	}
	externalIDs := settings[0].ExternalIDs
	state := &localState{chassisName: externalIDs["system-id"], bridgeName: cmp.Or(externalIDs["ovn-bridge"], "br-int"), southbound: h.Southbound, interfaces: interfaces, ports: ports}
	state.bridges, state.bridgeMappings = bridges, externalIDs["ovn-bridge-mappings"]
	state.southbound.Addresses = shuffleAddresses(externalIDs["ovn-remote"], state.chassisName)
	if err := settings[0].checkOffload(); err != nil {
		return nil, err
	}
	for _, listed := range bridges {
		if listed.Name == state.bridgeName && cmp.Or(listed.DatapathType, "system") != "system" {
			return nil, fmt.Errorf("%w: bridge %s has datapath_type=%s, whose packets bypass the kernel's hooks", ErrOffload, listed.Name, listed.DatapathType)
		}
	}
	return state, nil
}

func (s *switchSettings) checkOffload() error {
	// Open vSwitch ignores the letter case of a boolean.
	if strings.EqualFold(s.OtherConfig["hw-offload"], "true") {
		return fmt.Errorf("%w: Open vSwitch has other_config:hw-offload=true, and offloaded packets bypass the kernel's hooks", ErrOffload)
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
