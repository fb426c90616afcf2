package scenario

import (
	"fmt"
	"math"
	"slices"

	"github.com/curiocloud/hoptrace/internal/security/auth"
)

const maxZoneCount = 16

// Caller is an API client with a token of its own.
type Caller struct {
	Name string `yaml:"name"`
	// Class is that of the token: interactive or batch.
	Class string `yaml:"class"`
}

// Overlay replaces the encapsulation and the MTU of every link of a group's paths.
type Overlay struct {
	// Each link of each flow draws one of Links.
	Links []string `yaml:"links"`
	MTU   int      `yaml:"mtu"`
}

// NameZone returns the name of the zone with index.
func NameZone(index int) string { return fmt.Sprintf("zone-%d", index+1) }

// HasPairs reports whether the switches with role form failover pairs.
func (f *Fleet) HasPairs(role Role) bool {
	return f.HasFailoverPairs && (role == Router || role == Gateway)
}

// IsZoneLoss reports whether every switch of f.Zone loses its power.
func (f *Fault) IsZoneLoss() bool {
	return f.Kind == PowerLoss && f.Zone != "" && f.Switch == All && f.Role == ""
}

func (v *validator) checkZones(fleet *Fleet) {
	checkRange(v, "fleet.zone_count", fleet.ZoneCount, 0, maxZoneCount)
	checkRange(v, "fleet.rack_size", fleet.RackSize, 0, MaxSwitchCount)
	if fleet.HasFailoverPairs && fleet.ZoneCount < 2 {
		v.reportf("fleet.has_failover_pairs", "is true, which needs a zone_count of 2 or more")
	}
}

func (v *validator) checkFaultZone(key string, fault *Fault) {
	if v.scenario.Fleet == nil || v.scenario.Fleet.ZoneCount == 0 || !slices.Contains([]string{All, Random, Busiest}, fault.Switch) {
		v.reportf(key, "needs fleet.zone_count, and switch: all, random or busiest")
		return
	}
	zones := make([]string, v.scenario.Fleet.ZoneCount)
	for index := range zones {
		zones[index] = NameZone(index)
	}
	checkChoice(v, key, fault.Zone, zones...)
}

func (v *validator) completeCallers(callers []Caller) {
	for index := range callers {
		key, caller := fmt.Sprintf("clients.callers[%d]", index), &callers[index]
		v.checkName(key+".name", caller.Name)
		if slices.ContainsFunc(callers[:index], func(earlier Caller) bool { return earlier.Name == caller.Name }) {
			v.reportf(key+".name", "is %q, which an earlier caller has too", caller.Name)
		}
		fillZero(&caller.Class, auth.ClassInteractive.String())
		checkChoice(v, key+".class", caller.Class, auth.ClassInteractive.String(), auth.ClassBatch.String())
	}
}

// completeGroupLabels completes the caller, the report groups and the overlay of group.
func (v *validator) completeGroupLabels(key string, group *FlowGroup) {
	if group.Caller != "" && !slices.ContainsFunc(v.scenario.Clients.Callers, func(caller Caller) bool { return caller.Name == group.Caller }) {
		v.reportf(key+".caller", "is %q, expected the name of one of clients.callers", group.Caller)
	}
	for index, name := range group.ReportGroups {
		v.checkName(fmt.Sprintf("%s.report_groups[%d]", key, index), name)
	}
	if group.ReportGroups = slices.Compact(slices.Sorted(slices.Values(group.ReportGroups))); len(group.ReportGroups) == 0 {
		group.ReportGroups = []string{group.Name}
	}
	for index, link := range group.Overlay.Links {
		checkChoice(v, fmt.Sprintf("%s.overlay.links[%d]", key, index), link, Geneve, VXLANGPE, VXLAN)
	}
	checkRange(v, key+".overlay.mtu", group.Overlay.MTU, 0, math.MaxUint16)
}
