package inventory

import (
	"errors"
	"fmt"
	"strings"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// maxIDBytes bounds the memory for the switches and networks that are defined or referred to: 3 million with short IDs.
const (
	maxIDBytes = 256 << 20
	bytesPerID = 64
)

// Checker validates the entries of a whole inventory, in any order: their fields, that none is defined twice, and
// that every switch and network that they refer to is defined. Each error starts with the position of the entry.
type Checker struct {
	positionName string
	entryCount   int
	switches     *definitions
	networks     *definitions
	// nicNames is nil after SkipDuplicateNICs.
	nicNames *nameIndex
}

// definitions tracks the IDs of one kind of entry.
type definitions struct {
	kind      string
	positions map[string]int
	// undefined holds the first reference to each ID that is not in positions.
	undefined map[string]reference
	// idBytes estimates the memory of both maps.
	idBytes int
}

type reference struct {
	field    string
	position int
}

// NewChecker returns a Checker whose errors call a position positionName, such as "line".
func NewChecker(positionName string) *Checker {
	return &Checker{
		positionName: positionName,
		switches:     &definitions{kind: kindSwitch, positions: map[string]int{}, undefined: map[string]reference{}},
		networks:     &definitions{kind: kindNetwork, positions: map[string]int{}, undefined: map[string]reference{}},
		nicNames:     newNameIndex(),
	}
}

// SkipDuplicateNICs is for a caller that finds duplicate NICs itself. The memory of c then does not grow with the NICs.
func (c *Checker) SkipDuplicateNICs() { c.nicNames = nil }

// CheckEntries checks and normalizes entries. Their positions continue the count of entries checked so far.
func (c *Checker) CheckEntries(entries *pb.InventoryEntries) error {
	for _, entry := range entries.GetSwitches() {
		if err := c.checkSwitch(entry, c.entryCount+1); err != nil {
			return err
		}
	}
	for _, entry := range entries.GetNetworks() {
		if err := c.checkNetwork(entry, c.entryCount+1); err != nil {
			return err
		}
	}
	for _, entry := range entries.GetNics() {
		if err := c.checkNIC(entry, c.entryCount+1); err != nil {
			return err
		}
	}
	return nil
}

// Finish reports the first reference to an undefined switch or network, and an inventory without entries.
func (c *Checker) Finish() error {
	if c.entryCount == 0 {
		return errors.New("the inventory has no entries")
	}
	var firstErr error
	var firstPosition int
	for _, defined := range []*definitions{c.switches, c.networks} {
		for id, use := range defined.undefined {
			if firstErr == nil || use.position < firstPosition {
				firstPosition = use.position
				firstErr = fmt.Errorf("%s %d: %s has %q, which is not a %s of this inventory",
					c.positionName, use.position, use.field, id, defined.kind)
			}
		}
	}
	return firstErr
}

func (c *Checker) checkSwitch(entry *pb.Switch, position int) error {
	err := ValidateSwitch(entry)
	if err == nil {
		err = c.define(c.switches, entry.GetId(), position)
	}
	return c.countEntry(position, kindSwitch, entry.GetId(), err)
}

func (c *Checker) checkNetwork(entry *pb.Network, position int) error {
	err := ValidateNetwork(entry)
	if err == nil {
		err = c.define(c.networks, entry.GetId(), position)
		for _, switchID := range entry.GetRouterIds() {
			c.switches.addReference(switchID, "router_ids", position)
		}
		for _, switchID := range entry.GetGatewayIds() {
			c.switches.addReference(switchID, "gateway_ids", position)
		}
	}
	return c.countEntry(position, kindNetwork, entry.GetId(), err)
}

func (c *Checker) checkNIC(entry *pb.NIC, position int) error {
	portName := FormatPortName(entry)
	err := NormalizeNIC(entry)
	if err == nil {
		err = c.defineNIC(portName, position)
		c.switches.addReference(entry.GetSwitchId(), "switch_id", position)
		c.networks.addReference(entry.GetNetworkId(), "network_id", position)
		for _, switchID := range entry.GetGatewayIds() {
			c.switches.addReference(switchID, "gateway_ids", position)
		}
	}
	return c.countEntry(position, kindNIC, portName, err)
}

func (c *Checker) defineNIC(portName string, position int) error {
	if c.nicNames == nil {
		return nil
	}
	firstPosition, isDuplicate, err := c.nicNames.addName(portName, position)
	if isDuplicate {
		return c.newDuplicateError(firstPosition)
	}
	return err
}

// countEntry counts one entry, and returns err with the entry's position and name.
func (c *Checker) countEntry(position int, kind, name string, err error) error {
	c.entryCount++
	if err == nil && c.entryCount > MaxEntryCount {
		err = fmt.Errorf("the inventory has more than %d entries", MaxEntryCount)
	}
	if err == nil && c.switches.idBytes+c.networks.idBytes > maxIDBytes {
		err = fmt.Errorf("the IDs of the switches and networks take more than %d bytes, at %d bytes each plus their length", maxIDBytes, bytesPerID)
	}
	if err != nil {
		return fmt.Errorf("%s %d: %s %.80q: %w", c.positionName, position, kind, name, err)
	}
	return nil
}

func (c *Checker) define(defined *definitions, id string, position int) error {
	if firstPosition, found := defined.positions[id]; found {
		return c.newDuplicateError(firstPosition)
	}
	defined.positions[strings.Clone(id)] = position
	if _, isCounted := defined.undefined[id]; !isCounted {
		defined.idBytes += bytesPerID + len(id)
	}
	delete(defined.undefined, id)
	return nil
}

func (c *Checker) newDuplicateError(firstPosition int) error {
	return fmt.Errorf("already defined in %s %d", c.positionName, firstPosition)
}

func (d *definitions) addReference(id, field string, position int) {
	if _, found := d.positions[id]; found {
		return
	}
	if _, found := d.undefined[id]; !found {
		d.undefined[strings.Clone(id)] = reference{field: field, position: position}
		d.idBytes += bytesPerID + len(id)
	}
}
