package auth

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"strings"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

// Event is the kind of an entry in the audit log.
type Event string

// The events. Their values are part of the log's format.
const (
	EventTraceCreated      Event = "trace_created"
	EventTraceRead         Event = "trace_read"
	EventTraceCancelled    Event = "trace_cancelled"
	EventTracesListed      Event = "traces_listed"
	EventInventoryImported Event = "inventory_imported"
	EventInventoryUpdated  Event = "inventory_updated"
	EventInventoryExported Event = "inventory_exported"
	EventJoinTokensCreated Event = "join_tokens_created"
	EventCertificateIssued Event = "certificate_issued"
	EventAdministered      Event = "administration_requested"
	EventRequestRefused    Event = "request_refused"
	EventSignInFailed      Event = "sign_in_failed"
)

const (
	// A caller's reads of one trace are recorded once in each repeatedReadInterval, because clients poll.
	repeatedReadInterval = time.Minute
	maxRecentReadCount   = 100_000
	// The rate of failed sign-ins, and that of refusals, is limited so that a flood of them cannot fill the disk.
	failuresPerSecond = 20
	failureBurstCount = 1000
	maxForwardedBytes = 200
	maxReasonBytes    = 500
)

// AuditLog records who did what. A nil *AuditLog records nothing.
type AuditLog struct {
	logger *slog.Logger
	// group is nil if the output cannot be synced.
	group *groupSync

	mutex           sync.Mutex // Guards the fields below.
	recentReads     map[traceRead]bool
	recentReadsTime time.Time
	failuresByEvent map[Event]*failureLimiter
}

type traceRead struct{ caller, traceID string }

type failureLimiter struct {
	*rate.Limiter
	suppressedCount int
}

// NewAuditLog returns a log that writes each entry to logger at level info, with the message "audit".
func NewAuditLog(logger *slog.Logger) *AuditLog {
	return &AuditLog{logger: logger, recentReads: map[traceRead]bool{}, failuresByEvent: map[Event]*failureLimiter{
		EventSignInFailed:   {Limiter: rate.NewLimiter(failuresPerSecond, failureBurstCount)},
		EventRequestRefused: {Limiter: rate.NewLimiter(failuresPerSecond, failureBurstCount)},
	}}
}

// SetSync makes each entry wait for a later call of syncOutput, which is never called concurrently. It must precede the first entry.
func (a *AuditLog) SetSync(syncOutput func()) { a.group = &groupSync{syncOutput: syncOutput} }

// source is where a request came from.
type source struct{ address, forwardedFor string }

type sourceKey struct{}

// WithSource returns request with its origin in the context, for the entries that it causes.
func WithSource(request *http.Request) *http.Request {
	origin := source{address: request.RemoteAddr, forwardedFor: strings.Join(request.Header.Values("X-Forwarded-For"), ", ")}
	return request.WithContext(context.WithValue(request.Context(), sourceKey{}, origin))
}

// Record writes one entry, with the caller and the source of ctx.
func (a *AuditLog) Record(ctx context.Context, event Event, details ...slog.Attr) {
	if a == nil {
		return
	}
	attributes := append(make([]slog.Attr, 0, 8), slog.String("event", string(event)))
	if caller, isPresent := FromContext(ctx); isPresent {
		attributes = append(attributes, slog.String("caller", caller.Name))
	}
	if origin, isPresent := ctx.Value(sourceKey{}).(source); isPresent {
		attributes = append(attributes, slog.String("address", origin.address))
		if origin.forwardedFor != "" { // A proxy appends to the header, so its end is the part that the client cannot choose.
			attributes = append(attributes, slog.String("forwarded_for", origin.forwardedFor[max(0, len(origin.forwardedFor)-maxForwardedBytes):]))
		}
	}
	a.logger.LogAttrs(ctx, slog.LevelInfo, "audit", append(attributes, details...)...)
	if a.group != nil {
		a.group.waitForSync()
	}
}

// RecordUnconfirmed records a write that failed in a way which may not have stopped it, as when its caller has gone.
func (a *AuditLog) RecordUnconfirmed(ctx context.Context, event Event, details ...slog.Attr) {
	a.Record(ctx, event, append(details, slog.Bool("is_unconfirmed", true))...)
}

// RecordTrace records event for one trace.
func (a *AuditLog) RecordTrace(ctx context.Context, event Event, traceID, tenant string) {
	if a == nil || event == EventTraceRead && a.isRepeatedRead(ctx, traceID) {
		return
	}
	a.Record(ctx, event, slog.String("trace", traceID), slog.String("tenant", tenant))
}

func (a *AuditLog) isRepeatedRead(ctx context.Context, traceID string) bool {
	caller, _ := FromContext(ctx)
	read := traceRead{caller.Name, traceID}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if time.Since(a.recentReadsTime) >= repeatedReadInterval || len(a.recentReads) >= maxRecentReadCount {
		clear(a.recentReads)
		a.recentReadsTime = time.Now()
	}
	isRepeated := a.recentReads[read]
	a.recentReads[read] = true
	return isRepeated
}

// RecordRefusal records that an authenticated caller may not access resource.
func (a *AuditLog) RecordRefusal(ctx context.Context, resource string, cause error) {
	a.recordFailure(ctx, EventRequestRefused, cause, slog.String("resource", resource[:min(len(resource), maxReasonBytes)]))
}

// RecordFailedSignIn records a credential that was refused. cause must not contain the credential.
func (a *AuditLog) RecordFailedSignIn(ctx context.Context, cause error) {
	a.recordFailure(ctx, EventSignInFailed, cause)
}

// recordFailure leaves out entries beyond the rate limit. The next entry of that event has their number.
func (a *AuditLog) recordFailure(ctx context.Context, event Event, cause error, details ...slog.Attr) {
	if a == nil {
		return
	}
	a.mutex.Lock()
	limiter := a.failuresByEvent[event]
	isAllowed, suppressedCount := limiter.Allow(), limiter.suppressedCount
	if limiter.suppressedCount++; isAllowed {
		limiter.suppressedCount = 0
	}
	a.mutex.Unlock()
	if !isAllowed {
		return
	}
	if suppressedCount > 0 {
		details = append(details, slog.Int("suppressed_count", suppressedCount))
	}
	reason := cause.Error()
	a.Record(ctx, event, append(details, slog.String("reason", reason[:min(len(reason), maxReasonBytes)]))...)
}

// AuditedAuthenticator is an Authenticator that reports each token that it refuses.
type AuditedAuthenticator struct {
	Authenticator
	Audit *AuditLog
	// CountFailure is called for each refused token, also beyond the rate limit of Audit.
	CountFailure func()
}

// Authenticate implements Authenticator.
func (a AuditedAuthenticator) Authenticate(ctx context.Context, token string) (Identity, error) {
	identity, err := a.Authenticator.Authenticate(ctx, token)
	if err != nil && !errors.Is(err, ErrProviderUnavailable) {
		a.CountFailure()
		a.Audit.RecordFailedSignIn(ctx, err)
	}
	return identity, err
}
