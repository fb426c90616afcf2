package requesttext

import (
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"
	"time"
)

const (
	day = 24 * time.Hour
	// maxTimeTextBytes bounds the text of a duration or a time.
	maxTimeTextBytes = 100
)

var (
	durationPart  = regexp.MustCompile(`^(\d+(?:\.\d*)?|\.\d+|an? ) *([a-zµ]+)[ ,]*(?:and )?`)
	durationUnits = map[string]time.Duration{
		"ns": time.Nanosecond, "us": time.Microsecond, "µs": time.Microsecond, "ms": time.Millisecond,
		"s": time.Second, "sec": time.Second, "second": time.Second, "m": time.Minute, "min": time.Minute, "minute": time.Minute,
		"h": time.Hour, "hr": time.Hour, "hour": time.Hour, "d": day, "day": day, "w": 7 * day, "wk": 7 * day, "week": 7 * day, "month": 30 * day,
	}
)

// ParseDuration reads "90s", "1h30m", "7d" or "2 weeks", in any letter case. An error names field.
func ParseDuration(field, text string) (time.Duration, error) {
	rest, total := strings.ToLower(strings.TrimSpace(text)), 0.0
	for isValid := len(text) <= maxTimeTextBytes; isValid; {
		match := durationPart.FindStringSubmatch(rest)
		if match == nil {
			break
		}
		unit := durationUnits[match[2]]
		if unit == 0 && len(match[2]) > 2 {
			unit = durationUnits[strings.TrimSuffix(match[2], "s")]
		}
		count, err := strconv.ParseFloat(match[1], 64)
		if err != nil {
			count = 1 // "an hour"
		}
		total, rest = total+count*float64(unit), rest[len(match[0]):]
		if isValid = unit != 0 && total < math.MaxInt64; isValid && rest == "" {
			return time.Duration(math.Round(total)), nil
		}
	}
	return 0, fmt.Errorf("%s is %.60q, expected a duration with its unit, such as 30s, 5m, 2h or 7d", field, text)
}

// timeRange is the time that a text denotes: a whole day, or one instant.
type timeRange struct{ start, end time.Time }

// ParseSince returns the start of the time that text denotes. See parseTime.
func ParseSince(text string, now time.Time) (time.Time, error) {
	parsed, err := parseTime("since", text, now)
	return parsed.start, err
}

// ParseUntil returns the end of the time that text denotes, so a date includes its whole day. See parseTime.
func ParseUntil(text string, now time.Time) (time.Time, error) {
	parsed, err := parseTime("until", text, now)
	return parsed.end, err
}

var (
	// clockPattern matches a time of day with its zone: "14:05", "T14:05:09.5Z", "2pm", "2:05 PM +02:00".
	clockPattern   = regexp.MustCompile(`(?:^|\bat |[ t_:])(\d\d?)(?::(\d\d)(?::(\d\d(?:\.\d+)?))? *([ap]m\b)?| *([ap]m\b)) *(?:z\b|utc|gmt)? *(?:([+-]\d\d?):?(\d\d)?\b)?`)
	ordinalSuffix  = regexp.MustCompile(`(\d)(?:st|nd|rd|th)\b(?: of)?`)
	weekdayPrefix  = regexp.MustCompile(`^(?:last )?((?:mon|tues?|wed(?:nes)?|thu(?:rs)?|fri|sat(?:ur)?|sun)(?:day)?)\b ?`)
	unixTime       = regexp.MustCompile(`^@?(\d{10})(\d{3})?$`)
	dateSeparators = strings.NewReplacer("-", " ", "/", " ", ".", " ", ",", " ", "utc", " ", "september", "sep", "sept", "sep")
	// dateLayouts have spaces for all separators.
	dateLayouts = []string{
		"2006 1 2", "20060102", "2006 Jan 2", "2 Jan 2006", "2 January 2006", "Jan 2 2006", "January 2 2006", "2 Jan 06", "2 Jan", "2 January", "Jan 2", "January 2",
	}
	dayFirstLayouts, monthFirstLayouts = []string{"2 1 2006", "2 1 06", "2 1"}, []string{"1 2 2006", "1 2 06", "1 2"}
)

// parseTime reads an age such as "7d" or "2 hours ago", a Unix time, or a date, a time of day or both. The zone is UTC
// unless text gives an offset. A date without a year, a weekday and a time without a date are their latest occurrence.
func parseTime(field, text string, now time.Time) (timeRange, error) {
	invalid := fmt.Errorf("%s is %.60q, expected an age such as 2h or 7d, a date such as 2027-01-31, 31 Jan or yesterday, "+
		"or a date and a time in UTC or with an offset", field, text)
	if len(text) > maxTimeTextBytes {
		return timeRange{}, invalid
	}
	now, text = now.UTC(), strings.Join(strings.Fields(strings.ToLower(text)), " ")
	ageText := strings.NewReplacer("now", "0s", "last week", "1w", "last month", "1month", "last hour", "1h", "last ", "", " ago", "").Replace(text)
	if age, err := ParseDuration(field, ageText); err == nil {
		return timeRange{now.Add(-age), now.Add(-age)}, nil
	}
	if match := unixTime.FindStringSubmatch(text); match != nil {
		instant := time.Unix(int64(parseNumber(match[1])), int64(parseNumber(match[2]))*1e6)
		return timeRange{instant, instant}, nil
	}
	var clock []string
	if span := clockPattern.FindStringIndex(text); span != nil {
		clock, text = clockPattern.FindStringSubmatch(text), text[:span[0]]+" "+text[span[1]:]
	}
	dates := parseDate(text, now)
	if len(dates) > 1 {
		return timeRange{}, fmt.Errorf("%s is ambiguous: write %s or %s", field, dates[0].Format(time.DateOnly), dates[1].Format(time.DateOnly))
	}
	isDateOmitted := strings.TrimSpace(text) == ""
	offset, isClockValid := parseClock(clock)
	switch {
	case len(dates) == 1 && clock == nil:
		return timeRange{dates[0], dates[0].Add(day)}, nil
	case len(dates) == 1 && isClockValid:
		return timeRange{dates[0].Add(offset), dates[0].Add(offset)}, nil
	case isDateOmitted && isClockValid:
		instant := now.Add(-offset).Truncate(day).Add(offset)
		return timeRange{instant, instant}, nil
	default:
		return timeRange{}, invalid
	}
}

// parseNumber returns 0 for "". Its callers pass only what a pattern has matched as a number.
func parseNumber(text string) float64 {
	number, _ := strconv.ParseFloat(text, 64)
	return number
}

// parseClock returns the time from midnight UTC for the groups of clockPattern.
func parseClock(groups []string) (offset time.Duration, isValid bool) {
	if groups == nil {
		return 0, false
	}
	hour, minute, second, meridiem := parseNumber(groups[1]), parseNumber(groups[2]), parseNumber(groups[3]), groups[4]+groups[5]
	zoneHours := parseNumber(groups[6])
	isValid = hour < 24 && minute < 60 && second < 61 && math.Abs(zoneHours) <= 14 && (meridiem == "" || hour >= 1 && hour <= 12)
	if meridiem != "" {
		hour = math.Mod(hour, 12)
	}
	if meridiem == "pm" {
		hour += 12
	}
	minutes := (hour-zoneHours)*60 + minute - math.Copysign(parseNumber(groups[7]), zoneHours)
	return time.Duration(minutes)*time.Minute + time.Duration(math.Round(second*float64(time.Second))), isValid
}

// parseDate returns each midnight UTC that text may mean: two if the order of its day and month is unknown.
func parseDate(text string, now time.Time) []time.Time {
	isDayFirst := strings.Contains(text, ".")
	text = strings.Join(strings.Fields(dateSeparators.Replace(ordinalSuffix.ReplaceAllString(text, "$1"))), " ")
	today := now.Truncate(day)
	if match := weekdayPrefix.FindStringSubmatch(text); match != nil {
		if text = text[len(match[0]):]; text == "" {
			date := today
			for !strings.EqualFold(date.Weekday().String()[:3], match[1][:3]) || date.Equal(today) && match[0] != match[1] {
				date = date.Add(-day)
			}
			return []time.Time{date}
		}
	}
	switch text {
	case "today":
		return []time.Time{today}
	case "yesterday":
		return []time.Time{today.Add(-day)}
	}
	var dates []time.Time
	for _, layouts := range [][]string{dateLayouts, dayFirstLayouts, monthFirstLayouts} {
		if date, isValid := parseLayouts(layouts, text, today); isValid && (len(dates) == 0 || !isDayFirst && !date.Equal(dates[0])) {
			dates = append(dates, date)
		}
	}
	return dates
}

func parseLayouts(layouts []string, text string, today time.Time) (time.Time, bool) {
	for _, layout := range layouts {
		date, err := time.Parse(layout, text)
		if err != nil {
			continue
		}
		if date.Year() == 0 {
			// A day of slack keeps today's date of a zone ahead of UTC in this year.
			if date = date.AddDate(today.Year(), 0, 0); date.After(today.Add(day)) {
				date = date.AddDate(-1, 0, 0)
			}
		}
		return date, true
	}
	return time.Time{}, false
}
