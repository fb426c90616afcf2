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
	"time"

	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"
	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/curiocloud/hoptrace/internal/util/contexttime"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const (
	requestTimeout = 10 * time.Second
	// maxRequestCount concurrent requests keep up with 3,000 verdicts a second if the destination answers in 10 ms.
	maxRequestCount = 32
	// After maxAttemptCount attempts, which take about a minute, the controller gives up its lease and the next holder tries.
	maxAttemptCount  = 8
	firstRetryDelay  = 500 * time.Millisecond
	maxRetryAfter    = 10 * time.Minute
	maxResponseBytes = 64 << 10
)

// refusalStatuses say that the destination will never accept this event. Repeating it would hold up all later ones.
var refusalStatuses = []int{http.StatusBadRequest, http.StatusRequestEntityTooLarge, http.StatusUnprocessableEntity}

// event has the same id whenever it is sent.
type event struct {
	id   string
	body *pb.WebhookEvent
}

// sender signs and posts events as the Standard Webhooks specification says.
type sender struct {
	destination *Destination
	client      *http.Client
	logger      *slog.Logger
	metrics     *Metrics
	failureLog  rate.Sometimes
}

func newSender(destination *Destination, logger *slog.Logger, metrics *Metrics) *sender {
	return &sender{destination: destination, logger: logger, metrics: metrics, failureLog: rate.Sometimes{Interval: 10 * time.Second}, client: &http.Client{
		Transport: &http.Transport{
			Proxy: http.ProxyFromEnvironment, TLSClientConfig: destination.tlsConfig, MaxIdleConnsPerHost: maxRequestCount, IdleConnTimeout: time.Minute,
		},
		// A redirect would send tenants' data to an address that no admin has named.
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
		Timeout:       requestTimeout,
	}}
}

// sendEvents returns nil once the destination has accepted or refused each of events.
func (s *sender) sendEvents(ctx context.Context, events ...event) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxRequestCount)
	for _, event := range events {
		group.Go(func() error { return s.sendEvent(ctx, event) })
	}
	return group.Wait()
}

func (s *sender) sendEvent(ctx context.Context, event event) error {
	body, err := protojson.MarshalOptions{UseProtoNames: true}.Marshal(event.body)
	if err != nil {
		return fmt.Errorf("encode event %s: %w", event.id, err)
	}
	for attempt := 0; ctx.Err() == nil; attempt++ {
		status, retryAfter, err := s.post(ctx, event.id, body)
		switch {
		case err == nil && status >= http.StatusOK && status < http.StatusMultipleChoices:
			s.metrics.deliveredCount.Inc()
			return nil
		case slices.Contains(refusalStatuses, status):
			s.metrics.refusedCount.Inc()
			s.logger.Error("a webhook has refused an event, which is not sent again", "event_id", event.id, "status", status)
			return nil
		case ctx.Err() != nil:
			return ctx.Err()
		case err == nil:
			err = fmt.Errorf("the status is %d, expected 2xx", status)
		}
		s.metrics.failedCount.Inc()
		s.failureLog.Do(func() {
			s.logger.Warn("a request to a webhook has failed, and is repeated", "event_id", event.id, "error", err)
		})
		if attempt+1 == maxAttemptCount {
			return fmt.Errorf("send event %s: %w", event.id, err)
		}
		contexttime.Sleep(ctx, max(firstRetryDelay<<attempt, retryAfter))
	}
	return ctx.Err()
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
	_, _ = io.CopyN(io.Discard, response.Body, maxResponseBytes)                // It lets the connection be reused.
	seconds, _ := strconv.ParseUint(response.Header.Get("Retry-After"), 10, 32) // A date gives 0.
	return response.StatusCode, min(time.Duration(seconds)*time.Second, maxRetryAfter), nil
}
