package scenario

import (
	"fmt"
	"maps"
	"math"
	"reflect"
	"regexp"
	"slices"
	"time"

	"github.com/curiocloud/hoptrace/internal/lab/traffic"
	"github.com/curiocloud/hoptrace/internal/lab/vswitch"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// Limits of a scenario.
const (
	MaxSwitchCount    = 250_000
	MaxFlowCount      = 2_000_000
	maxTraceCount     = 20_000_000
	MaxCollectorCount = 64
	// MaxTrunkProcessCount lets one poll of a switch process report all its trunks.
	MaxTrunkProcessCount = 512
	maxVMCount           = 10_000_000
	maxDuration          = 24 * time.Hour
)

var (
	protocols = []string{"tcp", "udp", "icmp"}

	defaultTraffic = Traffic{
		Pattern: traffic.Steady, PacketsPerSecond: 50, BurstSize: 20, Sizes: []int{traffic.DefaultSize}, SourcePortCount: 1,
		TTL: 64, Replies: new(false), DontFragment: new(false),
	}
	defaultTrace = Trace{
		PacketCap: 300, MarksPerSecond: 30, Window: time.Minute, Deadline: 5 * time.Minute,
		Directions: ForwardOnly, VM: SourceVM, Probe: new(false), Count: 1, WaitForLoss: new(false),
	}
)

// completeScenario fills in the defaults and validates the result.
func (v *validator) completeScenario() {
	scenario := v.scenario
	v.completeCluster(&scenario.Cluster)
	v.checkDelay("switches.arming_delay", scenario.Switches.ArmingDelay)
	v.checkDelay("switches.record_delay", scenario.Switches.RecordDelay)
	fillZero(&scenario.Switches.MaxRuleCount, vswitch.DefaultMaxRuleCount)
	checkRange(v, "switches.max_rule_count", scenario.Switches.MaxRuleCount, 1, math.MaxInt32)
	fillZero(&scenario.Clients.ReadsPerSecond, 10)
	fillZero(&scenario.Clients.JudgedShare, 1)
	checkRange(v, "clients.judged_share", scenario.Clients.JudgedShare, 1e-6, 1)
	checkRange(v, "clients.failover_delay", scenario.Clients.FailoverDelay, 0, time.Minute)
	checkRange(v, "clients.reads_per_second", scenario.Clients.ReadsPerSecond, 0.01, 10_000)
	v.completeCallers(scenario.Clients.Callers)
	for index, target := range scenario.Targets {
		if target.Key == "" || target.Minimum == nil && target.Maximum == nil {
			v.reportf(fmt.Sprintf("targets[%d]", index), "needs a key of the report, and min or max")
		}
	}
	if scenario.Fleet != nil {
		v.completeFleet(scenario.Fleet)
	}
	v.completeTraffic("defaults.traffic", &scenario.Defaults.Traffic, defaultTraffic)
	v.completeTrace("defaults.trace", &scenario.Defaults.Trace, defaultTrace)
	if scenario.RealNetwork != nil {
		v.completeRealNetwork(scenario.RealNetwork)
		return
	}
	if len(scenario.Flows) == 0 {
		v.reportf("flows", "is empty, expected at least one flow group")
	}
	if len(v.errors) > 0 {
		return // Each group would repeat an error in what it inherits.
	}
	groupNames := map[string]bool{}
	for index := range scenario.Flows {
		key, group := fmt.Sprintf("flows[%d]", index), &scenario.Flows[index]
		if groupNames[group.Name] {
			v.reportf(key+".name", "is %q, which an earlier group has too", group.Name)
		}
		groupNames[group.Name] = true
		v.completeGroup(key, group)
	}
	if len(v.errors) > 0 {
		return // The remaining checks need valid paths.
	}
	if err := scenario.checkSize(); err != nil {
		v.reportf("flows", "is too large: %v", err)
	}
	for index := range scenario.Flows {
		v.completeGroupFaults(fmt.Sprintf("flows[%d]", index), &scenario.Flows[index])
	}
	v.completeFaults("faults", scenario.Faults, nil)
}

func (v *validator) completeCluster(cluster *Cluster) {
	fillZero(&cluster.ControllerCount, 3)
	fillZero(&cluster.CollectorCount, 2)
	fillZero(&cluster.TransitBound, time.Second)
	fillZero(&cluster.AttachmentPeriod, 15*time.Second)
	checkChoice(v, "cluster.controller_count", cluster.ControllerCount, 1, 3, 5)
	checkRange(v, "cluster.collector_count", cluster.CollectorCount, 1, MaxCollectorCount)
	checkRange(v, "cluster.switch_process_count", cluster.SwitchProcessCount, 0, 4096)
	if cluster.UsesTrunks {
		checkRange(v, "cluster.switch_process_count", cluster.SwitchProcessCount, 1, MaxTrunkProcessCount)
	}
	checkRange(v, "cluster.transit_bound", cluster.TransitBound, 10*time.Millisecond, time.Minute)
	checkRange(v, "cluster.attachment_period", cluster.AttachmentPeriod, time.Second, time.Hour)
	if cluster.Retention != 0 {
		checkRange(v, "cluster.retention", cluster.Retention, cluster.AttachmentPeriod+time.Minute, maxDuration)
	}
}

func (v *validator) completeFleet(fleet *Fleet) {
	checkRange(v, "fleet.hypervisor_count", fleet.HypervisorCount, 2, MaxSwitchCount)
	for _, role := range SwitchRoles[1:] {
		checkRange(v, "fleet."+string(role)+"_count", fleet.GetSwitchCount(role), 0, MaxSwitchCount)
	}
	fillZero(&fleet.VMCount, min(maxVMCount, 10*fleet.HypervisorCount))
	fillZero(&fleet.TenantCount, max(1, fleet.VMCount/100))
	checkRange(v, "fleet.vm_count", fleet.VMCount, 1, maxVMCount)
	checkRange(v, "fleet.tenant_count", fleet.TenantCount, 1, min(fleet.VMCount, 1_000_000))
	checkRange(v, "fleet.tenant_skew", fleet.TenantSkew, 0, 4)
	checkRange(v, "fleet.gateway_skew", fleet.GatewaySkew, 0, 4)
	checkRange(v, "fleet.unlisted_share", fleet.UnlistedShare, 0, 1)
	v.checkZones(fleet)
}

func (v *validator) completeGroup(key string, group *FlowGroup) {
	v.checkName(key+".name", group.Name)
	if group.Tenant != "" {
		v.checkName(key+".tenant", group.Tenant)
	}
	v.completeGroupLabels(key, group)
	fillZero(&group.Protocol, "tcp")
	fillZero(&group.IPVersion, 4)
	fillZero(&group.DestinationPort, 443)
	checkChoice(v, key+".protocol", group.Protocol, protocols...)
	checkChoice(v, key+".ip_version", group.IPVersion, 4, 6)
	v.completeTraffic(key+".traffic", &group.Traffic, v.scenario.Defaults.Traffic)
	v.completeTrace(key+".trace", &group.Trace, v.scenario.Defaults.Trace)
	if filter := group.Trace.Filter; group.Protocol != "tcp" && (len(group.Traffic.TCPFlags) > 0 || filter.TCPFlags+filter.ExcludedTCPFlags != "") {
		v.reportf(key+".protocol", "is %s, expected tcp for traffic or a filter with TCP flags", group.Protocol)
	}
	if group.Protocol == "icmp" {
		group.Traffic.SourcePortCount = 1
	}
	for index := range group.RateMix {
		alternativeKey, alternative := fmt.Sprintf("%s.rate_mix[%d]", key, index), &group.RateMix[index]
		v.completeWeight(alternativeKey, &alternative.Weight)
		checkRange(v, alternativeKey+".packets_per_second", alternative.PacketsPerSecond, 0.001, traffic.MaxPacketsPerSecond)
	}
	v.completeArrivals(key+".arrivals", group)

	errorCount := len(v.errors)
	switch {
	case (group.Path == nil) == (len(group.PathMix) == 0):
		v.reportf(key, "needs exactly one of path and path_mix")
	case group.Path != nil:
		v.completePath(key+".path", group.Path)
		group.Path, group.PathMix = nil, []WeightedPath{{Weight: 1, Path: group.Path}}
	default:
		for index := range group.PathMix {
			alternativeKey := fmt.Sprintf("%s.path_mix[%d]", key, index)
			v.completeWeight(alternativeKey, &group.PathMix[index].Weight)
			v.completePath(alternativeKey+".path", group.PathMix[index].Path)
		}
	}
	if len(v.errors) == errorCount && group.Trace.VM == DestinationVM && !group.Background {
		for _, alternative := range group.PathMix {
			if path := alternative.Path; !path.IsFromOutside() && (path.IsToOutside() || path.HasRole(LoadBalancer) || path.HasRole(NAT)) {
				v.reportf(key+".trace.vm", "is destination, which needs a path from outside, or from VM to VM without a nat or load_balancer")
			}
		}
	}
	if group.Expect != nil {
		v.checkExpectation(key+".expect", group)
	}
}

func (v *validator) completeWeight(key string, weight *float64) {
	fillZero(weight, 1)
	checkRange(v, key+".weight", *weight, 1e-9, 1e9)
}

// inheritFields gives each unset field of target the value that it has in defaults.
func inheritFields[T Traffic | Trace](target *T, defaults T) {
	targetValue, defaultValue := reflect.ValueOf(target).Elem(), reflect.ValueOf(defaults)
	for index := range targetValue.NumField() {
		if field := targetValue.Field(index); field.IsZero() {
			field.Set(defaultValue.Field(index))
		}
	}
}

func (v *validator) completeTraffic(key string, target *Traffic, defaults Traffic) {
	inheritFields(target, defaults)
	checkChoice(v, key+".pattern", target.Pattern, traffic.Patterns...)
	checkRange(v, key+".packets_per_second", target.PacketsPerSecond, 0.001, traffic.MaxPacketsPerSecond)
	checkRange(v, key+".burst_size", target.BurstSize, 1, 100_000)
	checkRange(v, key+".source_port_count", target.SourcePortCount, 1, 1024)
	checkRange(v, key+".ttl", target.TTL, 1, math.MaxUint8)
	checkRange(v, key+".start", target.Start, 0, maxDuration)
	checkRange(v, key+".thin_after", target.ThinAfter, 0, maxDuration)
	checkRange(v, key+".duration", target.Duration, 0, maxDuration)
	for index, flags := range target.TCPFlags {
		v.checkTCPFlags(fmt.Sprintf("%s.tcp_flags[%d]", key, index), flags)
	}
	for index, size := range target.Sizes {
		checkRange(v, fmt.Sprintf("%s.sizes[%d]", key, index), size, 1, traffic.MaxSize)
	}
}

func (v *validator) completeTrace(key string, target *Trace, defaults Trace) {
	inheritFields(target, defaults)
	checkRange(v, key+".packet_cap", target.PacketCap, 1, int(mark.MaxPacketID)+1)
	checkRange(v, key+".marks_per_second", target.MarksPerSecond, 0.01, 1e6)
	checkRange(v, key+".window", target.Window, time.Millisecond, maxDuration)
	checkRange(v, key+".deadline", target.Deadline, target.Window, maxDuration)
	checkRange(v, key+".count", target.Count, 1, 10_000)
	checkRange(v, key+".interval", target.Interval, 0, maxDuration)
	checkRange(v, key+".cancel_after", target.CancelAfter, 0, maxDuration)
	checkChoice(v, key+".directions", target.Directions, ForwardOnly, BothDirections)
	checkChoice(v, key+".vm", target.VM, SourceVM, DestinationVM)
	for index, field := range target.Wildcards {
		checkChoice(v, fmt.Sprintf("%s.wildcards[%d]", key, index), field,
			WildcardSourcePort, WildcardDestinationPort, WildcardSourceAddress, WildcardDestinationAddress, WildcardProtocol, WildcardFlow)
	}
	v.checkTCPFlags(key+".filter.tcp_flags", target.Filter.TCPFlags)
	v.checkTCPFlags(key+".filter.excluded_tcp_flags", target.Filter.ExcludedTCPFlags)
	checkRange(v, key+".filter.min_size", target.Filter.MinSize, 0, math.MaxUint16)
	if target.Filter.MaxSize != 0 {
		checkRange(v, key+".filter.max_size", target.Filter.MaxSize, max(1, target.Filter.MinSize), math.MaxUint16)
	}
	if *target.Probe && target.Directions == BothDirections {
		v.reportf(key+".probe", "is true, which needs directions: forward, because no guest answers a probe")
	}
}

// completeArrivals gives every phase a Start and a Count.
func (v *validator) completeArrivals(key string, group *FlowGroup) {
	if len(group.Arrivals) == 0 {
		group.Arrivals = []Phase{{}}
	}
	var previousEnd time.Duration
	for index := range group.Arrivals {
		phaseKey, phase := fmt.Sprintf("%s[%d]", key, index), &group.Arrivals[index]
		fillZero(&phase.Start, new(previousEnd))
		fillZero(&phase.Pattern, traffic.Poisson)
		checkChoice(v, phaseKey+".pattern", phase.Pattern, traffic.Poisson, traffic.Steady)
		checkRange(v, phaseKey+".start", *phase.Start, 0, maxDuration)
		checkRange(v, phaseKey+".duration", phase.Duration, 0, maxDuration)
		checkRange(v, phaseKey+".per_second", phase.PerSecond, 0, 1e6)
		if phase.PerSecond != 0 {
			if phase.Count != 0 || phase.Duration == 0 {
				v.reportf(phaseKey+".per_second", "needs a duration, and excludes count")
			}
			phase.Count = int(math.Round(phase.PerSecond * phase.Duration.Seconds()))
		}
		fillZero(&phase.Count, 1)
		checkRange(v, phaseKey+".count", phase.Count, 1, MaxFlowCount)
		previousEnd = *phase.Start + phase.Duration
	}
}

func (v *validator) checkExpectation(key string, group *FlowGroup) {
	expect := group.Expect
	if group.Background {
		v.reportf(key, "applies to traces, but a background group has none")
	}
	checkEnum := func(name, value string, enums ...map[int32]string) {
		var choices []string
		for _, enum := range enums {
			for _, number := range slices.Sorted(maps.Keys(enum))[1:] {
				choices = append(choices, enum[number])
			}
		}
		if value != "" {
			checkChoice(v, key+"."+name, value, choices...)
		}
	}
	checkEnum("outcome", expect.Outcome, pb.Outcome_name)
	checkEnum("forward", expect.Forward, pb.Outcome_name)
	checkEnum("reply", expect.Reply, pb.Outcome_name)
	checkEnum("direction", expect.Direction, pb.Direction_name)
	checkEnum("reason", expect.Reason, pb.DropReason_name, pb.InconclusiveReason_name)
	checkEnum("excluded_outcome", expect.ExcludedOutcome, pb.Outcome_name)
	checkEnum("excluded_reason", expect.ExcludedReason, pb.DropReason_name, pb.InconclusiveReason_name)
	checkEnum("end_cause", expect.EndCause, pb.EndCause_name)
	if expect.Coverage != "" {
		checkChoice(v, key+".coverage", expect.Coverage, slices.Sorted(maps.Keys(pb.CountCoverage_value))...)
	}
	checkRange(v, key+".min_lost_share", expect.MinLostShare, 0, 1)
	checkRange(v, key+".max_lost_share", expect.MaxLostShare, 0, 1)
	checkRange(v, key+".min_missing_share", expect.MinMissingShare, 0, 1)
	checkRange(v, key+".max_missing_share", expect.MaxMissingShare, 0, 1)
	checkRange(v, key+".max_wait", expect.MaxWait, 0, maxDuration)
	if _, err := regexp.Compile(expect.Mentions); err != nil {
		v.reportf(key+".mentions", "is %q, expected a regular expression: %v", expect.Mentions, err)
	}
	if expect.Alternative != nil {
		alternative := *group
		alternative.Expect = expect.Alternative
		v.checkExpectation(key+".alternative", &alternative)
	}
}
