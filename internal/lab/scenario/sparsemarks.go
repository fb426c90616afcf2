package scenario

// SparsePacketCap is the cap of each trace after UseSparseMarks.
const SparsePacketCap = 4

// UseSparseMarks gives each trace of s so few marks that they cost its switches nothing, over as long a time as its sample would
// take. The flows stay the same, so the run shows what they lose without the load of tracing.
func (s *Scenario) UseSparseMarks() {
	for index := range s.Flows {
		group := &s.Flows[index]
		if trace := &group.Trace; trace.PacketCap > SparsePacketCap {
			sampleSeconds := min(float64(trace.PacketCap)/trace.MarksPerSecond, trace.Window.Seconds())
			trace.PacketCap, trace.MarksPerSecond = SparsePacketCap, min(trace.MarksPerSecond, (SparsePacketCap-1)/sampleSeconds)
		}
		group.Expect = nil
	}
}
