package scenario

import (
	"fmt"
	"math"
	"regexp"
	"slices"
)

// Role is what a switch does on a path.
type Role string

// The roles. Outside is the world beyond a gateway, and not a switch.
const (
	Hypervisor   Role = "hypervisor"
	Router       Role = "router"
	NAT          Role = "nat"
	LoadBalancer Role = "load_balancer"
	Gateway      Role = "gateway"
	Outside      Role = "outside"
)

// SwitchRoles lists the roles that a switch can have.
var SwitchRoles = []Role{Hypervisor, Router, NAT, LoadBalancer, Gateway}

// The encapsulations of a link.
const (
	Geneve   = "geneve"
	VXLANGPE = "vxlan_gpe"
	VXLAN    = "vxlan"
)

// Hop is one element of a path. In YAML it is a mapping, or one word: a role, or else the name of a switch.
type Hop struct {
	Role Role `yaml:"role"`
	// Parse moves Switch into Switches. Without either, the fleet supplies BranchCount switches with Role.
	Switch string `yaml:"switch"`
	// Switches are ECMP branches, or at the last hop the hosts of a load balancer's backends.
	Switches    []string `yaml:"switches"`
	BranchCount int      `yaml:"branch_count"`
	// SameAsFirst puts the last hop on the switch of the first.
	SameAsFirst bool `yaml:"same_as_first"`
	// Link is the encapsulation toward the next hop. The default is that of the previous link, or Geneve.
	Link string `yaml:"link"`
	// MTU is the size of the largest tenant packet that the link toward the next hop carries without a mark.
	MTU int `yaml:"mtu"`
	// ACL is the ordered rules of the VM's NIC: outgoing at the first hop, incoming at the last. A packet that
	// matches no rule is denied.
	ACL []ACLRule `yaml:"acl"`
}

// ACLRule allows or denies packets. An empty Protocol and a DestinationPort of 0 match every packet.
type ACLRule struct {
	ID              string `yaml:"id"`
	Action          string `yaml:"action"`
	Protocol        string `yaml:"protocol"`
	DestinationPort uint16 `yaml:"destination_port"`
}

// The values of ACLRule.Action.
const (
	Allow = "allow"
	Deny  = "deny"
)

// UnmarshalYAML accepts both forms of a hop.
func (h *Hop) UnmarshalYAML(unmarshal func(any) error) error {
	var word string
	if unmarshal(&word) != nil {
		type plainHop Hop
		return unmarshal((*plainHop)(h))
	}
	if role := Role(word); role == Outside || slices.Contains(SwitchRoles, role) {
		h.Role = role
	} else {
		h.Switch = word
	}
	return nil
}

// Path is the hops of a flow from its source to its destination.
type Path []Hop

// IsFromOutside reports whether the source is outside the cloud.
func (p Path) IsFromOutside() bool { return p[0].Role == Outside }

// IsToOutside reports whether the destination is outside the cloud.
func (p Path) IsToOutside() bool { return p[len(p)-1].Role == Outside }

// GetSwitchHops returns p without an outside end. Hop indexes refer to this slice.
func (p Path) GetSwitchHops() []Hop {
	if p.IsFromOutside() {
		p = p[1:]
	}
	if p.IsToOutside() {
		p = p[:len(p)-1]
	}
	return p
}

// HasRole reports whether a hop of p has role.
func (p Path) HasRole(role Role) bool {
	return slices.ContainsFunc(p, func(hop Hop) bool { return hop.Role == role })
}

// UsesFleet reports whether the fleet supplies any switch of p.
func (p Path) UsesFleet() bool {
	return slices.ContainsFunc(p.GetSwitchHops(), func(hop Hop) bool { return len(hop.Switches) == 0 && !hop.SameAsFirst })
}

const maxPathLength = 32

var namePattern = regexp.MustCompile(`^[a-z0-9]([a-z0-9_.-]{0,46}[a-z0-9])?$`)

func (v *validator) checkName(key, name string) {
	if !namePattern.MatchString(name) {
		v.reportf(key, "is %q, expected 1 to 48 lower-case letters, digits and inner '-', '_' or '.'", name)
	}
}

// completePath fills in the defaults of path and validates it.
func (v *validator) completePath(key string, path Path) {
	switchHopCount := len(path)
	for index, hop := range path {
		if hop.Role != Outside {
			continue
		}
		switchHopCount--
		if index != 0 && index != len(path)-1 || index != 0 && path.IsFromOutside() {
			v.reportf(fmt.Sprintf("%s[%d]", key, index), "is outside, which can only be one end of a path")
			return
		}
	}
	if minimum := 1 + len(path) - switchHopCount; switchHopCount < minimum || switchHopCount > maxPathLength {
		v.reportf(key, "has %d switches, expected %d to %d", switchHopCount, minimum, maxPathLength)
		return
	}
	link := Geneve
	for index := range path {
		hop := &path[index]
		if hop.Role != Outside {
			fillZero(&hop.Link, link)
			link = hop.Link
			v.completeHop(fmt.Sprintf("%s[%d]", key, index), path, index)
		}
	}
	v.checkRepeatedSwitches(key, path)
}

func (v *validator) completeHop(key string, path Path, index int) {
	hop := &path[index]
	isFirst, isLast := index == 0, index == len(path)-1
	isEdge := index == 1 && path.IsFromOutside() || index == len(path)-2 && path.IsToOutside()
	switch {
	case isFirst || isLast:
		fillZero(&hop.Role, Hypervisor)
		checkChoice(v, key+".role", hop.Role, Hypervisor)
	case isEdge:
		fillZero(&hop.Role, Gateway)
		checkChoice(v, key+".role", hop.Role, Gateway, NAT, LoadBalancer)
	default:
		fillZero(&hop.Role, Router)
		checkChoice(v, key+".role", hop.Role, Router, NAT, LoadBalancer, Gateway)
	}
	checkChoice(v, key+".link", hop.Link, Geneve, VXLANGPE, VXLAN)
	checkRange(v, key+".mtu", hop.MTU, 0, math.MaxUint16)
	v.checkACL(key+".acl", hop)

	if countTrue(hop.Switch != "", hop.Switches != nil, hop.BranchCount != 0, hop.SameAsFirst) > 1 {
		v.reportf(key, "has more than one of switch, switches, branch_count and same_as_first")
	}
	if hop.Switch != "" {
		hop.Switches, hop.Switch = []string{hop.Switch}, ""
	}
	for _, name := range hop.Switches {
		v.checkName(key, name)
		if slices.Contains(switchSelectors, name) {
			v.reportf(key, "names the switch %q, which is a reserved word", name)
		}
	}
	fillZero(&hop.BranchCount, max(1, len(hop.Switches)))
	checkRange(v, key+".branch_count", hop.BranchCount, 1, 16)
	if hop.SameAsFirst && (!isLast || len(path) < 3 || path.IsFromOutside()) {
		v.reportf(key+".same_as_first", "applies only to the last hop of a path from a VM through another switch to a VM")
	}
	if len(hop.Switches) == 0 && !hop.SameAsFirst && slices.Contains(SwitchRoles, hop.Role) {
		if v.scenario.Fleet == nil {
			v.reportf(key, "takes a %s from the fleet, but the scenario has no fleet; name the switch", hop.Role)
		} else if required, count := path.CountFleetSwitches(hop.Role), v.scenario.Fleet.GetSwitchCount(hop.Role); count < required {
			v.reportf(key, "is on a path that needs %d switches with role %s, but the fleet has %d", required, hop.Role, count)
		}
	}
	hasLoadBalancer := path[:index].HasRole(LoadBalancer)
	switch {
	case hop.Role == LoadBalancer && (hasLoadBalancer || path.IsToOutside()):
		v.reportf(key, "is a load_balancer, but a path has at most one, and must then end at a VM")
	case hop.BranchCount > 1 && isFirst:
		v.reportf(key, "has %d branches, but the source VM is on one switch", hop.BranchCount)
	case hop.BranchCount > 1 && isLast && !hasLoadBalancer:
		v.reportf(key, "has %d branches, which at the last hop needs a load_balancer earlier on the path", hop.BranchCount)
	case hop.BranchCount > 1 && (hop.Role == NAT || hop.Role == LoadBalancer):
		v.reportf(key, "has %d branches, but a %s keeps state and is one switch", hop.BranchCount, hop.Role)
	}
}

func (v *validator) checkACL(key string, hop *Hop) {
	if hop.ACL != nil && hop.Role != Hypervisor {
		v.reportf(key, "applies only to a hypervisor; use the fault acl_deny at a %s", hop.Role)
	}
	for index, rule := range hop.ACL {
		ruleKey := fmt.Sprintf("%s[%d]", key, index)
		v.checkName(ruleKey+".id", rule.ID)
		checkChoice(v, ruleKey+".action", rule.Action, Allow, Deny)
		if rule.Protocol != "" {
			checkChoice(v, ruleKey+".protocol", rule.Protocol, protocols...)
		}
	}
}

// CountFleetSwitches returns the number of distinct switches with role that p takes from the fleet.
func (p Path) CountFleetSwitches(role Role) int {
	count := 0
	for _, hop := range p {
		if hop.Role == role && hop.Switch == "" && len(hop.Switches) == 0 && !hop.SameAsFirst {
			count += max(1, hop.BranchCount)
		}
	}
	return count
}

// checkRepeatedSwitches rejects a path that forwarding by destination address cannot produce. A switch may be on a
// path twice only if a load balancer changes the destination between its visits.
func (v *validator) checkRepeatedSwitches(key string, path Path) {
	visited := map[string]bool{}
	for index, hop := range path {
		for _, name := range hop.Switches {
			if visited[name] {
				v.reportf(fmt.Sprintf("%s[%d]", key, index), "visits %s again, which needs a load_balancer between the visits", name)
			}
			visited[name] = true
		}
		if hop.Role == LoadBalancer {
			clear(visited)
			for _, name := range hop.Switches {
				visited[name] = true
			}
		}
		if hop.SameAsFirst && !path.HasRole(LoadBalancer) {
			v.reportf(fmt.Sprintf("%s[%d]", key, index), "returns to the first switch, which needs a load_balancer on the path")
		}
	}
}
