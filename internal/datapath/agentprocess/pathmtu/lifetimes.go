package pathmtu

import (
	"context"
	"errors"
	"net/netip"
	"os"
	"slices"
	"time"
)

const (
	// defaultLifetime is the TTL of the requests that measure an MTU.
	defaultLifetime = 64
	// A TTL is filtered if lifetimeRejectionCount control requests are answered, and none of as many or more with that TTL. At any
	// rate of independent loss, that happens by chance in at most one of 2^lifetimeRejectionCount tests.
	lifetimeRejectionCount = 20
	// maxLifetimeTimeoutCount unanswered attempts in a row end a test.
	maxLifetimeTimeoutCount = 3
)

// ListFilteredLifetimes returns those of lifetimes, which are TTLs or hop limits, with which no packet reaches address although those
// with controlLifetime do. It takes one round trip if there are none, and returns ErrNoReply if too few control requests are answered.
func ListFilteredLifetimes(ctx context.Context, address netip.Addr, controlLifetime uint8, lifetimes []uint8) ([]uint8, error) {
	p, err := openProber(ctx, address)
	if err != nil {
		return nil, err
	}
	defer p.close()
	unanswered, requests := slices.Clone(lifetimes), map[uint16]uint8{}
	for controlCount, timeoutCount := 0, 0; controlCount < lifetimeRejectionCount; time.Sleep(attemptInterval) {
		// A policer or a full queue drops the control request first, because it is the last.
		for _, lifetime := range append(slices.Clone(unanswered), controlLifetime) {
			if err := p.sendRequest(smallSize, lifetime); err != nil {
				return nil, err
			}
			requests[p.sequence] = lifetime
		}
		err := p.socket.SetReadDeadline(time.Now().Add(replyTimeout))
		for hasControl := false; err == nil && !hasControl && len(unanswered) > 0; {
			var sequence uint16
			if sequence, err = p.receiveReply(); err == nil {
				unanswered = slices.DeleteFunc(unanswered, func(lifetime uint8) bool { return lifetime == requests[sequence] })
				hasControl = sequence == p.sequence
			}
		}
		switch {
		case len(unanswered) == 0:
			return nil, nil
		case err == nil:
			controlCount, timeoutCount = controlCount+1, 0
		case !errors.Is(err, os.ErrDeadlineExceeded):
			return nil, err
		default:
			if timeoutCount++; timeoutCount == maxLifetimeTimeoutCount {
				return nil, ErrNoReply
			}
		}
	}
	return unanswered, nil
}
