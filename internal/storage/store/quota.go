package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/curiocloud/hoptrace/internal/storage/store/kv"
	"github.com/curiocloud/hoptrace/internal/util/contexttime"
	"github.com/curiocloud/hoptrace/mark"
)

// The shares of the quota up to which each kind of write is made. The writes that end a trace and archive it have no
// limit, so that space can always be reclaimed.
const (
	admissionPercent  = 85
	attachmentPercent = 88
	verdictPercent    = 92
	// No write that waits for space takes the store beyond limitPercent of the size at which etcd refuses every write.
	limitPercent = 95
)

const (
	// reservedBytesPerTrace counts as used from the admission of a trace until its verdict. A smaller verdict never waits.
	reservedBytesPerTrace = 16 << 10
	// copyCount is the copies of a value until the next compaction: one in the log, and one under its own key.
	copyCount = 2
	// Between two readings of the usage, a controller takes at most 1/shareDivisor of the free space, or one write.
	shareDivisor  = 3 * copyCount
	usageInterval = 250 * time.Millisecond
	// settleDelay is how long after its end a write may be missing from the usage. etcd commits its database twice a second.
	settleDelay = time.Second
	// Space that WaitForSpace has reserved is kept for claimTimeout, and a trace that writes nothing keeps its
	// precedence for precedenceTimeout.
	claimTimeout      = 5 * time.Second
	precedenceTimeout = 10 * time.Second
	// etcdDefaultQuotaBytes is assumed for an etcd that does not report its quota.
	etcdDefaultQuotaBytes = 2 << 30
	minHeadroomBytes      = 128 << 20
)

// ErrNoSpace is returned for a write that the quota has no space for.
var ErrNoSpace = errors.New("the store is near its quota")

// ComputeLimitBytes returns the size at which the etcd of a store with quotaBytes should refuse writes. The headroom
// holds the history and the writes that reclaim space.
func ComputeLimitBytes(quotaBytes int64) int64 {
	return quotaBytes + max(quotaBytes/8, minHeadroomBytes)
}

// SpaceRequest is an update of a trace that has not been written, because the store has no space for it yet. It is an
// error that wraps ErrNoSpace. The update can be repeated after WaitForSpace.
type SpaceRequest struct {
	tag                mark.Tag
	byteCount, percent int64
}

func (r *SpaceRequest) Error() string {
	return fmt.Sprintf("%v, and an update of %d bytes has to wait", ErrNoSpace, r.byteCount)
}

func (r *SpaceRequest) Unwrap() error { return ErrNoSpace }

// spaceAccount is what this controller knows of the space in the store.
type spaceAccount struct {
	mutex sync.Mutex // Guards the fields below.
	usage Usage
	// running is nil until NewRunningTraces.
	running *RunningTraces
	// pendingBytes has the writes that usage may lack, and claims.
	pendingBytes int64
	claims       map[mark.Tag]*SpaceRequest
	// If every trace waited, none would finish and free its space. The trace precedentTag may therefore exceed the
	// percentages, unless finished traces are waiting for the archive. It last wrote at precedenceTime.
	precedentTag      mark.Tag
	precedenceTime    time.Time
	hasFinishedTraces bool
}

func (s *Store) runUsageReadings(ctx context.Context) {
	for contexttime.Sleep(ctx, usageInterval) {
		s.refreshUsage(ctx)
	}
}

func (s *Store) refreshUsage(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, kv.OutageTimeout)
	defer cancel()
	usage, err := s.GetUsage(ctx)
	if err != nil { // The store logs its own outages.
		return
	}
	a := &s.space
	a.mutex.Lock()
	precedentTag, isTight := a.precedentTag, a.getUsedBytesLocked()-a.usage.UsedBytes+usage.UsedBytes > a.getShareLocked(admissionPercent)
	a.mutex.Unlock()
	isPrecedentActive, hasFinishedTraces := true, true
	s.replica.readLoaded(func(current *Snapshot) {
		trace, _ := current.table.GetTrace(precedentTag)
		isPrecedentActive, hasFinishedTraces = trace.Active != nil, isTight && current.table.HasFinishedTraces()
	})
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.usage, a.hasFinishedTraces = usage, hasFinishedTraces; a.precedentTag == precedentTag && (!isPrecedentActive || time.Since(a.precedenceTime) > precedenceTimeout) {
		a.precedentTag = 0
	}
}

// GetRecentUsage returns the last reading, in which the quota and the limit are never 0.
func (s *Store) GetRecentUsage() Usage {
	s.space.mutex.Lock()
	defer s.space.mutex.Unlock()
	return s.space.getUsageLocked()
}

func (a *spaceAccount) getUsageLocked() Usage {
	usage := a.usage
	usage.QuotaBytes, usage.LimitBytes = cmp.Or(usage.QuotaBytes, etcdDefaultQuotaBytes), cmp.Or(usage.LimitBytes, etcdDefaultQuotaBytes)
	return usage
}

// getShareLocked returns percent of the quota. A negative quota turns etcd's own off.
func (a *spaceAccount) getShareLocked(percent int64) int64 {
	if quotaBytes := a.getUsageLocked().QuotaBytes; quotaBytes > 0 {
		return quotaBytes / 100 * percent
	}
	return 1 << 62
}

// getUsedBytesLocked includes what is reserved for the running traces.
func (a *spaceAccount) getUsedBytesLocked() int64 {
	if a.running == nil {
		return a.usage.UsedBytes
	}
	return a.usage.UsedBytes + int64(a.running.Count())*reservedBytesPerTrace
}

// CheckQuota returns ErrNoSpace for a write of addedBytes unless the running traces would still have space to finish.
func (s *Store) CheckQuota(addedBytes int64) error {
	return s.space.check(addedBytes, admissionPercent)
}

func exceedsLimit(usage Usage, addedBytes int64) bool {
	return usage.OutOfSpace || usage.LimitBytes > 0 && usage.UsedBytes+addedBytes > usage.LimitBytes/100*limitPercent
}

// CheckLimit returns ErrNoSpace if a write of addedBytes would take the store near the size at which etcd refuses every write.
// It has at least minUsedBytes, which a reading can lack for settleDelay.
func (s *Store) CheckLimit(ctx context.Context, minUsedBytes, addedBytes int64) error {
	if exceedsLimit(s.GetRecentUsage(), addedBytes) { // The reading may be from before a compaction.
		s.refreshUsage(ctx)
	}
	usage := s.GetRecentUsage()
	if usage.UsedBytes = max(usage.UsedBytes, minUsedBytes); exceedsLimit(usage, addedBytes) {
		return fmt.Errorf("%w of %d bytes, with %d used; raise the quota", ErrNoSpace, usage.QuotaBytes, usage.UsedBytes)
	}
	return nil
}

func (a *spaceAccount) check(addedBytes, percent int64) error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	const advice = "see in hoptrace status whether the archive has stalled, or raise the quota"
	usage, neededBytes := a.getUsageLocked(), a.getUsedBytesLocked()-a.usage.UsedBytes+addedBytes
	if usage.OutOfSpace {
		return fmt.Errorf("%w, and etcd refuses writes; %s", ErrNoSpace, advice)
	}
	if usage.UsedBytes+neededBytes > a.getShareLocked(percent) {
		return fmt.Errorf("%w of %d bytes, with %d used and %d needed; %s", ErrNoSpace, usage.QuotaBytes, usage.UsedBytes, neededBytes, advice)
	}
	return nil
}

// reserveLocked adds request to pendingBytes if the store has space for it.
func (a *spaceAccount) reserveLocked(request *SpaceRequest) bool {
	usage, usedBytes, neededBytes := a.getUsageLocked(), a.getUsedBytesLocked(), request.byteCount
	if a.pendingBytes > 0 {
		neededBytes = shareDivisor * (a.pendingBytes + request.byteCount)
	}
	if exceedsLimit(usage, copyCount*(a.pendingBytes+request.byteCount)) {
		return false
	}
	if shareBytes := a.getShareLocked(request.percent); usedBytes+neededBytes > shareBytes {
		mayStart := a.precedentTag == 0 && usedBytes+request.byteCount > shareBytes && (!a.hasFinishedTraces || usedBytes <= a.getShareLocked(verdictPercent))
		if request.tag == 0 || a.precedentTag != request.tag && !mayStart {
			return false
		}
		a.precedentTag, a.precedenceTime = request.tag, time.Now()
	}
	a.pendingBytes += request.byteCount
	return true
}

// releaseAfterWrite returns the function to call when the write of byteCount reserved bytes has ended. The end of ctx calls it too.
func (a *spaceAccount) releaseAfterWrite(ctx context.Context, byteCount int64) (release func()) {
	subtract := sync.OnceFunc(func() {
		time.AfterFunc(settleDelay, func() {
			a.mutex.Lock()
			defer a.mutex.Unlock()
			a.pendingBytes -= byteCount
		})
	})
	stop := context.AfterFunc(ctx, subtract)
	return func() {
		stop()
		subtract()
	}
}

// reserveUpdate returns a *SpaceRequest if change has to wait, and ErrInvalidUpdate if it can never fit.
func (s *Store) reserveUpdate(ctx context.Context, change *traceChange) (release func(), err error) {
	a, request := &s.space, &SpaceRequest{tag: change.tag, percent: attachmentPercent}
	for _, value := range change.update.GetValues() {
		request.byteCount += int64(len(value.GetValue()))
	}
	var reservedBytes int64
	if change.verdict != nil {
		request.byteCount += int64(len(change.verdict.GetVerdict()) + len(change.verdict.GetEvidence()))
		request.percent, reservedBytes = verdictPercent, reservedBytesPerTrace
	}
	if request.byteCount <= reservedBytes {
		return func() {}, nil
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if limitBytes := a.getUsageLocked().LimitBytes; limitBytes > 0 && copyCount*request.byteCount > limitBytes/100*limitPercent {
		return nil, fmt.Errorf("%w: it has %d bytes after compression, and etcd holds only %d", ErrInvalidUpdate, request.byteCount, limitBytes)
	}
	if claim := a.claims[change.tag]; claim != nil && claim.byteCount >= request.byteCount {
		delete(a.claims, change.tag)
		request = claim
	} else if !a.reserveLocked(request) {
		return nil, request
	}
	return a.releaseAfterWrite(ctx, request.byteCount), nil
}

// waitForReservation returns when request has been added to pendingBytes. If checksQuota is set, it waits only for other writes.
func (s *Store) waitForReservation(ctx context.Context, request *SpaceRequest, checksQuota bool) error {
	for a := &s.space; ; {
		if checksQuota {
			if err := a.check(request.byteCount, request.percent); err != nil {
				return err
			}
		}
		a.mutex.Lock()
		isReserved := a.reserveLocked(request)
		if a.mutex.Unlock(); isReserved {
			return nil
		}
		select {
		case <-time.After(usageInterval):
		case <-ctx.Done():
			return kv.WrapContextError(ctx)
		case <-s.Closed():
			return kv.ErrClosed
		}
	}
}

// WaitForSpace returns when space has been set aside for a repetition of the update that request stands for.
func (s *Store) WaitForSpace(ctx context.Context, request *SpaceRequest) error {
	if err := s.waitForReservation(ctx, request, false); err != nil {
		return err
	}
	a := &s.space
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if earlier := a.claims[request.tag]; earlier != nil {
		a.pendingBytes -= earlier.byteCount
	}
	a.claims[request.tag] = request
	time.AfterFunc(claimTimeout, func() {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		if a.claims[request.tag] == request {
			delete(a.claims, request.tag)
			a.pendingBytes -= request.byteCount
		}
	})
	return nil
}

// reserveImport returns ErrNoSpace unless byteCount more bytes of an inventory leave the running traces their space.
func (s *Store) reserveImport(ctx context.Context, byteCount int64) (release func(), err error) {
	if err := s.waitForReservation(ctx, &SpaceRequest{byteCount: byteCount, percent: admissionPercent}, true); err != nil {
		return nil, err
	}
	return s.space.releaseAfterWrite(ctx, byteCount), nil
}
