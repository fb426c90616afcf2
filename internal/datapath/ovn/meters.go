package ovn

import "regexp"

var (
	copyMeterPattern   = regexp.MustCompile(`(?m)^ *controller\(.*\bmeter_id=\d`)
	packetMeterPattern = regexp.MustCompile(`(?m)^ *meter:\d`)
)

// Meters describes the meters that a packet passes. The kernel gives the drops of all meters the same reason.
type Meters struct {
	// LimitsCopy is set if a meter limits a copy for ovn-controller, as that of an ACL's log does.
	LimitsCopy bool
	// LimitsOutput is set if a meter limits the packet itself, and the flows otherwise forward it.
	LimitsOutput bool
}

func parseMeters(trace string) Meters {
	return Meters{LimitsCopy: copyMeterPattern.MatchString(trace), LimitsOutput: packetMeterPattern.MatchString(trace) && !isOnlyCopied(trace)}
}
