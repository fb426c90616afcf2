package requesttext

import (
	"testing"
	"time"
)

func TestNegativeOffsetAfterAnISODateIsNoRange(t *testing.T) {
	for text, expected := range map[string]string{
		"2027-01-08 14:05-05:00": "2027-01-08T19:05:00Z", "2027-01-08 14:05-05": "2027-01-08T19:05:00Z", "2027-01-08 03:30-03:30": "2027-01-08T07:00:00Z",
	} {
		if actual, err := parseSince(text, testTime); err != nil || actual.Format(time.RFC3339) != expected {
			t.Errorf("parseSince(%q) = %s, %v; expected %s", text, actual, err, expected)
		}
	}
	if actual, err := parseSince("2027-01-08 10:00-12:00", testTime); err == nil {
		t.Errorf("a range of times gives %s, expected an error", actual)
	}
}
