package history

// Target bounds one value of the report. A missed target does not fail a run.
type Target struct {
	// Clause groups the targets in the summary.
	Clause string `json:"clause,omitempty" yaml:"clause"`
	// Key is a numeric key of the report, or groups.NAME.KEY.
	Key string `json:"key" yaml:"key"`
	// The bounds are inclusive, and nil if there is none.
	Minimum *float64 `json:"min,omitempty" yaml:"min"`
	Maximum *float64 `json:"max,omitempty" yaml:"max"`
	// IsScaled multiplies the bounds by the scale of the run.
	IsScaled bool `json:"is_scaled,omitempty" yaml:"is_scaled"`
	// IsRelative applies the bounds to the value minus that of a baseline report.
	IsRelative bool `json:"is_relative,omitempty" yaml:"is_relative"`
}
