package controller

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/curiocloud/hoptrace/internal/security/auth"
	"github.com/curiocloud/hoptrace/mark"
)

const (
	maxStreamsPerCaller = 1000
	// maxWaitersPerTrace is for one caller. It bounds the reads of the store that one verdict causes.
	maxWaitersPerTrace = 100
	// totalWaiterFactor is the limit of all callers together, as a multiple of the limit of one.
	totalWaiterFactor = 3
	waiterRetryDelay  = 2 * time.Second
)

// waiterLimiter bounds one kind of call that stays open until a verdict, for each caller and in total. A caller
// must leave as many slots free as it has, so one without a call is admitted while any slot is free.
type waiterLimiter struct {
	// kind is a plural noun for error messages.
	kind           string
	maxCallerCount int

	mutex          sync.Mutex // Guards the fields below.
	totalCount     int
	countsByCaller map[string]int
	countsByTrace  map[callerTrace]int
}

type callerTrace struct {
	caller string
	tag    mark.Tag
}

func newWaiterLimiter(kind string, maxCallerCount int) *waiterLimiter {
	return &waiterLimiter{kind: kind, maxCallerCount: maxCallerCount, countsByCaller: map[string]int{}, countsByTrace: map[callerTrace]int{}}
}

// acquire counts a call of the caller of ctx for the trace tag. It never waits.
func (l *waiterLimiter) acquire(ctx context.Context, tag mark.Tag) (release func(), err error) {
	caller, _ := auth.FromContext(ctx)
	key := callerTrace{caller.Name, tag}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.countsByTrace[key] >= maxWaitersPerTrace {
		return nil, newOverloadError(fmt.Errorf("caller %q has reached the limit of %d %s for one trace", key.caller, maxWaitersPerTrace, l.kind), waiterRetryDelay)
	}
	if l.countsByCaller[key.caller] >= l.maxCallerCount {
		return nil, newOverloadError(fmt.Errorf("caller %q has reached the limit of %d %s on this controller", key.caller, l.maxCallerCount, l.kind), waiterRetryDelay)
	}
	if maxTotalCount := totalWaiterFactor * l.maxCallerCount; l.totalCount+l.countsByCaller[key.caller] >= maxTotalCount {
		return nil, newOverloadError(fmt.Errorf("this controller has %d of at most %d %s, and caller %q has %d of them",
			l.totalCount, maxTotalCount, l.kind, key.caller, l.countsByCaller[key.caller]), waiterRetryDelay)
	}
	l.totalCount++
	l.countsByTrace[key]++
	l.countsByCaller[key.caller]++
	return func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.totalCount--
		decrementCount(l.countsByTrace, key)
		decrementCount(l.countsByCaller, key.caller)
	}, nil
}

// decrementCount keeps no entry of 0 in counts.
func decrementCount[Key comparable](counts map[Key]int, key Key) {
	if counts[key]--; counts[key] == 0 {
		delete(counts, key)
	}
}
