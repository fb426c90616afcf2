package ovn

import (
	"regexp"
	"slices"
	"strconv"
	"strings"
)

var (
	lastTrackingPattern = regexp.MustCompile(`(?m)^Datapath actions: .*\bct(\([^()]*)?(?:[(),]|$)`)
	zonePattern         = regexp.MustCompile(`\bzone=(\d+)`)
)

// endsInZone reports whether the last connection of trace, or of one of its copies, can be the one with which packet was dropped.
func endsInZone(trace string, packet *Packet) bool {
	if !packet.HasConnection {
		return true
	}
	if packet.IsUntracked && endsUntracked(trace) {
		return true
	}
	actions := lastTrackingPattern.FindAllStringSubmatch(trace, -1)
	if actions == nil {
		return true
	}
	// The passes of copies follow each other in any order.
	if packet.HasCopies && slices.ContainsFunc(zonePattern.FindAllStringSubmatch(trace, -1), func(match []string) bool { return match[1] == strconv.Itoa(int(packet.ConnectionZone)) }) {
		return true
	}
	zone := "0"
	if match := zonePattern.FindStringSubmatch(actions[len(actions)-1][1]); match != nil {
		zone = match[1]
	}
	return zone == strconv.Itoa(int(packet.ConnectionZone))
}

// endsUntracked reports whether the last pass of trace only clears the packet's connection, as between a router and a switch
// without stateful ACLs.
func endsUntracked(trace string) bool {
	actions, _, _ := strings.Cut(trace[max(0, strings.LastIndex(trace, "\nDatapath actions: ")+1):], "\n")
	return strings.Contains(actions, "ct_clear") && !strings.Contains(actions, "ct(")
}

// traceToZone calls simulate with the connection state of each pass, which is at first that of packet. If that drops it
// in another zone than its own, it had a state there that passes, and each is tried.
func traceToZone(packet *Packet, simulate func(connectionStates []string) (string, error)) (string, error) {
	countPasses := func(trace string) int { return strings.Count(trace, "resume conntrack with") }
	states := slices.Repeat([]string{packet.ConnectionState}, maxRecirculationCount)
	trace, err := simulate(states)
	for triedCount := 0; err == nil; {
		passCount := countPasses(trace)
		if _, isDropped := parseTrace(trace); (!isDropped && !isOnlyCopied(trace)) || endsInZone(trace, packet) || passCount <= triedCount || passCount > len(states) {
			break
		}
		triedCount = passCount
		for _, states[passCount-1] = range []string{"trk,new", "trk,est", "trk,est,rpl"} {
			if trace, err = simulate(states); err != nil || countPasses(trace) > passCount {
				break
			}
		}
	}
	return trace, err
}
