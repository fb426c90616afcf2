package requesttext

import (
	"strings"
	"testing"
	"time"
)

// testTime is on a Friday.
var testTime = time.Date(2027, time.February, 5, 13, 30, 0, 0, time.UTC)

var textsByTime = map[string][]string{
	"2027-01-29T13:30:00Z": {"7d", "7D", " 7 days ", "1w", "a week ago", "last week", "last 7 days", "168h", "6d 24h", "6 days and 24 hours ago"},
	"2027-02-05T12:00:00Z": {"1.5h", "1h30m", "90 mins ago", "12:00", "12pm", "today at 12:00", "14:00 +02:00", "@1801828800", "1801828800000"},
	"2027-02-04T14:05:00Z": {"14:05", "yesterday 2:05 PM", "Thursday 14:05 UTC"},
	"2027-01-31T00:00:00Z": {
		"2027-01-31", "2027/1/31", "20270131", "31 Jan 2027", "31-JAN-27", "January 31st, 2027", "Jan 31", "31 january", "31.01.2027", "31.1.", "1/31/2027", "31/1/27",
		"Sunday", "last sun", "Sun, 31 Jan 2027", "2027-01-31 UTC", "31st of January",
	},
	"2027-01-31T14:05:09Z": {
		"2027-01-31T14:05:09Z", "2027-01-31 14:05:09 UTC", "2027-01-31T19:35:09+05:30", "2027-01-31 09:05:09 -0500", "Jan 31 14:05:09",
		"Sun Jan 31 14:05:09 UTC 2027", "Sun, 31 Jan 2027 14:05:09 GMT", "31/Jan/2027:14:05:09 +0000", "1/31/2027, 2:05:09 PM",
	},
	"2027-02-05T00:00:00Z": {"today", "friday", "12am"},
	"2027-01-29T00:00:00Z": {"last Friday"},
	"2026-12-24T00:00:00Z": {"24 Dec"},
	"2026-09-03T00:00:00Z": {"Sept 3", "3 September"},
	"2027-02-01T00:00:00Z": {"1.2.2027"},
	"2027-02-02T00:00:00Z": {"2/2/2027"},
}

func parseSince(text string, now time.Time) (time.Time, error) {
	parsed, err := parseTime("since", text, now)
	return parsed.start, err
}

func TestParseSince(t *testing.T) {
	for expected, texts := range textsByTime {
		for _, text := range texts {
			if actual, err := parseSince(text, testTime); err != nil || actual.UTC().Format(time.RFC3339) != expected {
				t.Errorf("parseSince(%q) = %s, %v; expected %s", text, actual, err, expected)
			}
		}
	}
	for text, expectedMessage := range map[string]string{
		"1/2/2027": "write 2027-02-01 or 2027-01-02", "soon": `since is "soon"`, "7": "expected an age", "-2h": "expected an age", "2027-02-30": "expected an age",
		"25:00": "expected an age", "13pm": "expected an age", "Jan 31 14:05 PST": "with an offset", "999999999999w": "expected an age", strings.Repeat("1s", 99): "expected an age",
	} {
		if actual, err := parseSince(text, testTime); err == nil || !strings.Contains(err.Error(), expectedMessage) {
			t.Errorf("parseSince(%q) = %s, %v; expected an error with %q", text, actual, err, expectedMessage)
		}
	}
}

func TestUntilIncludesTheWholeDay(t *testing.T) {
	for text, expected := range map[string]string{"Jan 31": "2027-02-01T00:00:00Z", "yesterday": "2027-02-05T00:00:00Z", "Jan 31 14:05": "2027-01-31T14:05:00Z"} {
		if actual, err := parseUntil(timeRange{}, text, testTime); err != nil || actual.Format(time.RFC3339) != expected {
			t.Errorf("parseUntil(%q) = %s, %v; expected %s", text, actual, err, expected)
		}
	}
}

func TestFindTraceID(t *testing.T) {
	for _, text := range []string{
		"https://ctl-1:7443/traces/7p4edt4rjd5", " <https://lb.example/hoptrace/traces/7p4edt4rjd5/export?x=1#evidence>.", "- Link: https://[::1]:7443/traces/7p4edt4rjd5\n",
		"ctl-1:7443/traces/7p4edt4rjd5", "/traces/7p4edt4rjd5",
	} {
		if id, isLink := FindTraceID(text); id != "7p4edt4rjd5" || !isLink {
			t.Errorf("FindTraceID(%q) = %q, %t", text, id, isLink)
		}
	}
	if id, isLink := FindTraceID(" team/traces/eth0 "); id != "team/traces/eth0" || isLink {
		t.Errorf("FindTraceID = %q, %t; expected the name unchanged", id, isLink)
	}
}

// FuzzParseTime checks that an accepted text denotes an instant or a day, and that ParseDuration extends time.ParseDuration.
func FuzzParseTime(f *testing.F) {
	for _, texts := range textsByTime {
		for _, text := range texts {
			f.Add(text)
		}
	}
	f.Fuzz(func(t *testing.T, text string) {
		if parsed, err := parseTime("since", text, testTime); err == nil && !parsed.start.Equal(parsed.end) && parsed.end.Sub(parsed.start) != day {
			t.Errorf("parseTime(%q) = %v", text, parsed)
		}
		expected, expectedError := time.ParseDuration(text)
		if actual, err := ParseDuration("window", text); err == nil && expectedError == nil && (actual-expected).Abs() > time.Millisecond {
			t.Errorf("ParseDuration(%q) = %s, expected %s", text, actual, expected)
		}
	})
}
