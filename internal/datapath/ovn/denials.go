package ovn

import (
	"cmp"
	"context"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/curiocloud/hoptrace/agent"
)

const (
	// groupsLifetime is how long the groups of a port are reused. Reading them scans a table.
	groupsLifetime = 5 * time.Second
	// maxNamedGroupCount keeps the list of groups within the length of a record's text.
	maxNamedGroupCount = 4
)

var (
	// catchAllTermPattern matches a term of a match that selects a port, a group of ports or an IP version, and no traffic.
	catchAllTermPattern = regexp.MustCompile(`^(1|ip|ip4|ip6|ip4\|\|ip6|(in|out)port==(@[\w.]+|"[^"]*"))$`)
	// defaultDenyPattern matches the names that Neutron, OVN-Kubernetes and Kube-OVN give to their default denies and their groups.
	defaultDenyPattern = regexp.MustCompile(`(?i)neutron_pg_drop|default_?deny|kubeovn_deny_all`)
	// Neutron names the group of a security group after its ID.
	securityGroupPattern = regexp.MustCompile(`^pg_([0-9a-f]{8}(_[0-9a-f]{4}){3}_[0-9a-f]{12})$`)
	inputPortPattern     = regexp.MustCompile(`^Flow: .*\breg14=(\w+)|^ *(?:set_field|load):(\w+)->(?:reg14|NXM_NX_REG14\[\])\s`)
)

// ownerNameKeys are the external_ids of an ACL or a port group that give its name in the system that manages OVN.
var ownerNameKeys = []struct{ key, format string }{
	{"neutron:security_group_rule_id", "Neutron security group rule %s"},
	{"neutron:firewall_rule_id", "Neutron firewall rule %s"},
	{"neutron:security_group_id", "security group %s"},
	{"k8s.ovn.org/name", "Kubernetes object %s"},
}

func findOwnerName(externalIDs stringMap) string {
	for _, owner := range ownerNameKeys {
		if value := externalIDs[owner.key]; value != "" {
			return fmt.Sprintf(owner.format, value)
		}
	}
	return ""
}

// isCatchAll reports whether match holds for all IP packets of some ports.
func isCatchAll(match string) bool {
	terms := strings.Split(strings.NewReplacer(" ", "", "(", "", ")", "").Replace(match), "&&")
	return !slices.ContainsFunc(terms, func(term string) bool { return !catchAllTermPattern.MatchString(term) })
}

// getID returns the digits of its UUID that OVN's programs print, or "" for the zero acl.
func (a acl) getID() string { return fmt.Sprintf("%.*s", aclIDLength, a.UUID) }

func (a acl) formatName() string {
	name := "OVN ACL " + a.getID()
	if own := a.Name.getFirst(); own != "" {
		name += ` named "` + own + `"`
	}
	if owner := findOwnerName(a.ExternalIDs); owner != "" {
		name += " of " + owner
	}
	return name
}

// hasDefaultDenyLabel reports whether the system that created a has named it a default deny.
func (a acl) hasDefaultDenyLabel() bool {
	return defaultDenyPattern.MatchString(a.Name.getFirst() + " " + a.ExternalIDs["type"])
}

// denial is what an Explanation keeps of an ACL stage that has refused a packet.
type denial struct {
	// aclContent has only a direction if no ACL has matched.
	aclContent
	// isLabelled is set if the ACL is known to be a default deny, whichever rules it overrides.
	isLabelled bool
}

// groupsKey is the groups of a logical port that may allow packets in direction.
type groupsKey struct{ logicalPort, direction string }

type portGroups struct {
	names []string
	// allowPriorities are those of the groups' ACLs that allow packets. Only the northbound database has them.
	allowPriorities []int
}

// groupFinder reads the groups of ports, and keeps each result for groupsLifetime.
type groupFinder struct {
	groups     map[groupsKey]portGroups
	expiryTime time.Time
}

// findLastPort returns the logical port whose ACLs of direction apply at the end of trace.
func findLastPort(trace, direction string) (key PortKey) {
	var inputPort uint32
	for line := range strings.Lines(trace) {
		key = updatePortKey(key, line)
		if groups := inputPortPattern.FindStringSubmatch(line); groups != nil {
			inputPort = parseTunnelKey(groups[1] + groups[2])
		}
	}
	if direction == "from-lport" {
		key.Port = inputPort
	}
	return key
}

// nameACL sets the ID and the name of the drop of explanation, which the ACL with key has decided.
func (e *Explainer) nameACL(ctx context.Context, state *localState, explanation *Explanation, key aclKey) {
	var found acl
	found, explanation.RuleIDError = e.acls.findACL(ctx, state, e.getNorthbound(), key)
	if explanation.Drop.RuleID = found.getID(); found.UUID != "" {
		explanation.Drop.RuleName = found.formatName()
		explanation.denial.isLabelled = explanation.denial.isLabelled || found.hasDefaultDenyLabel()
	}
}

func (e *Explainer) getNorthbound() *Remote {
	northbound := e.Southbound
	northbound.Addresses = e.NorthboundAddresses
	return &northbound
}

// markDefaultDeny sets IsDefaultDeny and AllowGroups in the drop of explanation if that is a default deny at port. A rule
// for all packets is none if it overrides an allow rule of the port's groups, because a further allow rule would not help.
func (e *Explainer) markDefaultDeny(ctx context.Context, state *localState, explanation *Explanation, port PortKey) {
	refused := explanation.denial
	hasMatchedNoACL := refused.match == ""
	if refused.direction == "" || (!hasMatchedNoACL && !refused.isLabelled && !isCatchAll(refused.match)) {
		return
	}
	var groups portGroups
	if e.FindLogicalPort != nil {
		var err error
		groups, err = e.findGroups(ctx, state, groupsKey{e.FindLogicalPort(port), refused.direction})
		explanation.RuleIDError = cmp.Or(explanation.RuleIDError, err)
	}
	overridesAllowRule := slices.ContainsFunc(groups.allowPriorities, func(priority int) bool { return priority < refused.priority })
	if hasMatchedNoACL || refused.isLabelled || !overridesAllowRule {
		setDefaultDeny(explanation.Drop, groups.names)
	}
}

func setDefaultDeny(drop *agent.Drop, groupNames []string) {
	drop.IsDefaultDeny, drop.AllowGroups = true, strings.Join(groupNames[:min(len(groupNames), maxNamedGroupCount)], ", ")
	if omittedCount := len(groupNames) - maxNamedGroupCount; omittedCount > 0 {
		drop.AllowGroups += ", " + strconv.Itoa(omittedCount) + " more"
	}
}

// findGroups uses the northbound database, unless that is not configured or has just failed.
func (e *Explainer) findGroups(ctx context.Context, state *localState, key groupsKey) (groups portGroups, err error) {
	f := &e.groups
	if time.Now().After(f.expiryTime) {
		f.groups, f.expiryTime = map[groupsKey]portGroups{}, time.Now().Add(groupsLifetime)
	}
	if cached, found := f.groups[key]; found || key.logicalPort == "" {
		return cached, nil
	}
	ctx, cancel := context.WithTimeout(ctx, northboundTimeout)
	defer cancel()
	if e.NorthboundAddresses == "" || time.Now().Before(e.acls.retryTime) {
		groups.names, err = readSouthboundGroups(ctx, state, key.logicalPort)
	} else {
		groups, err = askAnyServer(ctx, e.getNorthbound(), func(c *connection) (portGroups, error) { return readNorthboundGroups(c, key) })
		if err != nil {
			e.acls.failure, e.acls.retryTime = err, time.Now().Add(northboundRetryDelay)
		}
	}
	slices.Sort(groups.names)
	if f.groups[key] = groups; err != nil {
		return groups, fmt.Errorf("read the groups of port %s: %w", key.logicalPort, err)
	}
	return groups, nil
}

func formatGroupName(name string) string {
	if groups := securityGroupPattern.FindStringSubmatch(name); groups != nil {
		return "security group " + strings.ReplaceAll(groups[1], "_", "-")
	}
	return "port group " + name
}

func readSouthboundGroups(ctx context.Context, state *localState, logicalPort string) (names []string, err error) {
	c, err := state.dialSouthbound(ctx)
	if err != nil {
		return nil, err
	}
	defer c.close()
	groups, err := selectRows[boundPortGroup](c, southboundDatabase, whereIncludes("ports", encode(logicalPort)))
	for _, group := range groups {
		// northd puts the tunnel key of the logical switch before the name.
		if _, name, _ := strings.Cut(group.Name, "_"); !defaultDenyPattern.MatchString(name) {
			names = append(names, formatGroupName(name))
		}
	}
	return names, err
}

// readNorthboundGroups leaves out the groups that exist for a default deny: those that are named so, and those with no other ACL.
func readNorthboundGroups(c *connection, key groupsKey) (found portGroups, err error) {
	ports, err := selectRows[rowID[switchPort]](c, northboundDatabase, whereEqual("name", encode(key.logicalPort)))
	if len(ports) == 0 {
		return portGroups{}, err
	}
	groups, err := selectRows[namedPortGroup](c, northboundDatabase, whereIncludes("ports", ports[0].UUID.encode()))
	for _, group := range groups {
		onlyDenies, isLabelled := len(group.ACLs) > 0, defaultDenyPattern.MatchString(group.Name)
		for _, aclID := range group.ACLs {
			rules, err := selectByID[acl](c, northboundDatabase, aclID)
			if err != nil {
				return portGroups{}, err
			}
			for _, rule := range rules {
				allows := strings.HasPrefix(rule.Action, "allow")
				onlyDenies, isLabelled = onlyDenies && !allows && isCatchAll(rule.Match), isLabelled || rule.hasDefaultDenyLabel()
				if allows && rule.Direction == key.direction {
					found.allowPriorities = append(found.allowPriorities, rule.Priority)
				}
			}
		}
		if !onlyDenies && !isLabelled {
			found.names = append(found.names, group.formatName())
		}
	}
	return found, err
}

func (g namedPortGroup) formatName() string {
	owner := findOwnerName(g.ExternalIDs)
	if owner == "" || securityGroupPattern.MatchString(g.Name) {
		return formatGroupName(g.Name)
	}
	return owner + " (port group " + g.Name + ")"
}

// The rows that name the groups of a port.
type (
	boundPortGroup struct {
		Name string `json:"name"`
	}
	namedPortGroup struct {
		Name        string    `json:"name"`
		ACLs        set[uuid] `json:"acls"`
		ExternalIDs stringMap `json:"external_ids"`
	}
)

func (boundPortGroup) getTable() string { return "Port_Group" }
func (namedPortGroup) getTable() string { return "Port_Group" }
