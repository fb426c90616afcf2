package realnet

import (
	"fmt"
	"strings"

	"github.com/curiocloud/hoptrace/internal/lab/realnet/netns"
)

// dropCounterCommand prints the nonzero error counters of the protocols, the interfaces and ARP. The last are those of the machine.
const dropCounterCommand = `nstat --ignore --noupdate | awk '/Err|Discard|Drop|NoRoute|NoPort|Fail|Filter/ { print $1 "=" $2 }'
awk 'NR > 2 && $4 + $5 + $12 + $13 > 0 { print $1 "rx_errors=" $4 ",rx_dropped=" $5 ",tx_errors=" $12 ",tx_dropped=" $13 }' /proc/net/dev
ip -statistics ntable show name arp_cache | grep --only-matching --extended-regexp '(res_failed|forced_gc_runs|table_fulls) [0-9]+' | tr ' ' =`

// listDropCounters returns a line with the kernel's drop counters for the router and for each endpoint.
func (n *Network) listDropCounters() (lines []string) {
	addLine := func(name string, namespace *netns.Namespace) {
		output, err := namespace.Run(nil, "sh", "-c", dropCounterCommand)
		if err != nil {
			output = err.Error()
		}
		lines = append(lines, fmt.Sprintf("drop counters of %s: %s", name, strings.Join(strings.Fields(output), " ")))
	}
	addLine("the underlay's router", n.router)
	for _, h := range n.hops {
		addLine(h.ID, h.Namespace)
	}
	for _, t := range n.tenants {
		if t.VXLANServer {
			addLine(t.getVXLANPeerID(), t.vxlanEndpoint.Namespace)
		}
	}
	return lines
}
