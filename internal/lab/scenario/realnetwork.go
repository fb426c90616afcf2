package scenario

import (
	"fmt"
	"slices"
	"time"
)

// Limits of a real network, whose underlay is one /24.
const (
	maxRealHopCount    = 16
	maxRealTenantCount = 40
	maxRealFlowCount   = 100
	// maxQueueLoss keeps the wait in a full queue under a second.
	maxQueueLoss = 0.9
)

// Program is the real program that sends a tenant's traffic.
type Program string

// The programs. Each flow has one connection.
const (
	Ping      Program = "ping"
	Curl      Program = "curl"
	Iperf3TCP Program = "iperf3-tcp"
	Iperf3UDP Program = "iperf3-udp"
)

// RealNetwork describes one path of switches in network namespaces, and the tenants whose real guests send traffic
// along it. scenarios/README.md is the reference.
type RealNetwork struct {
	// Linux makes every hop forward in the kernel, with the Linux agent. Otherwise a hop is a stand-in or Open vSwitch.
	Linux   bool         `yaml:"linux"`
	Hops    []RealHop    `yaml:"hops"`
	Tenants []RealTenant `yaml:"tenants"`
	// Faults kill or pause Open vSwitch hops, or the agents of Linux hops.
	Faults []RealSwitchFault `yaml:"faults"`
}

// RealHop is one switch of the path. The first has the client guests and the last has the servers.
type RealHop struct {
	ID          string `yaml:"id"`
	OpenVSwitch bool   `yaml:"open_vswitch"`
	Role        Role   `yaml:"role"`
	// Link is the encapsulation between this hop and the next.
	Link string `yaml:"link"`
}

// RealTenant is a network with a client guest, a server guest and FlowCount flows, each of which is traced once.
type RealTenant struct {
	Name      string  `yaml:"name"`
	Program   Program `yaml:"program"`
	FlowCount int     `yaml:"flow_count"`
	// VXLANServer puts the server behind a kernel VXLAN endpoint, which the last hop reaches as an outside peer.
	VXLANServer bool `yaml:"vxlan_server"`
	// Start is when the faults begin. The traces follow, Trace.Interval apart. The connections are open before.
	Start  time.Duration `yaml:"start"`
	Trace  Trace         `yaml:"trace"`
	Faults []RealFault   `yaml:"faults"`
	Expect *Expectation  `yaml:"expect"`
}

// RealFault discards a tenant's packets from client to server, or from server to client if Reply is set. A LinkDrop
// applies on the link on which they leave At. An ExhaustQueue shapes them there, or at the port of the last hop, to the
// rate at which Probability of them are lost.
type RealFault struct {
	Kind        Kind    `yaml:"kind"`
	At          string  `yaml:"at"`
	Reply       bool    `yaml:"reply"`
	Probability float64 `yaml:"probability"`
	// RuleCookie identifies the rule of an ACLDeny. Its hexadecimal form is the rule ID.
	RuleCookie uint32 `yaml:"rule_cookie"`
}

// RealSwitchFault sends SIGKILL or SIGSTOP to ovs-vswitchd or to the Linux agent, and starts or continues it after Duration.
type RealSwitchFault struct {
	Kind     Kind          `yaml:"kind"`
	At       string        `yaml:"at"`
	Start    time.Duration `yaml:"start"`
	Duration time.Duration `yaml:"duration"`
}

// FindHop returns the index of the hop with id, or -1.
func (n *RealNetwork) FindHop(id string) int {
	return slices.IndexFunc(n.Hops, func(hop RealHop) bool { return hop.ID == id })
}

func (v *validator) completeRealNetwork(network *RealNetwork) {
	if s := v.scenario; s.Fleet != nil || len(s.Flows)+len(s.Faults) > 0 || s.Switches.ArmingDelay != (Delay{}) || s.Switches.RecordDelay != (Delay{}) {
		v.reportf("real_network", "excludes switches, fleet, flows and faults")
	}
	if count := len(network.Hops); count < 2 || count > maxRealHopCount {
		v.reportf("real_network.hops", "has %d hops, expected 2 to %d", count, maxRealHopCount)
	}
	if count := len(network.Tenants); count < 1 || count > maxRealTenantCount {
		v.reportf("real_network.tenants", "has %d tenants, expected 1 to %d", count, maxRealTenantCount)
	}
	for index := range network.Hops {
		v.completeRealHop(fmt.Sprintf("real_network.hops[%d]", index), network, index)
	}
	for index := range network.Tenants {
		v.completeRealTenant(fmt.Sprintf("real_network.tenants[%d]", index), network, index)
	}
	var previousEnd time.Duration
	for index, fault := range network.Faults {
		key := fmt.Sprintf("real_network.faults[%d]", index)
		checkChoice(v, key+".kind", fault.Kind, Kill, Pause)
		checkRange(v, key+".start", fault.Start, previousEnd, maxDuration)
		checkRange(v, key+".duration", fault.Duration, 0, maxDuration)
		if hopIndex := network.FindHop(fault.At); hopIndex < 0 || (!network.Linux && !network.Hops[hopIndex].OpenVSwitch) {
			v.reportf(key+".at", "is %q, expected a hop with open_vswitch: true, or any hop with linux: true", fault.At)
		}
		previousEnd = fault.Start + fault.Duration
	}
}

func (v *validator) completeRealHop(key string, network *RealNetwork, index int) {
	hop, isEnd := &network.Hops[index], index == 0 || index == len(network.Hops)-1
	if v.checkName(key+".id", hop.ID); network.FindHop(hop.ID) != index {
		v.reportf(key+".id", "is %q, which an earlier hop has too", hop.ID)
	}
	roles, links := []Role{Router, NAT, LoadBalancer}, []string{"geneve", "vxlan_gpe"}
	switch {
	case network.Linux && hop.OpenVSwitch:
		v.reportf(key+".open_vswitch", "is true, but real_network.linux makes every hop a Linux host")
	case isEnd && hop.OpenVSwitch:
		v.reportf(key+".open_vswitch", "is true, but the first and the last hop mark packets, which only the stand-in can")
	case isEnd:
		roles = []Role{Hypervisor}
	case hop.OpenVSwitch:
		roles = roles[:2]
	}
	if network.Linux || hop.OpenVSwitch || (index+1 < len(network.Hops) && network.Hops[index+1].OpenVSwitch) {
		links = links[:1]
	}
	fillZero(&hop.Role, roles[0])
	fillZero(&hop.Link, links[0])
	checkChoice(v, key+".role", hop.Role, roles...)
	checkChoice(v, key+".link", hop.Link, links...)
	if !isEnd && hop.Role != Router && slices.ContainsFunc(network.Hops[:index], func(other RealHop) bool { return other.Role == hop.Role }) {
		v.reportf(key+".role", "is %q, which an earlier hop has too", hop.Role)
	}
}

func (v *validator) completeRealTenant(key string, network *RealNetwork, index int) {
	tenant := &network.Tenants[index]
	if v.checkName(key+".name", tenant.Name); slices.ContainsFunc(network.Tenants[:index], func(other RealTenant) bool { return other.Name == tenant.Name }) {
		v.reportf(key+".name", "is %q, which an earlier tenant has too", tenant.Name)
	}
	fillZero(&tenant.FlowCount, 1)
	checkChoice(v, key+".program", tenant.Program, Ping, Curl, Iperf3TCP, Iperf3UDP)
	checkRange(v, key+".flow_count", tenant.FlowCount, 1, maxRealFlowCount)
	checkRange(v, key+".start", tenant.Start, 0, maxDuration)
	v.completeTrace(key+".trace", &tenant.Trace, v.scenario.Defaults.Trace)
	if trace := &tenant.Trace; trace.Count != 1 || *trace.Probe || trace.VM != SourceVM || len(trace.Wildcards) > 0 {
		v.reportf(key+".trace", "sets count, probe, vm or wildcards, which a real network does not support")
	}
	kinds := []Kind{ACLDeny, SilentDrop, LinkDrop}
	if network.Linux {
		kinds = append(kinds, ExhaustQueue)
	}
	if network.Linux && tenant.VXLANServer {
		v.reportf(key+".vxlan_server", "is true, but the hops of real_network.linux have only Geneve tunnels")
	}
	for faultIndex := range tenant.Faults {
		faultKey, fault := fmt.Sprintf("%s.faults[%d]", key, faultIndex), &tenant.Faults[faultIndex]
		fillZero(&fault.Probability, 1)
		checkChoice(v, faultKey+".kind", fault.Kind, kinds...)
		checkRange(v, faultKey+".probability", fault.Probability, 0.01, 1)
		firstIndex, lastIndex := 1, len(network.Hops)-1 // Captures cannot show the mark of a packet that its first hop drops.
		if fault.Kind == LinkDrop {
			firstIndex, lastIndex = 0, lastIndex-1
		}
		hopIndex := network.FindHop(fault.At)
		position := hopIndex
		if fault.Reply {
			position = len(network.Hops) - 1 - hopIndex
		}
		switch {
		case hopIndex < 0 || position < firstIndex || position > lastIndex:
			v.reportf(faultKey+".at", "is %q, expected one of hops %d to %d in the direction of the packets", fault.At, firstIndex, lastIndex)
		case fault.Kind != LinkDrop && network.Hops[hopIndex].OpenVSwitch && fault.Probability != 1:
			v.reportf(faultKey+".probability", "is %v, expected 1 for an OpenFlow rule", fault.Probability)
		case fault.Kind == ExhaustQueue && (fault.Probability > maxQueueLoss || tenant.FlowCount > 1 || (tenant.Program != Ping && tenant.Program != Iperf3UDP)):
			v.reportf(faultKey+".kind", "is %s, which needs a probability of at most %v and one flow of %s or %s, whose rate is known", ExhaustQueue, maxQueueLoss, Ping, Iperf3UDP)
		case (fault.Kind == ACLDeny) != (fault.RuleCookie != 0):
			v.reportf(faultKey+".rule_cookie", "is %d, but it is required with %s and invalid otherwise", fault.RuleCookie, ACLDeny)
		case slices.ContainsFunc(tenant.Faults[:faultIndex], func(other RealFault) bool {
			return other.At == fault.At && other.Reply == fault.Reply && (other.Kind == LinkDrop) == (fault.Kind == LinkDrop)
		}):
			v.reportf(faultKey+".at", "is %q, where an earlier fault applies too", fault.At)
		}
	}
	if tenant.Expect != nil {
		v.checkExpectation(key+".expect", &FlowGroup{Expect: tenant.Expect})
	}
}
