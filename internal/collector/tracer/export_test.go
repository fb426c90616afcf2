package tracer

import "time"

// GetReviewTime returns when t last analyzed its evidence.
func (t *Tracer) GetReviewTime() time.Duration { return t.review.time }
