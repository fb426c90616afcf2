package report

import (
	"encoding/json"
	"fmt"
	"io"
	"math"
	"strings"
	"text/tabwriter"

	"github.com/curiocloud/hoptrace/internal/lab/history"
)

// TargetStatus says whether a target is met.
type TargetStatus string

// The statuses. A target is unmeasured if the report, or the baseline that it needs, lacks its key.
const (
	TargetMet        TargetStatus = "met"
	TargetMissed     TargetStatus = "missed"
	TargetUnmeasured TargetStatus = "unmeasured"
)

// TargetResult is a target with its bounds scaled, and the value to which they were applied.
type TargetResult struct {
	history.Target
	// Value is nil if it is infinite or unmeasured.
	Value  *float64     `json:"value"`
	Status TargetStatus `json:"status"`
}

// Values holds the numbers of a report's JSON form by key. That of a group is groups.NAME.KEY, and null is infinite.
type Values map[string]float64

// ParseValues returns the numbers of encoded, which Report.WriteJSON wrote.
func ParseValues(encoded []byte) (Values, error) {
	var object map[string]any
	if err := json.Unmarshal(encoded, &object); err != nil {
		return nil, err
	}
	values := Values{}
	values.addObject("", object)
	return values, nil
}

func (v Values) addObject(prefix string, object map[string]any) {
	for key, value := range object {
		switch typed := value.(type) {
		case nil:
			v[prefix+key] = math.Inf(1)
		case float64:
			v[prefix+key] = typed
		case map[string]any:
			v.addObject(prefix+key+".", typed)
		}
	}
}

// CheckTargets sets r.Targets. baseline is nil if there is none.
func (r *Report) CheckTargets(targets []history.Target, baseline Values) error {
	encoded, err := json.Marshal(r)
	if err != nil {
		return err
	}
	values, err := ParseValues(encoded)
	if err != nil {
		return err
	}
	r.Targets = nil
	for _, target := range targets {
		r.Targets = append(r.Targets, checkTarget(target, r.Scale, values, baseline))
	}
	return nil
}

func checkTarget(target history.Target, scale float64, values, baseline Values) TargetResult {
	for _, bound := range []**float64{&target.Minimum, &target.Maximum} {
		if target.IsScaled && *bound != nil {
			*bound = new(**bound * scale)
		}
	}
	result := TargetResult{Target: target, Status: TargetUnmeasured}
	value, isMeasured := values[target.Key]
	if target.IsRelative {
		baselineValue, found := baseline[target.Key]
		value, isMeasured = value-baselineValue, isMeasured && found && !math.IsInf(baselineValue, 0)
	}
	if !isMeasured {
		return result
	}
	if !math.IsInf(value, 0) {
		result.Value = &value
	}
	result.Status = TargetMet
	if target.Minimum != nil && value < *target.Minimum || target.Maximum != nil && value > *target.Maximum {
		result.Status = TargetMissed
	}
	return result
}

// WriteTargets writes the targets of r for a terminal.
func (r *Report) WriteTargets(writer io.Writer) error {
	table := tabwriter.NewWriter(writer, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "clause\tkey\ttarget\tvalue\tstatus")
	for _, target := range r.Targets {
		var bounds []string
		if target.Minimum != nil {
			bounds = append(bounds, fmt.Sprintf("at least %.6g", *target.Minimum))
		}
		if target.Maximum != nil {
			bounds = append(bounds, fmt.Sprintf("at most %.6g", *target.Maximum))
		}
		if target.IsRelative {
			bounds = append(bounds, "above the baseline")
		}
		value := map[TargetStatus]string{TargetUnmeasured: "none", TargetMet: "infinite", TargetMissed: "infinite"}[target.Status]
		if target.Value != nil {
			value = fmt.Sprintf("%.6g", *target.Value)
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\n", escapeText(target.Clause), escapeText(target.Key), strings.Join(bounds, " "), value, target.Status)
	}
	return table.Flush()
}
