package cluster

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"strings"

	"github.com/curiocloud/hoptrace/internal/lab/scenario"
)

// Prepare writes to directory what the machines need to run a cluster: credentials, the layout, and a script for
// each machine that starts its nodes. It returns the names of the scripts.
func Prepare(ctx context.Context, directory string, machines *scenario.Machines, source *scenario.Scenario, switchProcessCount int) ([]string, error) {
	settings := &source.Cluster
	if settings.UsesBucket {
		return nil, errors.New("cluster.uses_bucket is set, but the lab starts no server on another machine; put --archive-url in controller_arguments")
	}
	hostsByRole := map[Role][]string{Controller: machines.Controllers, Collector: machines.Collectors, SwitchProcess: machines.Switches}
	addresses, hostNames := map[string]netip.Addr{}, map[netip.Addr]string{}
	for _, host := range machines.ListHosts() {
		resolved, err := net.DefaultResolver.LookupNetIP(ctx, "ip4", host)
		if err != nil {
			return nil, fmt.Errorf("machine %s: %w", host, err)
		}
		addresses[host] = resolved[0].Unmap()
		hostNames[addresses[host]] = host
	}
	endPorts := map[netip.Addr]int{}
	counts := NodeCounts{settings.ControllerCount, settings.CollectorCount, max(switchProcessCount, len(machines.Switches))}
	layout := newLayout(counts, func(role Role, index int) (netip.Addr, uint16) {
		address := addresses[hostsByRole[role][index%len(hostsByRole[role])]]
		firstPort := findFreePorts(max(endPorts[address], machines.FirstPort), nodePortCount, machines.ExcludedPorts)
		endPorts[address] = firstPort + nodePortCount
		return address, uint16(firstPort)
	})
	layout.ExcludedPorts = machines.ExcludedPorts
	for address, endPort := range endPorts {
		if endPort > maxRemotePort {
			return nil, fmt.Errorf("machine %s needs the ports from first_port %d to %d, but the last is %d",
				hostNames[address], machines.FirstPort, endPort, maxRemotePort)
		}
	}
	encoded, err := json.MarshalIndent(layout, "", "  ")
	if err != nil {
		return nil, err
	}
	if err := writeCredentials(directory, layout, source.Clients.Callers); err != nil {
		return nil, err
	}
	var scriptNames []string
	for _, host := range machines.ListHosts() {
		if name := "start-" + host + ".sh"; endPorts[addresses[host]] > 0 && hostNames[addresses[host]] == host {
			scriptNames = append(scriptNames, name)
			if err := os.WriteFile(filepath.Join(directory, name), buildScript(layout, settings, addresses[host]), 0o700); err != nil {
				return nil, err
			}
		}
	}
	return scriptNames, os.WriteFile(filepath.Join(directory, layoutFile), encoded, 0o600)
}

const scriptHeader = `#!/bin/sh
# Starts this machine's nodes in the background: all of them, or those named as arguments.
# Each writes NAME.log and NAME.pid to LOG_DIRECTORY, and its data under DATA_DIRECTORY.
set -eu
directory=$(cd "$(dirname "$0")" && pwd)
lab=${HOPTRACE_LAB:-hoptrace-lab}
data=${DATA_DIRECTORY:-$directory/data}
logs=${LOG_DIRECTORY:-$directory/logs}
selected=" $* "
mkdir -p "$data" "$logs"
start_node() {
	name=$1
	shift
	case $selected in "  " | *" $name "*)
		nohup "$lab" "$@" >>"$logs/$name.log" 2>&1 &
		echo $! >"$logs/$name.pid"
		;;
	esac
}
`

// buildScript returns the script that starts the nodes on host.
func buildScript(layout *Layout, settings *scenario.Cluster, host netip.Addr) []byte {
	// The control characters stand for the script's variables until the arguments have been quoted.
	lines := commandLines{layout: layout, settings: settings, directory: "\x01", dataDirectory: "\x02"}
	quote := strings.NewReplacer("'", `'\''`, "\x01", `'"$directory"'`, "\x02", `'"$data"'`)
	script := []byte(scriptHeader)
	for _, node := range layout.Nodes {
		if node.Host != host {
			continue
		}
		arguments := append([]string{ProductCommand}, lines.buildArguments(node)...)
		if node.Role == SwitchProcess {
			arguments = append(arguments[1:], "--exit-with-parent=false")
		}
		script = append(script, "start_node "+node.Name...)
		for _, argument := range arguments {
			script = append(script, " '"+quote.Replace(argument)+"'"...)
		}
		script = append(script, '\n')
	}
	return script
}

// Attach returns the cluster that an operator started from directory, which Prepare wrote.
func Attach(directory string) (*Cluster, error) {
	path := filepath.Join(directory, layoutFile)
	encoded, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("%s is not a directory that `hoptrace-lab prepare` wrote: %w", directory, err)
	}
	var layout Layout
	if err := json.Unmarshal(encoded, &layout); err != nil {
		return nil, fmt.Errorf("parse %s: %w", path, err)
	}
	if layout.Version != layoutVersion || len(layout.ListNodes(SwitchProcess)) == 0 {
		return nil, fmt.Errorf("%s has version %d and %d switch processes, expected version %d and at least one",
			path, layout.Version, len(layout.ListNodes(SwitchProcess)), layoutVersion)
	}
	return load(directory, &layout)
}
