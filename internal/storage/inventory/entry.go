// Package inventory validates switches, networks and NICs, and reads inventory files.
package inventory

import (
	"cmp"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// Limits of an inventory.
const (
	MaxNameBytes          = 255
	MaxAddressesPerNIC    = 64
	MaxSwitchesPerNetwork = 1024
	MaxEntryCount         = 20_000_000
)

// listSeparators separate the items of a list in one cell, so a switch ID cannot contain them.
const listSeparators = " ,;|"

// SharedNetworkSeparator is in the ID of a network that is one tenant's part of an address space that several share.
const SharedNetworkSeparator = "@"

// FormatPortName returns the name by which the switch of nic knows it.
func FormatPortName(nic *pb.NIC) string { return nic.GetVm() + "/" + nic.GetName() }

// ValidateName returns an error that names field unless value is 1 to MaxNameBytes bytes of printable UTF-8.
func ValidateName(field, value string) error {
	switch {
	case value == "":
		return fmt.Errorf("%s is empty", field)
	case len(value) > MaxNameBytes:
		return fmt.Errorf("%s is %.40q... (%d bytes), expected at most %d bytes", field, value, len(value), MaxNameBytes)
	case strings.ContainsRune(value, utf8.RuneError):
		return fmt.Errorf("%s is %q, expected UTF-8 text", field, value)
	case strings.ContainsFunc(value, func(character rune) bool { return !unicode.IsPrint(character) }):
		return fmt.Errorf("%s is %q, expected printable characters only", field, value)
	case value[0] == ' ' || value[len(value)-1] == ' ':
		return fmt.Errorf("%s is %q, expected no space at its start or end", field, value)
	}
	return nil
}

func validateSwitchID(field, value string) error {
	if err := ValidateName(field, value); err != nil {
		return err
	}
	if strings.ContainsAny(value, listSeparators) {
		return fmt.Errorf("%s is %q, expected none of the characters %q", field, value, listSeparators)
	}
	return nil
}

// ValidateSwitch checks the fields of entry.
func ValidateSwitch(entry *pb.Switch) error {
	if err := validateSwitchID("id", entry.GetId()); err != nil {
		return err
	}
	if err := ValidateName("agent_address", entry.GetAgentAddress()); err != nil {
		return err
	}
	host, portText, splitErr := net.SplitHostPort(entry.GetAgentAddress())
	port, parseErr := strconv.ParseUint(portText, 10, 16)
	if splitErr != nil || parseErr != nil || host == "" || port == 0 || strings.ContainsAny(host, " /") {
		return fmt.Errorf("agent_address is %q, expected host:port with a port from 1 to 65535", entry.GetAgentAddress())
	}
	return cmp.Or(validateOptionalName("failover_group", entry.GetFailoverGroup()),
		validateOptionalName("zone", entry.GetZone()), validateOptionalName("rack", entry.GetRack()), validateOptionalName("source", entry.GetSource()))
}

func validateOptionalName(field, value string) error {
	if value == "" {
		return nil
	}
	return ValidateName(field, value)
}

// ValidateNetwork checks the fields of entry.
func ValidateNetwork(entry *pb.Network) error {
	if err := ValidateName("id", entry.GetId()); err != nil {
		return err
	}
	if err := ValidateName("tenant", entry.GetTenant()); err != nil {
		return err
	}
	if err := validateSwitchIDs("router_ids", entry.GetRouterIds()); err != nil {
		return err
	}
	return cmp.Or(validateSwitchIDs("gateway_ids", entry.GetGatewayIds()), validateOptionalName("source", entry.GetSource()))
}

func validateSwitchIDs(field string, switchIDs []string) error {
	if len(switchIDs) > MaxSwitchesPerNetwork {
		return fmt.Errorf("%s has %d items, expected at most %d", field, len(switchIDs), MaxSwitchesPerNetwork)
	}
	for _, switchID := range switchIDs {
		if err := validateSwitchID(field, switchID); err != nil {
			return err
		}
	}
	return nil
}

// NormalizeNIC checks the fields of entry, and rewrites its addresses in canonical form without duplicates.
func NormalizeNIC(entry *pb.NIC) error {
	if err := ValidateName("vm", entry.GetVm()); err != nil {
		return err
	}
	if err := ValidateName("name", entry.GetName()); err != nil {
		return err
	}
	if strings.Contains(entry.GetName(), "/") {
		return fmt.Errorf(`name is %q, expected no "/"`, entry.GetName())
	}
	if err := validateSwitchID("switch_id", entry.GetSwitchId()); err != nil {
		return err
	}
	if err := ValidateName("network_id", entry.GetNetworkId()); err != nil {
		return err
	}
	if err := cmp.Or(validateSwitchIDs("gateway_ids", entry.GetGatewayIds()), validateOptionalName("source", entry.GetSource())); err != nil {
		return err
	}
	if len(entry.GetAddresses()) == 0 {
		return fmt.Errorf("addresses is empty, expected 1 to %d IP addresses", MaxAddressesPerNIC)
	}
	var err error
	if entry.Addresses, err = normalizeAddresses("addresses", entry.GetAddresses()); err != nil {
		return err
	}
	entry.PublicAddresses, err = normalizeAddresses("public_addresses", entry.GetPublicAddresses())
	return err
}

// normalizeAddresses reuses the array of texts.
func normalizeAddresses(field string, texts []string) ([]string, error) {
	if len(texts) > MaxAddressesPerNIC {
		return nil, fmt.Errorf("%s has %d items, expected at most %d", field, len(texts), MaxAddressesPerNIC)
	}
	normalized := texts[:0]
	for _, text := range texts {
		address, err := netip.ParseAddr(text)
		if err != nil || address.Zone() != "" {
			return nil, fmt.Errorf("%s has %.60q, expected an IP address", field, text)
		}
		if !address.Is4() { // The text of an IPv4 address that parses is canonical.
			text = address.Unmap().String()
		}
		if !slices.Contains(normalized, text) {
			normalized = append(normalized, text)
		}
	}
	return normalized, nil
}
