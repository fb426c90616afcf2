package linux

import (
	"testing"
	"time"
)

func TestOnlyAMissedDropRaisesTheExcessOfAQdisc(t *testing.T) {
	balance := qdiscBalance{maxExcess: 100}
	for index, test := range []struct {
		name    string
		reading qdiscReading
		// startIndex is that of the reading at which the gap starts, or -1 without a gap.
		startIndex int
	}{
		{"all drops are seen", qdiscReading{50, 150, 50}, -1},
		{"drops during the reading hide a missed one", qdiscReading{60, 165, 70}, -1},
		{"it shows when the drops end", qdiscReading{80, 181, 80}, 0},
		{"it shows once", qdiscReading{90, 191, 90}, -1},
		{"the qdisc is replaced", qdiscReading{90, 0, 90}, -1},
		{"the new qdisc has a missed drop", qdiscReading{99, 10, 99}, 4},
	} {
		startTime, isMissed := balance.addReading(test.reading, time.Duration(index))
		if isMissed != (test.startIndex >= 0) || (isMissed && startTime != time.Duration(test.startIndex)) {
			t.Errorf("%s: isMissed is %t from reading %d, expected the start index %d", test.name, isMissed, startTime, test.startIndex)
		}
	}
}
