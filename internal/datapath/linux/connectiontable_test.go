package linux

import "testing"

func TestConnectionFailuresAreSummedOverProcessors(t *testing.T) {
	failures, isCounted := parseConnectionFailures("entries insert_failed drop\n00000040 00000002 0000000a\n00000040 00000001 00000010\n")
	if expected := (connectionFailures{refusalCount: 23, clashCount: 3}); failures != expected || !isCounted {
		t.Errorf("the failures are %+v, %t; expected %+v", failures, isCounted, expected)
	}
	if _, isCounted := parseConnectionFailures(""); isCounted {
		t.Error("empty statistics count as known")
	}
}
