package ovs

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/curiocloud/hoptrace/internal/datapath/ovs/wiretap"
	"github.com/curiocloud/hoptrace/mark"
)

// portNameKey is the key in an interface's external_ids whose value is its name in traces, such as "vm-1/eth0".
const portNameKey = "hoptrace-port"

var markMappingPattern = regexp.MustCompile(fmt.Sprintf(`%#x\s+%#x\s+%d\s+tun_metadata(\d+)`, mark.OptionClass, mark.OptionType, mark.Size))

var mappingPattern = regexp.MustCompile(`(\d+)\s+tun_metadata\d+`)

// bridge runs ovs-ofctl and ovs-vsctl for one bridge.
type bridge struct{ name, runDirectory string }

// port is a row of the Interface table.
type port struct {
	interfaceName, interfaceType, hardwareAddress string
	number, interfaceIndex                        int
	options, externalIDs                          map[string]string
}

func (p *port) isKernelDevice() bool {
	return slices.Contains([]string{"", "system", "internal", "tap"}, p.interfaceType)
}

func (b bridge) getSocketPath() string { return filepath.Join(b.runDirectory, b.name+".mgmt") }

func runProgram(ctx context.Context, input, program string, arguments ...string) (string, error) {
	command := exec.CommandContext(ctx, program, arguments...)
	var errorOutput bytes.Buffer
	command.Stdin, command.Stderr = strings.NewReader(input), &errorOutput
	output, err := command.Output()
	if err != nil {
		return "", fmt.Errorf("%s: %.200s: %w", program, strings.TrimSpace(errorOutput.String()), err)
	}
	return string(output), nil
}

func (b bridge) runFlowCommand(ctx context.Context, input, subcommand string, arguments ...string) (string, error) {
	return runProgram(ctx, input, "ovs-ofctl", append([]string{"--protocols=OpenFlow13", "--no-names", subcommand, "unix:" + b.getSocketPath()}, arguments...)...)
}

func (b bridge) runDatabaseCommand(ctx context.Context, arguments ...string) (string, error) {
	return runProgram(ctx, "", "ovs-vsctl", append([]string{"--timeout=10", "--db=unix:" + filepath.Join(b.runDirectory, "db.sock")}, arguments...)...)
}

// changeFlows applies commands atomically, and returns when the switch has confirmed them.
func (b bridge) changeFlows(ctx context.Context, commands []string) error {
	if len(commands) == 0 {
		return nil
	}
	_, err := b.runFlowCommand(ctx, strings.Join(commands, "\n"), "add-flows", "--bundle", "-")
	return err
}

// findMarkField returns the index of the tun_metadata field that holds the mark, or defaultIndex if none does.
func (b bridge) findMarkField(ctx context.Context, defaultIndex int) (index int, isMapped bool, err error) {
	mappings, err := b.runFlowCommand(ctx, "", "dump-tlv-map")
	if err != nil {
		return 0, false, err
	}
	if match := markMappingPattern.FindStringSubmatch(mappings); match != nil {
		index, err = strconv.Atoi(match[1])
		return index, true, err
	}
	if field := fmt.Sprint("tun_metadata", defaultIndex); slices.Contains(strings.Fields(mappings), field) {
		return 0, false, fmt.Errorf("%s is mapped to another option; --metadata-index must select an unused field", field)
	}
	return defaultIndex, false, nil
}

// sumOtherOptions returns the size of all Geneve options but the mark's that the bridge can send.
func (b bridge) sumOtherOptions(ctx context.Context) (totalSize int, err error) {
	mappings, err := b.runFlowCommand(ctx, "", "dump-tlv-map")
	for _, match := range mappingPattern.FindAllStringSubmatch(markMappingPattern.ReplaceAllString(mappings, ""), -1) {
		size, _ := strconv.Atoi(match[1]) // An option has at most 124 bytes.
		totalSize += optionHeaderSize + size
	}
	return totalSize, err
}

// describeFlow returns the table, priority and match of the flow with cookie, or "" unless exactly one flow has it.
func (b bridge) describeFlow(ctx context.Context, cookie uint32) string {
	output, err := b.runFlowCommand(ctx, "", "dump-flows", "--no-stats", fmt.Sprintf("cookie=%#x/-1", cookie))
	if err != nil || strings.Count(output, "\n") != 1 {
		return ""
	}
	text, _, _ := strings.Cut(output, " actions=")
	return strings.TrimPrefix(strings.TrimSpace(text), fmt.Sprintf("cookie=%#x, ", cookie))
}

// loadPorts returns the ports of the bridge by OpenFlow port number, and the underlay. It returns an error if marked packets
// could reach the bridge unseen by packet sockets, because the adapter's watermarks would then be unsound.
func (b bridge) loadPorts(ctx context.Context, underlayInterfaces []string) (map[uint32]*port, underlaySet, error) {
	output, err := b.runDatabaseCommand(ctx, "--format=json", "--columns=name,type,mac_in_use,ofport,options,external_ids,ifindex", "list", "Interface",
		"--", "get", "Bridge", b.name, "datapath_type", "--", "list-ifaces", b.name)
	if err != nil {
		return nil, nil, err
	}
	lines := strings.Split(strings.TrimSpace(output), "\n")
	if len(lines) < 2 || lines[1] != "netdev" {
		return nil, nil, fmt.Errorf("bridge %q does not have datapath_type=netdev, the only supported datapath", b.name)
	}
	allPorts, err := parsePorts(lines[0])
	if err != nil {
		return nil, nil, err
	}
	underlays := underlaySet{}
	for _, name := range underlayInterfaces {
		link, err := net.InterfaceByName(name)
		if p := allPorts[name]; err != nil || p == nil || !p.isKernelDevice() || p.hardwareAddress != link.HardwareAddr.String() {
			return nil, nil, fmt.Errorf("underlay interface %q is not a kernel device of this Open vSwitch in the agent's network namespace", name)
		}
		underlays[link.Index] = true
	}
	ports := map[uint32]*port{}
	for _, name := range lines[2:] {
		p := allPorts[name]
		if p == nil {
			continue
		}
		if udpPort, isSet := p.options["dst_port"]; p.interfaceType == "geneve" && isSet && udpPort != strconv.Itoa(wiretap.GenevePort) {
			return nil, nil, fmt.Errorf("interface %q has dst_port=%s, expected %d", name, udpPort, wiretap.GenevePort)
		}
		if strings.Contains(p.options["exts"], "gpe") {
			return nil, nil, fmt.Errorf("interface %q uses VXLAN-GPE, in which Open vSwitch cannot read the mark", name)
		}
		ports[uint32(p.number)] = p
		delete(allPorts, name) // The number is no key, because every failed interface has -1.
	}
	for name, p := range allPorts {
		switch {
		case slices.Contains(underlayInterfaces, name):
		case p.interfaceType == "dpdk" || strings.HasPrefix(p.interfaceType, "afxdp"):
			return nil, nil, fmt.Errorf("interface %q of another bridge has type=%s, on which Geneve packets would arrive unseen", name, p.interfaceType)
		case p.isKernelDevice() && p.interfaceType != "internal" && p.interfaceIndex > 0:
			underlays[p.interfaceIndex] = false
		}
	}
	return ports, underlays, nil
}

// parsePorts decodes the JSON table of loadPorts, by interface name.
func parsePorts(encoded string) (map[string]*port, error) {
	var decoded struct{ Data [][7]json.RawMessage }
	if err := json.Unmarshal([]byte(encoded), &decoded); err != nil {
		return nil, fmt.Errorf("decode the Interface table: %w", err)
	}
	ports := map[string]*port{}
	for _, row := range decoded.Data {
		p := &port{options: parseMap(row[4]), externalIDs: parseMap(row[5])}
		// An optional column without a value is an empty set, which does not decode and leaves the zero value.
		_, _ = json.Unmarshal(row[0], &p.interfaceName), json.Unmarshal(row[1], &p.interfaceType)
		_, _ = json.Unmarshal(row[2], &p.hardwareAddress), json.Unmarshal(row[3], &p.number)
		_ = json.Unmarshal(row[6], &p.interfaceIndex)
		ports[p.interfaceName] = p
	}
	return ports, nil
}

// parseMap decodes ["map", [[key, value], ...]] (RFC 7047, section 5.1).
func parseMap(encoded json.RawMessage) map[string]string {
	var tagged [2]json.RawMessage
	var pairs [][2]string
	if json.Unmarshal(encoded, &tagged) != nil || json.Unmarshal(tagged[1], &pairs) != nil {
		return nil
	}
	decoded := map[string]string{}
	for _, pair := range pairs {
		decoded[pair[0]] = pair[1]
	}
	return decoded
}

// measureUptime returns the age of the management socket, which ovs-vswitchd creates with the bridge, or 0 if that is unknown.
func (b bridge) measureUptime() time.Duration {
	info, err := os.Stat(b.getSocketPath())
	if err != nil {
		return 0
	}
	return max(0, time.Since(info.ModTime()))
}
