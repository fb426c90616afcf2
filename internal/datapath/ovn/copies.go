package ovn

import (
	"encoding/binary"
	"regexp"
	"strconv"
	"strings"
)

// minMulticastKey is the lowest tunnel key of a multicast group; see ovn-architecture(7).
const minMulticastKey = 1 << 15

// PortKey has the tunnel keys of a logical switch, and of one of its ports or multicast groups.
type PortKey struct{ Network, Port uint32 }

// IsMulticast reports whether OVN floods a packet for k.
func (k PortKey) IsMulticast() bool { return k.Port >= minMulticastKey }

// ParseOutputPort returns the logical output port of a Geneve packet of network, or the zero PortKey if firstOption is not OVN's.
func ParseOutputPort(network uint32, firstOption [8]byte) PortKey {
	if binary.BigEndian.Uint32(firstOption[:])>>8 != portsOptionHeader {
		return PortKey{}
	}
	return PortKey{network, uint32(binary.BigEndian.Uint16(firstOption[6:]))}
}

// OVN keeps the logical switch in the field metadata, and the logical output port in reg15.
var (
	networkPattern    = regexp.MustCompile(`^Flow: .*\bmetadata=(\w+)|^ *(?:set_field|load):(\w+)->(?:metadata|OXM_OF_METADATA\[\])\s`)
	outputPortPattern = regexp.MustCompile(`^Flow: .*\breg15=(\w+)|^ *(?:set_field|load):(\w+)->(?:reg15|NXM_NX_REG15\[\])\s`)
	tunnelKeysPattern = regexp.MustCompile(`-> (OXM_OF_METADATA|NXM_NX_REG15)\[0\.\.\d+\] is now (\w+)`)
	outputPattern     = regexp.MustCompile(`(?m)^ *output:\d+$`)
)

func parseTunnelKey(text string) uint32 {
	key, _ := strconv.ParseUint(text, 0, 32) // No port has the key of an invalid text.
	return uint32(key)
}

// updatePortKey returns the logical output port that a packet has at line of a trace, if it had key before.
func updatePortKey(key PortKey, line string) PortKey {
	if strings.HasPrefix(line, "Flow: ") {
		key = PortKey{}
	}
	if groups := networkPattern.FindStringSubmatch(line); groups != nil {
		key.Network = parseTunnelKey(groups[1] + groups[2])
	}
	if groups := outputPortPattern.FindStringSubmatch(line); groups != nil {
		key.Port = parseTunnelKey(groups[1] + groups[2])
	}
	if groups := tunnelKeysPattern.FindStringSubmatch(line); groups != nil && groups[1] == "OXM_OF_METADATA" {
		key.Network = parseTunnelKey(groups[2])
	} else if groups != nil {
		key.Port = parseTunnelKey(groups[2])
	}
	return key
}

// splitTrace returns the lines of trace by the logical output port that the packet had at each.
func splitTrace(trace string) map[PortKey]string {
	sections := map[PortKey]string{}
	var key PortKey
	for line := range strings.Lines(trace) {
		key = updatePortKey(key, line)
		sections[key] += line
	}
	return sections
}

// addPorts sets the OutputPorts of e from trace, and its PortDrops if hasCopies. explainDrop gets the flows that one copy matched.
func (e *Explanation) addPorts(trace string, hasCopies bool, explainDrop func([]matchedFlow) (Explanation, error)) error {
	sections := splitTrace(trace)
	for key := range sections {
		hasCopies = hasCopies || key.IsMulticast()
	}
	if hasCopies {
		e.PortDrops = map[PortKey]Explanation{}
	}
	for key, section := range sections {
		// The copy for a port that is also bound to another chassis leaves for that before the egress pipeline.
		if index := strings.LastIndex(section, "-> output to kernel tunnel"); index >= 0 {
			section = section[index:]
		}
		switch matched, _ := parseTrace(section); {
		case key.Port == 0 || key.IsMulticast():
		case outputPattern.MatchString(section):
			e.OutputPorts = append(e.OutputPorts, key)
		case hasCopies && len(matched) > 0:
			explanation, err := explainDrop(matched)
			if err != nil {
				return err
			}
			if explanation.Drop != nil {
				e.PortDrops[key] = explanation
			}
		}
	}
	return nil
}
