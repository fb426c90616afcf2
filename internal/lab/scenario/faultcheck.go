package scenario

import (
	"fmt"
	"maps"
	"math"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/curiocloud/hoptrace/internal/lab/faults"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// maxProcessFaultDuration bounds the time for which the lab's calls to a switch process wait.
const maxProcessFaultDuration = time.Minute

// ParseFault parses one fault in YAML for a running cluster of s. It belongs to the flow group groupName, if that is
// not empty.
func (s *Scenario) ParseFault(content []byte, groupName string) (*Fault, error) {
	var fault Fault
	document, err := decodeYAML("fault", content, &fault)
	if err != nil {
		return nil, err
	}
	var group *FlowGroup
	if groupName != "" {
		index := slices.IndexFunc(s.Flows, func(candidate FlowGroup) bool { return candidate.Name == groupName })
		if index < 0 {
			return nil, fmt.Errorf("flow is %q, expected the name of a flow group of the scenario", groupName)
		}
		group = &s.Flows[index]
	}
	checks := validator{scenario: s, fileName: "fault", document: document}
	checks.completeFault("", &fault, group)
	return &fault, checks.getError()
}

func (v *validator) completeGroupFaults(key string, group *FlowGroup) {
	v.completeFaults(key+".faults", group.Faults, group)
	for index := range group.FaultMix {
		alternativeKey := fmt.Sprintf("%s.fault_mix[%d]", key, index)
		v.completeWeight(alternativeKey, &group.FaultMix[index].Weight)
		v.completeFaults(alternativeKey+".faults", group.FaultMix[index].Faults, group)
	}
}

// completeFaults completes the faults of group, or of the scenario if group is nil.
func (v *validator) completeFaults(key string, list []Fault, group *FlowGroup) {
	backlogCount := 0
	for _, fault := range list {
		if fault.UntilRecordCount > 0 {
			backlogCount += max(1, fault.RepeatCount)
		}
	}
	for index := range list {
		faultKey, fault := fmt.Sprintf("%s[%d]", key, index), &list[index]
		if v.completeFault(faultKey, fault, group); fault.AfterBacklog && (backlogCount != 1 || !fault.IsControlPlaneFault()) {
			v.reportf(faultKey+".after_backlog", "needs a controller or collector as its target, and one hold_records with until_record_count; there are %d", backlogCount)
		}
	}
}

func (v *validator) completeFault(key string, fault *Fault, group *FlowGroup) {
	rule, found := kindRules[fault.Kind]
	if !found {
		checkChoice(v, key+".kind", fault.Kind, slices.Sorted(maps.Keys(kindRules))...)
		return
	}
	errorCount := len(v.errors)
	if v.checkFaultKeys(key, fault, rule, group); len(v.errors) > errorCount {
		return
	}
	fillZero(&fault.Count, 1)
	fillZero(&fault.RepeatCount, 1)
	fillZero(&fault.Probability, new(1.0))
	v.checkFaultNumbers(key, fault)
	v.completeFaultParameters(key, fault, group)
	if group != nil {
		v.checkHop(key, fault, group)
	} else {
		v.checkNodes(key, fault)
	}
}

// checkFaultKeys reports the keys that are missing from fault or do not apply to its kind.
func (v *validator) checkFaultKeys(key string, fault *Fault, rule kindRule, group *FlowGroup) {
	allowed := strings.Fields("kind start repeat_count repeat_interval " + rule.keys)
	var targetKeys []string
	switch {
	case group != nil && rule.targets&hopTarget == 0:
		v.reportf(key+".kind", "is %s, which belongs in the faults of the scenario, not of a flow group", fault.Kind)
		return
	case group == nil && rule.targets == hopTarget:
		v.reportf(key+".kind", "is %s, which belongs in the faults of a flow group", fault.Kind)
		return
	case group != nil:
		targetKeys = []string{"hop"}
		allowed = append(allowed, "hop", "branch")
	case rule.targets != 0:
		for index, name := range []string{"switch", "controller", "collector"} {
			if rule.targets&(switchTarget<<index) != 0 {
				targetKeys = append(targetKeys, name)
			}
		}
		allowed = append(append(allowed, targetKeys...), "count", "role", "zone")
	}
	hasTarget := false
	value := reflect.ValueOf(*fault)
	for index, name := range listKeys(value.Type()) {
		isSet, isRequired := !value.Field(index).IsZero(), slices.Contains(allowed, name+"!")
		hasTarget = hasTarget || isSet && slices.Contains(targetKeys, name)
		if isRequired && !isSet {
			v.reportf(key, "is of kind %s, which needs the key %s", fault.Kind, name)
		} else if isSet && !isRequired && !slices.Contains(allowed, name) {
			v.reportf(key+"."+name, "does not apply to kind %s here, which takes: %s",
				fault.Kind, strings.ReplaceAll(strings.Join(allowed[1:], ", "), "!", ""))
		}
	}
	if !hasTarget && len(targetKeys) > 0 {
		v.reportf(key, "is of kind %s, which needs the key %s", fault.Kind, strings.Join(targetKeys, " or "))
	}
}

func (v *validator) checkDelay(key string, delay Delay) {
	if err := faults.Delay(delay).Validate(); err != nil || max(delay.P50, delay.P99, delay.Maximum) > maxDuration {
		v.reportf(key, "is %+v, expected a duration, {min, max} with min <= max, or {p50, p99} with 0 < p50 <= p99, within 0s to %s",
			delay, maxDuration)
	}
}

func (v *validator) checkFaultNumbers(key string, fault *Fault) {
	v.checkDelay(key+".start", fault.Start)
	v.checkDelay(key+".duration", fault.Duration)
	v.checkDelay(key+".delay", fault.Delay)
	checkRange(v, key+".probability", *fault.Probability, 1e-9, 1)
	checkRange(v, key+".count", fault.Count, 1, MaxSwitchCount)
	checkRange(v, key+".repeat_count", fault.RepeatCount, 1, 10_000)
	if fault.RepeatCount > 1 || fault.RepeatInterval != 0 {
		checkRange(v, key+".repeat_interval", fault.RepeatInterval, time.Millisecond, maxDuration)
	}
	checkRange(v, key+".min_size", fault.MinSize, 0, math.MaxUint16)
	if fault.MaxSize != 0 {
		checkRange(v, key+".max_size", fault.MaxSize, max(1, fault.MinSize), math.MaxUint16)
	}
	if fault.MTU != 0 {
		checkRange(v, key+".mtu", fault.MTU, 68, math.MaxUint16-1)
	}
	v.checkTCPFlags(key+".tcp_flags", fault.TCPFlags)
	checkRange(v, key+".packet_interval", fault.PacketInterval, 0, 1_000_000)
	checkRange(v, key+".mark_count", fault.MarkCount, 0, 1_000_000)
	checkRange(v, key+".capacity", fault.Capacity, 0, 1_000_000)
	checkRange(v, key+".packets_per_second", fault.PacketsPerSecond, 0, 1e9)
	checkRange(v, key+".forwarding_gap", fault.ForwardingGap, 0, maxDuration)
	checkRange(v, key+".age", fault.Age, 0, maxDuration)
	checkRange(v, key+".max_buffer_bytes", fault.MaxBufferBytes, 0, math.MaxInt)
	checkRange(v, key+".max_trace_record_count", fault.MaxTraceRecordCount, 0, math.MaxInt)
	checkRange(v, key+".until_record_count", fault.UntilRecordCount, 0, 1e12)
	checkRange(v, key+".offset", fault.Offset, -365*24*time.Hour, 365*24*time.Hour)
	checkRange(v, key+".rate_error_ppm", fault.RateErrorPPM, -faults.MaxClockRateErrorPPM, faults.MaxClockRateErrorPPM)
}

func (v *validator) completeFaultParameters(key string, fault *Fault, group *FlowGroup) {
	if fault.IsNetworkFault() && fault.Kind != Migrate {
		if group == nil && fault.Direction != "" {
			v.reportf(key+".direction", "applies only to the faults of a flow group")
		}
		fillZero(&fault.Direction, Forward)
		checkChoice(v, key+".direction", fault.Direction, Forward, Reply)
	}
	if fault.UntilRecordCount != 0 && fault.Duration == (Delay{}) {
		v.reportf(key+".until_record_count", "needs a duration, which ends the hold if the count is not reached")
	}
	if fault.OneWay != "" {
		checkChoice(v, key+".one_way", fault.OneWay, Outgoing, Incoming)
	}
	if fault.To != "" {
		v.checkName(key+".to", fault.To)
	}
	switch fault.Kind {
	case LoggedDrop:
		var reasons []string
		for number := pb.DropReason_unknown; pb.DropReason_name[int32(number)] != ""; number++ {
			reasons = append(reasons, number.String())
		}
		checkChoice(v, key+".reason", fault.Reason, reasons...)
		if fault.Reason == pb.DropReason_queue_full.String() {
			fillZero(&fault.Queue, pb.Queue_transmit.String())
		}
		if fault.Reason == pb.DropReason_mtu_exceeded.String() && fault.MTU == 0 {
			v.reportf(key, "has reason mtu_exceeded, which needs the key mtu")
		}
	case ExhaustQueue:
		if (fault.Capacity == 0) != (fault.PacketsPerSecond == 0) {
			v.reportf(key, "needs both capacity and packets_per_second, or neither for a queue that is always full")
		}
	case HopDelay, LinkDelay, Retransmit, SlowDisk:
		if fault.Delay.P99 != 0 || fault.Kind == SlowDisk && fault.Delay.Maximum != 0 {
			v.reportf(key+".delay", "is a distribution that kind %s does not take; see the kind's row in scenarios/README.md", fault.Kind)
		}
		if bound := v.scenario.Cluster.TransitBound; fault.Kind == LinkDelay && max(fault.Delay.P50, fault.Delay.Maximum) >= bound {
			v.reportf(key+".delay", "is not below cluster.transit_bound %s, which verdicts assume of every link", bound)
		}
	case KillProcess, PauseProcess:
		if v.scenario.Cluster.UsesTrunks {
			v.reportf(key+".kind", "is %s, which with cluster.uses_trunks would also hit packets that the switches have logged as sent", fault.Kind)
		}
		if duration := fault.Duration; duration.P99 != 0 || max(duration.P50, duration.Maximum) > maxProcessFaultDuration {
			v.reportf(key+".duration", "is %+v, expected a constant or uniform time of at most %s", duration, maxProcessFaultDuration)
		}
	case StepClock:
		if fault.Offset%time.Second != 0 {
			v.reportf(key+".offset", "is %s, expected whole seconds", fault.Offset)
		}
	}
	if fault.Queue != "" {
		checkChoice(v, key+".queue", fault.Queue, pb.Queue_receive.String(), pb.Queue_transmit.String(), pb.Queue_vm_nic.String())
	}
	for index, peer := range fault.Peers {
		if !v.isNodeName(peer, "collector") && (!fault.IsControlPlaneFault() || !v.isNodeName(peer, "controller")) {
			v.reportf(fmt.Sprintf("%s.peers[%d]", key, index),
				"is %q, expected a name such as collector-1, or for a controller or collector also controller-1", peer)
		}
	}
}

// checkHop reports a hop selector that matches no suitable hop of some path of group.
func (v *validator) checkHop(key string, fault *Fault, group *FlowGroup) {
	if fault.Direction == Reply && !*group.Traffic.Replies {
		v.reportf(key+".direction", "is reply, but traffic.replies is not true")
	}
	for pathIndex, alternative := range group.PathMix {
		hops := alternative.Path.GetSwitchHops()
		indexes := alternative.Path.FindHops(fault)
		if len(indexes) == 0 {
			v.reportf(key+".hop", "is %q, which matches no hop of path %d (%d switches) at which kind %s can apply; "+
				"expected first, middle, last, random, all, an index from 0, a role or a switch name",
				fault.Hop, pathIndex, len(hops), fault.Kind)
		}
		for _, index := range indexes {
			if fault.Branch != nil {
				checkRange(v, key+".branch", *fault.Branch, 0, hops[index].BranchCount-1)
			}
		}
	}
}

// FindHops returns the indexes of the switch hops of p that fault.Hop matches and at which fault can apply.
func (p Path) FindHops(fault *Fault) []int {
	hops := p.GetSwitchHops()
	entryIndex, exitIndex, exitsToVM := 0, len(hops)-1, !p.IsToOutside()
	if fault.Direction == Reply {
		entryIndex, exitIndex, exitsToVM = exitIndex, entryIndex, !p.IsFromOutside()
	}
	var indexes []int
	for index, hop := range hops {
		isFirst, isLast := index == 0, index == len(hops)-1
		matches := slices.Contains([]string{All, Random, strconv.Itoa(index), string(hop.Role)}, fault.Hop) ||
			slices.Contains(hop.Switches, fault.Hop) ||
			fault.Hop == First && isFirst || fault.Hop == Last && isLast || fault.Hop == Middle && !isFirst && !isLast
		isUnsuitable := fault.NeedsNextTunnel() && index == exitIndex ||
			fault.Queue == pb.Queue_receive.String() && index == entryIndex ||
			fault.Queue == pb.Queue_vm_nic.String() && (index != exitIndex || !exitsToVM) ||
			fault.Kind == Takeover && (index == entryIndex || hop.Role != Router && hop.Role != Gateway) ||
			fault.Kind == Retransmit && index != entryIndex ||
			fault.Kind == Loop && len(hops) == 1 ||
			fault.Kind == Migrate && (hop.Role != Hypervisor || len(hops) == 1)
		if matches && !isUnsuitable {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

func (v *validator) checkNodes(key string, fault *Fault) {
	if fault.Switch != "" && fault.IsControlPlaneFault() {
		v.reportf(key, "has a switch and a controller or collector; write two faults")
	}
	if fault.IsControlPlaneFault() && fault.ForwardingGap != 0 {
		v.reportf(key+".forwarding_gap", "applies only to a switch")
	}
	if fault.IsControlPlaneFault() && fault.LosesRecords {
		v.reportf(key+".loses_records", "applies only to a switch")
	}
	if fault.Zone != "" {
		v.checkFaultZone(key+".zone", fault)
	}
	if fault.Role != "" {
		checkChoice(v, key+".role", fault.Role, SwitchRoles...)
		if !slices.Contains([]string{All, Random, Busiest}, fault.Switch) {
			v.reportf(key+".role", "needs switch: all, random or busiest")
		}
	}
	if !slices.Contains([]string{"", All, Random, Busiest, Leader, Follower}, fault.Controller) && !v.isNodeName(fault.Controller, "controller") {
		v.reportf(key+".controller", "is %q, expected leader, follower, busiest, random, all, or controller-1 to controller-%d",
			fault.Controller, v.scenario.Cluster.ControllerCount)
	}
	if !slices.Contains([]string{"", All, Random, Busiest}, fault.Collector) && !v.isNodeName(fault.Collector, "collector") {
		v.reportf(key+".collector", "is %q, expected busiest, random, all, or collector-1 to collector-%d",
			fault.Collector, v.scenario.CountCollectors())
	}
}

// isNodeName reports whether name is that of a node with role, which is "controller" or "collector".
func (v *validator) isNodeName(name, role string) bool {
	count := v.scenario.Cluster.ControllerCount
	if role == "collector" {
		count = v.scenario.CountCollectors()
	}
	number, err := strconv.Atoi(strings.TrimPrefix(name, role+"-"))
	return err == nil && number >= 1 && number <= count && name == fmt.Sprintf("%s-%d", role, number)
}

// CountCollectors returns the number of collectors, including those that faults add.
func (s *Scenario) CountCollectors() int {
	count := s.Cluster.CollectorCount
	for _, fault := range s.Faults {
		if fault.Kind == AddCollector {
			count += max(1, fault.Count) * max(1, fault.RepeatCount)
		}
	}
	return count
}
