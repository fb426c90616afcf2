package kv

import "time"

// AlignTime returns the last multiple of interval on the wall clock, with the monotonic reading of now. Processes with
// synchronized clocks thus write at the same moments, and etcd shares its messages, disk synchronizations and wake-ups
// between them. A wrong clock only loses that gain.
func AlignTime(now time.Time, interval time.Duration) time.Time {
	return now.Add(-now.Sub(now.Truncate(interval)))
}
