package simulation

import "testing"

// The counts omit each connection's packets before its first mark. Marking pauses later, while the store is down.
func TestPauseOfAWildcardIsCoveredOnlyBetweenMarksOfItsConnections(t *testing.T) {
	const seedCount = 3
	for name, test := range map[string]struct{ flow, fault, expectedWord string }{
		"long connections":                 {"source_port_count=16", "", "outcome=no_loss"},
		"long connections, offload":        {"source_port_count=16", "tracer-fault kind=use_offload id=offload", "outcome=no_loss"},
		"connections with one mark":        {"source_port_count=2000", "", "outcome=inconclusive"},
		"long connections, loss meanwhile": {"source_port_count=16", "network-fault kind=drop switch_id=a id=loss on_link start=16s end=17s", "outcome=dropped"},
	} {
		script := "\nflow pattern=poisson packets_per_second=200 " + test.flow + "\n" + twoHosts +
			"trace tag=1 submit_time=8s packet_cap=300 marks_per_second=30 window=1m deadline=5m\nnode-fault kind=stop_store start=12s end=17.5s\n" + test.fault
		if matchCount := countVerdicts(t, script, test.expectedWord, seedCount); matchCount < seedCount {
			t.Errorf("%s: %d of %d verdicts have %s, expected all", name, matchCount, seedCount, test.expectedWord)
		}
	}
}
