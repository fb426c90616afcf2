package tracer

import "time"

// The range of the timeout of an AnswerBackoff.
const (
	minLinkAnswerTimeout = 5 * time.Second
	maxLinkAnswerTimeout = 20 * time.Second
)

// AnswerBackoff is the timeout for an answer on the successive connections to one switch. It doubles after each
// connection that exceeded it: with a fixed timeout, a switch with a longer round trip could never answer.
type AnswerBackoff struct{ timeoutCount int }

// GetTimeout returns the timeout for the current connection.
func (b *AnswerBackoff) GetTimeout() time.Duration {
	return computeBackoff(minLinkAnswerTimeout, b.timeoutCount, maxLinkAnswerTimeout)
}

// NoteFailure reports a failed dial or the end of a connection. isUnanswered is set if the timeout ended it.
func (b *AnswerBackoff) NoteFailure(isUnanswered bool) {
	if b.timeoutCount++; !isUnanswered {
		b.timeoutCount = 0
	}
}
