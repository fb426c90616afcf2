package requesttext

import (
	"strings"
	"testing"
	"time"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func TestUntilIsNotMovedIntoThePast(t *testing.T) {
	now := time.Date(2027, time.January, 8, 20, 0, 0, 0, time.UTC)
	for text, expected := range map[string]string{
		"31 Jan": "2027-02-01T00:00:00Z", "23:59": "2027-01-08T23:59:00Z", "24 Dec": "2026-12-25T00:00:00Z", "09:00": "2027-01-08T09:00:00Z",
		"23:00 +09:00": "2027-01-09T14:00:00Z", "2027-01-08 14:05:09 UTC": "2027-01-08T14:05:10Z", "2027-01-08T10:00-12:00": "2027-01-08T22:00:00Z",
		"29 Feb": "2024-03-01T00:00:00Z",
	} {
		if actual, err := parseUntil(timeRange{}, text, now); err != nil || actual.Format(time.RFC3339) != expected {
			t.Errorf("parseUntil(%q) = %s, %v; expected %s", text, actual, err, expected)
		}
	}
}

func TestUntilIsItsFirstOccurrenceAfterARecurringSince(t *testing.T) {
	now := time.Date(2027, time.January, 9, 6, 0, 0, 0, time.UTC)
	for _, test := range []struct{ since, until, expected string }{
		{"23:00", "23:30", "2027-01-08T23:30:00Z"}, {"23:00", "01:00", "2027-01-09T01:00:00Z"}, {"05:00", "17:00", "2027-01-09T17:00:00Z"},
		{"1 Jul", "5 Jul", "2026-07-06T00:00:00Z"}, {"1 Jul", "1 Jul", "2026-07-02T00:00:00Z"}, {"24 Dec", "31 Jan", "2027-02-01T00:00:00Z"},
		{"1 Jul 10:00", "5 Jul 11:00", "2026-07-05T11:00:00Z"}, {"7d", "05:00", "2027-01-09T05:00:00Z"}, {"2025-01-01", "5 Jan", "2027-01-06T00:00:00Z"},
		{"1 Jul", "5 Jul 2027", "2027-07-06T00:00:00Z"},
	} {
		request := &pb.ListTracesRequest{}
		if err := SetTimeRange(request, test.since, test.until, now); err != nil || request.GetUntil().AsTime().Format(time.RFC3339) != test.expected {
			t.Errorf("since %q, until %q: until is %s with the error %v, expected %s", test.since, test.until, request.GetUntil().AsTime(), err, test.expected)
		}
	}
}

func TestAmbiguousTimesAreRefused(t *testing.T) {
	for _, text := range []string{"today 10:00-12:00", "10:00-12:00", "10am-12", "10:00 - 12:00", "3M", "last 3M"} {
		if actual, err := parseSince(text, testTime); err == nil {
			t.Errorf("parseSince(%q) = %s, expected an error", text, actual)
		}
	}
}

func TestCellsAreNotReadInPart(t *testing.T) {
	for _, test := range []struct{ name, value, expectedError string }{
		{"rate", "1.000", "write 1 or 1000"}, {"rate", "12.500", "thousands"}, {"protocol", "tcp/443", "443"},
		{"rate", "0.125", ""}, {"rate", "1.5", ""}, {"rate", "1000.000", ""},
	} {
		fields := map[string]string{"protocol": "tcp", "source_address": "10.0.0.1", "destination_address": "10.0.0.2"}
		fields[test.name] = test.value
		if _, _, err := Parse(fields, &pb.TraceRequest{}); (err == nil) != (test.expectedError == "") || err != nil && !strings.Contains(err.Error(), test.expectedError) {
			t.Errorf("%s = %s: error %v, expected %q", test.name, test.value, err, test.expectedError)
		}
	}
}
