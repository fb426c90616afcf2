package tracer

import "time"

// GetAnalysisTime returns when t last analyzed its evidence.
func (t *Tracer) GetAnalysisTime() time.Duration { return t.analysis.time }
