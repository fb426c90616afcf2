package webhook

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"
	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/curiocloud/hoptrace/internal/util/contexttime"
	"github.com/curiocloud/hoptrace/internal/util/externalproxy"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const (
	requestTimeout = 10 * time.Second
	// maxRequestCount concurrent requests keep up with 3,000 verdicts a second if the destination answers in 10 ms.
	maxRequestCount = 32
	// After outageTimeout in which no request has succeeded, the controller gives up its lease and the next holder tries.
	outageTimeout    = time.Minute
	firstRetryDelay  = 500 * time.Millisecond
	maxRetryAfter    = 10 * time.Minute
	maxResponseBytes = 64 << 10
)

// refusalStatuses may mean that the destination will never accept this event, so later events do not wait for it.
var refusalStatuses = []int{http.StatusBadRequest, http.StatusRequestEntityTooLarge, http.StatusUnprocessableEntity}

// event has the same id whenever it is sent.
type event struct {
	id   string
	body *pb.WebhookEvent
}

func (e event) hashID() uint64 { return xxhash.Sum64String(e.id) }

// sender signs and posts events as the Standard Webhooks specification says.
type sender struct {
	destination *Destination
	client      *http.Client
	logger      *slog.Logger
	metrics     *Metrics
	failureLog  rate.Sometimes
	// retrySlot lets one event at a time be repeated, so that a destination that is failing or limits its rate gets few requests.
	retrySlot     *semaphore.Weighted
	acceptedCount atomic.Uint64
}

func newSender(destination *Destination, logger *slog.Logger, metrics *Metrics) *sender {
	client := &http.Client{
		Transport: &http.Transport{
			Proxy: externalproxy.Select, TLSClientConfig: destination.tlsConfig, MaxIdleConnsPerHost: maxRequestCount, IdleConnTimeout: time.Minute,
		},
		// A redirect would send tenants' data to an address that no admin has named.
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
		Timeout:       requestTimeout,
	}
	return &sender{
		destination: destination, client: client, logger: logger, metrics: metrics, failureLog: rate.Sometimes{Interval: 10 * time.Second}, retrySlot: semaphore.NewWeighted(1),
	}
}

// sendEvents returns once the destination has accepted or refused each of events. It calls handleAccepted concurrently.
func (s *sender) sendEvents(ctx context.Context, events []event, handleAccepted func(event)) (isAccepted []bool, err error) {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxRequestCount)
	isAccepted = make([]bool, len(events))
	for index, event := range events {
		group.Go(func() (err error) {
			if isAccepted[index], err = s.sendEvent(ctx, event); isAccepted[index] {
				handleAccepted(event)
			}
			return err
		})
	}
	return isAccepted, group.Wait()
}

// sendEvent returns false and nil if the destination has refused event.
func (s *sender) sendEvent(ctx context.Context, event event) (isAccepted bool, err error) {
	body, err := protojson.MarshalOptions{UseProtoNames: true}.Marshal(event.body)
	if err != nil {
		return false, fmt.Errorf("encode event %s: %w", event.id, err)
	}
	isAccepted, retryTime, failure := s.tryEvent(ctx, event.id, body, firstRetryDelay)
	if failure == nil {
		return isAccepted, nil
	}
	if err := s.retrySlot.Acquire(ctx, 1); err != nil {
		return false, err
	}
	defer s.retrySlot.Release(1)
	delay, outageStart, acceptedCount := firstRetryDelay, time.Now(), s.acceptedCount.Load()
	for contexttime.Sleep(ctx, time.Until(retryTime)) {
		if currentCount := s.acceptedCount.Load(); currentCount != acceptedCount {
			delay, outageStart, acceptedCount = firstRetryDelay, time.Now(), currentCount
		} else if delay *= 2; time.Since(outageStart) >= outageTimeout {
			return false, fmt.Errorf("send event %s: %w", event.id, failure)
		}
		if isAccepted, retryTime, failure = s.tryEvent(ctx, event.id, body, delay); failure == nil {
			return isAccepted, nil
		}
	}
	return false, ctx.Err()
}

// tryEvent makes one request. failure is nil if the destination has accepted or refused it. Otherwise retryTime is after minDelay.
func (s *sender) tryEvent(ctx context.Context, id string, body []byte, minDelay time.Duration) (isAccepted bool, retryTime time.Time, failure error) {
	if ctx.Err() != nil {
		return false, retryTime, ctx.Err()
	}
	status, retryAfter, err := s.post(ctx, id, body)
	switch {
	case err == nil && status >= http.StatusOK && status < http.StatusMultipleChoices:
		s.metrics.deliveredCount.Inc()
		s.acceptedCount.Add(1)
		return true, retryTime, nil
	case ctx.Err() != nil:
		return false, retryTime, ctx.Err()
	case err == nil:
		err = fmt.Errorf("the status is %d, expected 2xx", status)
	}
	s.metrics.failedCount.Inc()
	s.failureLog.Do(func() {
		s.logger.Warn("a request to a webhook has failed, and is repeated", "event_id", id, "error", err)
	})
	if slices.Contains(refusalStatuses, status) {
		return false, retryTime, nil
	}
	return false, time.Now().Add(max(minDelay, retryAfter)), err
}

// post returns errors without the URL, which may have a secret.
func (s *sender) post(ctx context.Context, id string, body []byte) (status int, retryAfter time.Duration, err error) {
	now := time.Now()
	signature, err := s.destination.signer.Sign(id, now, body)
	if err != nil {
		return 0, 0, err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, s.destination.URL, bytes.NewReader(body))
	if err != nil {
		return 0, 0, errors.New("the URL is invalid")
	}
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set(standardwebhooks.HeaderWebhookID, id)
	request.Header.Set(standardwebhooks.HeaderWebhookTimestamp, strconv.FormatInt(now.Unix(), 10))
	request.Header.Set(standardwebhooks.HeaderWebhookSignature, signature)
	response, err := s.client.Do(request)
	if urlError, isURLError := errors.AsType[*url.Error](err); isURLError {
		return 0, 0, urlError.Err
	}
	defer response.Body.Close()
	_, _ = io.CopyN(io.Discard, response.Body, maxResponseBytes) // It lets the connection be reused.
	return response.StatusCode, min(parseRetryAfter(response.Header.Get("Retry-After")), maxRetryAfter), nil
}

// parseRetryAfter returns 0 unless value is a number of seconds or a date.
func parseRetryAfter(value string) time.Duration {
	if date, err := http.ParseTime(value); err == nil {
		return time.Until(date)
	}
	seconds, _ := strconv.ParseUint(value, 10, 32)
	return time.Duration(seconds) * time.Second
}
