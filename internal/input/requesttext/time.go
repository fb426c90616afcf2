package requesttext

import (
	"fmt"
	"math"
	"regexp"
	"slices"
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
type timeRange struct {
	start, end time.Time
	// isWholeSecond says that the instant was written with its seconds and no fraction, as lists print it.
	isWholeSecond bool
	// period is the interval at which the text recurs, because it has no date or no year.
	period period
}

type period struct{ years, days int }

// parseUntil returns the end of the time that text denotes, so a date includes its whole day, and a time with seconds its
// whole second. If since and text recur alike, that is the first occurrence after the start of since. See parseTime.
func parseUntil(since timeRange, text string, now time.Time) (time.Time, error) {
	parsed, err := parseTime("until", text, now)
	end := parsed.end
	if parsed.isWholeSecond {
		end = end.Add(time.Second)
	}
	if previous := end.AddDate(-parsed.period.years, 0, -parsed.period.days); parsed.period == since.period && previous.After(since.start) {
		return previous, err
	}
	return end, err
}

var (
	// clockPattern matches a time of day with its zone: "14:05", "T14:05:09.5Z", "2pm", "2:05 PM +02:00".
	clockPattern = regexp.MustCompile(`(?:^|\bat |[ t_:])(\d\d?)(?::(\d\d)(?::(\d\d(?:\.\d+)?))? *([ap]m\b)?| *([ap]m\b)) *(?:z\b|utc|gmt)? *(?:([+-]\d\d?):?(\d\d)?\b)?`)
	// clockRangePattern matches "10:00-12:00", whose second part would otherwise be an offset.
	clockRangePattern = regexp.MustCompile(`(?:^| )\d\d?(?::\d\d(?: ?[ap]m)?| ?[ap]m)-\d\d?(?::\d\d)?\b`)
	// isoTimePattern matches an ISO date and time with a negative offset. That is no range if group 2 is not after group 1.
	isoTimePattern = regexp.MustCompile(`^\d{4}-\d\d-\d\d (\d\d:\d\d)-(\d\d(?::\d\d)?)$`)
	// monthsOrMinutes matches "3M", which many tools read as months.
	monthsOrMinutes = regexp.MustCompile(`^\D*(\d+) ?M\b`)
	ordinalSuffix   = regexp.MustCompile(`(\d)(?:st|nd|rd|th)\b(?: of)?`)
	weekdayPrefix   = regexp.MustCompile(`^(?:last )?((?:mon|tues?|wed(?:nes)?|thu(?:rs)?|fri|sat(?:ur)?|sun)(?:day)?)\b ?`)
	unixTime        = regexp.MustCompile(`^@?(\d{10})(\d{3})?$`)
	dateSeparators  = strings.NewReplacer("-", " ", "/", " ", ".", " ", ",", " ", "utc", " ", "september", "sep", "sept", "sep")
	// dateLayouts have spaces for all separators.
	dateLayouts = []string{
		"2006 1 2", "20060102", "2006 Jan 2", "2 Jan 2006", "2 January 2006", "Jan 2 2006", "January 2 2006", "2 Jan 06", "2 Jan", "2 January", "Jan 2", "January 2",
	}
	dayFirstLayouts, monthFirstLayouts = []string{"2 1 2006", "2 1 06", "2 1"}, []string{"1 2 2006", "1 2 06", "1 2"}
)

// parseTime reads an age such as "7d" or "2 hours ago", a Unix time, or a date, a time of day or both. The zone is UTC
// unless text gives an offset. A date without a year, a weekday and a time without a date are their latest occurrence.
// For the field until, a date without a year is its nearest occurrence, and a time without a date is today's.
func parseTime(field, text string, now time.Time) (timeRange, error) {
	invalid := fmt.Errorf("%s is %.60q, expected an age such as 2h or 7d, a date such as 2027-01-31, 31 Jan or yesterday, "+
		"or a date and a time in UTC or with an offset", field, text)
	if len(text) > maxTimeTextBytes {
		return timeRange{}, invalid
	}
	if match := monthsOrMinutes.FindStringSubmatch(text); match != nil {
		return timeRange{}, fmt.Errorf("%s is ambiguous: write %s min or %[2]s months", field, match[1])
	}
	now, text = now.UTC(), strings.Join(strings.Fields(strings.ToLower(text)), " ")
	if match := isoTimePattern.FindStringSubmatch(text); clockRangePattern.MatchString(text) && (match == nil || match[2] > match[1]) {
		return timeRange{}, fmt.Errorf("%s is %.60q, expected one time: give a range as since and until, and an offset after a space", field, text)
	}
	// A day of slack keeps today's date of a zone ahead of UTC in this year.
	isUntil, latestDate := field == "until", now.Truncate(day).Add(day)
	if isUntil {
		latestDate = now.AddDate(0, 6, 0)
	}
	ageText := strings.NewReplacer("now", "0s", "last week", "1w", "last month", "1month", "last hour", "1h", "last ", "", " ago", "").Replace(text)
	if age, err := ParseDuration(field, ageText); err == nil {
		return timeRange{start: now.Add(-age), end: now.Add(-age)}, nil
	}
	if match := unixTime.FindStringSubmatch(text); match != nil {
		instant := time.Unix(int64(parseNumber(match[1])), int64(parseNumber(match[2]))*1e6)
		return timeRange{start: instant, end: instant}, nil
	}
	var clock []string
	if span := clockPattern.FindStringIndex(text); span != nil {
		clock, text = clockPattern.FindStringSubmatch(text), text[:span[0]]+" "+text[span[1]:]
	}
	dates := parseDate(text, now, latestDate)
	if len(dates) > 1 {
		return timeRange{}, fmt.Errorf("%s is ambiguous: write %s or %s", field, dates[0].Format(time.DateOnly), dates[1].Format(time.DateOnly))
	}
	isDateOmitted := strings.TrimSpace(text) == ""
	offset, zoneOffset, isClockValid := parseClock(clock)
	isWholeSecond := clock != nil && len(clock[3]) == 2
	var datePeriod period
	if len(dates) == 1 && !slices.Equal(dates, parseDate(text, now, latestDate.AddDate(-8, 0, 0))) {
		datePeriod.years = 1
	}
	switch {
	case len(dates) == 1 && clock == nil:
		return timeRange{start: dates[0], end: dates[0].Add(day), period: datePeriod}, nil
	case len(dates) == 1 && isClockValid:
		return timeRange{dates[0].Add(offset), dates[0].Add(offset), isWholeSecond, datePeriod}, nil
	case isDateOmitted && isClockValid:
		instant := now.Add(-offset).Truncate(day).Add(offset)
		if isUntil {
			instant = now.Add(zoneOffset).Truncate(day).Add(offset)
		}
		return timeRange{instant, instant, isWholeSecond, period{days: 1}}, nil
	default:
		return timeRange{}, invalid
	}
}

// parseNumber returns 0 for "". Its callers pass only what a pattern has matched as a number.
func parseNumber(text string) float64 {
	number, _ := strconv.ParseFloat(text, 64)
	return number
}

// parseClock returns the time from midnight UTC for the groups of clockPattern, and the offset of their zone.
func parseClock(groups []string) (offset, zoneOffset time.Duration, isValid bool) {
	if groups == nil {
		return 0, 0, false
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
	zoneOffset = time.Duration(zoneHours*60+math.Copysign(parseNumber(groups[7]), zoneHours)) * time.Minute
	return time.Duration(hour*60+minute)*time.Minute - zoneOffset + time.Duration(math.Round(second*float64(time.Second))), zoneOffset, isValid
}

// parseDate returns each midnight UTC that text may mean: two if the order of its day and month is unknown.
// A date without a year is its last occurrence up to latestDate.
func parseDate(text string, now, latestDate time.Time) []time.Time {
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
		if date, isValid := parseLayouts(layouts, text, latestDate); isValid && (len(dates) == 0 || !isDayFirst && !date.Equal(dates[0])) {
			dates = append(dates, date)
		}
	}
	return dates
}

func parseLayouts(layouts []string, text string, latestDate time.Time) (time.Time, bool) {
	for _, layout := range layouts {
		date, err := time.Parse(layout, text)
		if err != nil {
			continue
		}
		if date.Year() == 0 {
			// The loop passes over the years that have no 29 February.
			year := latestDate.Year()
			for date.AddDate(year, 0, 0).After(latestDate) || date.AddDate(year, 0, 0).Day() != date.Day() {
				year--
			}
			date = date.AddDate(year, 0, 0)
		}
		return date, true
	}
	return time.Time{}, false
}
