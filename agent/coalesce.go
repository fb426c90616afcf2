package agent

import (
	"errors"
	"net"
	"os"
	"syscall"
	"time"

	"golang.org/x/time/rate"
)

// Waking up for one message costs a busy switch about 150 µs, nearly all in cache misses, and a further message in the
// same wake-up a fraction of that. A connection that exceeds one read or one write for each coalescingInterval, after a
// burst of coalescingBurst, is therefore served once in each interval. See journal/tenant-traffic.md.
const (
	coalescingInterval = 50 * time.Millisecond
	coalescingBurst    = 40
	// replyOffset is the time from the reads of an interval to its writes, in which most replies become ready.
	replyOffset = 5 * time.Millisecond
	// coalescedByteCount bytes of requests are read without waiting for the interval to end.
	coalescedByteCount = 16 << 10
)

// intervalOrigin aligns the intervals of all connections, so that they share their wake-ups.
var intervalOrigin = time.Now()

// computeIntervalDelay returns the time until offset after the next start of an interval, at most coalescingInterval.
func computeIntervalDelay(offset time.Duration) time.Duration {
	return coalescingInterval - ((time.Since(intervalOrigin)-offset)%coalescingInterval+coalescingInterval)%coalescingInterval
}

func newWakeLimiter() *rate.Limiter {
	return rate.NewLimiter(rate.Every(coalescingInterval), coalescingBurst)
}

// coalescingConn limits the wake-ups of its reader, and owns the read deadline. While it coalesces, SO_RCVLOWAT keeps
// the kernel from reporting small arrivals, and the deadline ends each wait. Sleeping between reads was rejected: the
// runtime's poller still wakes a thread for each segment.
type coalescingConn struct {
	net.Conn
	socket                    syscall.RawConn
	limiter                   *rate.Limiter
	isCoalescing, hasReceived bool
}

func (c *coalescingConn) Read(buffer []byte) (int, error) {
	for {
		count, err := c.Conn.Read(buffer)
		c.hasReceived = c.hasReceived || count > 0
		switch {
		case errors.Is(err, os.ErrDeadlineExceeded):
			// An interval without data ends the coalescing.
			err = c.startInterval(c.hasReceived)
		case err == nil && !c.isCoalescing && !c.limiter.Allow():
			err = c.startInterval(true)
		}
		if count > 0 || err != nil || len(buffer) == 0 {
			return count, err
		}
	}
}

func (c *coalescingConn) startInterval(isCoalescing bool) error {
	deadline, lowWatermark := time.Time{}, 1
	if isCoalescing {
		deadline, lowWatermark = time.Now().Add(computeIntervalDelay(0)), coalescedByteCount
	}
	var optionErr error
	if isCoalescing != c.isCoalescing {
		optionErr = setSocketOption(c.socket, syscall.SOL_SOCKET, syscall.SO_RCVLOWAT, lowWatermark)
	}
	// The first interval may be too short to receive anything.
	c.isCoalescing, c.hasReceived = isCoalescing, isCoalescing && !c.isCoalescing
	return errors.Join(optionErr, c.SetReadDeadline(deadline))
}
