package webhook

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"
	"golang.org/x/time/rate"

	"github.com/curiocloud/hoptrace/internal/storage/store"
	"github.com/curiocloud/hoptrace/internal/testutil/testrequire"
	"github.com/curiocloud/hoptrace/internal/util/contexttime"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// testSystem is a store, the verdicts 0 to verdictCount-1, and a destination, in virtual time.
type testSystem struct {
	t      *testing.T
	signer *standardwebhooks.Webhook

	mutex        sync.Mutex // Guards the fields below.
	cursor       store.WebhookCursor
	verdictCount int
	getStatus    func(controller, eventID string) int
	acceptedIDs  []string
}

func newTestSystem(t *testing.T) *testSystem {
	signer, err := standardwebhooks.NewWebhook(testSecret)
	testrequire.NoError(t, err)
	return &testSystem{t: t, signer: signer, getStatus: func(string, string) int { return http.StatusOK }}
}

// change applies apply, and lets duration pass.
func (s *testSystem) change(duration time.Duration, apply func()) {
	s.mutex.Lock()
	apply()
	s.mutex.Unlock()
	time.Sleep(duration)
}

func (s *testSystem) ReadWebhookCursor(context.Context, string) (store.WebhookCursor, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.cursor, nil
}

func (s *testSystem) WriteWebhookCursor(_ context.Context, _ string, cursor store.WebhookCursor) (int64, bool, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if cursor.Revision != s.cursor.Revision {
		return 0, false, nil
	}
	s.cursor = store.WebhookCursor{Value: cursor.Value, AcceptedHashes: cursor.AcceptedHashes, Revision: cursor.Revision + 1}
	return s.cursor.Revision, true, nil
}

func (s *testSystem) ListIncidents(context.Context, *connect.Request[pb.ListIncidentsRequest]) (*connect.Response[pb.ListIncidentsResponse], error) {
	return nil, errors.ErrUnsupported
}

func (s *testSystem) RewindResumeToken(context.Context, string) (string, bool, error) {
	return "3", true, nil
}

func (s *testSystem) FollowVerdicts(ctx context.Context, request *pb.WatchVerdictsRequest, handle func(*pb.WatchVerdictsResponse) error) error {
	nextIndex, err := strconv.Atoi(request.GetResumeToken())
	if err != nil && request.GetResumeToken() != "" {
		return connect.NewError(connect.CodeFailedPrecondition, err)
	}
	for startsNow := err != nil; ; startsNow = false {
		page := &pb.WatchVerdictsResponse{}
		s.change(0, func() {
			for ; nextIndex < s.verdictCount; nextIndex++ {
				if !startsNow {
					page.Traces = append(page.Traces, &pb.Trace{Id: strconv.Itoa(nextIndex)})
				}
			}
		})
		page.ResumeToken = strconv.Itoa(nextIndex)
		if err := handle(page); err != nil || !contexttime.Sleep(ctx, 300*time.Millisecond) {
			return errors.Join(err, ctx.Err())
		}
	}
}

type testTransport struct {
	*testSystem
	controller string
}

func (s testTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	body, _ := io.ReadAll(request.Body)
	if err := s.signer.Verify(body, request.Header); err != nil || request.URL.Path != "/hook" {
		s.t.Errorf("a request to %s has the signature error %v, expected a valid one to /hook", request.URL, err)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	eventID := request.Header.Get("Webhook-Id")
	status := s.getStatus(s.controller, eventID)
	if status == http.StatusOK {
		s.acceptedIDs = append(s.acceptedIDs, eventID)
	}
	return &http.Response{StatusCode: status, Body: http.NoBody, Header: http.Header{"Location": {"/elsewhere"}}}, nil
}

// startController returns after a second.
func (s *testSystem) startController(name string) (stop func()) {
	destination, logger := &Destination{URL: "https://example.com/hook", signer: s.signer}, slog.New(slog.DiscardHandler)
	feeds := &eventFeeds{destination, s, newSender(destination, logger, NewMetrics(nil))}
	feeds.sender.client.Transport = testTransport{s, name}
	ctx, cancel := context.WithCancel(s.t.Context())
	go runWithLease(ctx, s, "", logger, feeds.deliverVerdicts)
	time.Sleep(time.Second)
	return cancel
}

func (s *testSystem) expectAcceptedIDs(expectedIDs ...string) {
	s.t.Helper()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if slices.Sort(s.acceptedIDs); !slices.Equal(s.acceptedIDs, expectedIDs) {
		s.t.Errorf("accepted events = %q, expected %q", s.acceptedIDs, expectedIDs)
	}
}

func TestOneControllerDeliversAndAnotherContinuesAfterIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		system := newTestSystem(t)
		system.verdictCount = 1
		stopFirst := system.startController("first")
		system.startController("second")
		system.change(time.Minute, func() { system.verdictCount = 2 })
		stopFirst()
		system.change(2*leaseTimeout, func() { system.verdictCount = 4 })
		system.expectAcceptedIDs("verdict_1", "verdict_2", "verdict_3")
	})
}

func TestEventsWaitForADestinationThatIsDown(t *testing.T) {
	for _, status := range []int{http.StatusServiceUnavailable, http.StatusTooManyRequests, http.StatusUnauthorized, http.StatusNotFound, http.StatusTemporaryRedirect} {
		synctest.Test(t, func(t *testing.T) {
			system := newTestSystem(t)
			system.startController("first")
			system.change(time.Hour, func() { system.verdictCount, system.getStatus = 2, func(string, string) int { return status } })
			system.change(time.Minute, func() { system.getStatus = func(string, string) int { return http.StatusOK } })
			system.expectAcceptedIDs("verdict_0", "verdict_1")
		})
	}
}

func TestControllerThatCannotReachTheDestinationYields(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		system := newTestSystem(t)
		system.getStatus = func(controller, _ string) int {
			return map[string]int{"first": http.StatusBadGateway, "second": http.StatusOK}[controller]
		}
		system.startController("first")
		system.startController("second")
		system.change(80*time.Second, func() { system.verdictCount = 1 })
		system.expectAcceptedIDs("verdict_0")
	})
}

func TestRefusedEventHoldsUpNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		system := newTestSystem(t)
		system.getStatus = func(_, eventID string) int {
			return map[string]int{"verdict_0": http.StatusBadRequest, "verdict_1": http.StatusOK}[eventID]
		}
		system.startController("first")
		system.change(time.Second, func() { system.verdictCount = 1 })
		system.change(time.Second, func() { system.verdictCount = 2 })
		system.expectAcceptedIDs("verdict_1")
	})
}

func TestMoreRefusedEventsThanAreKeptHoldUpNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const refusedCount = 2*maxRefusedCount + 500
		system, lastID := newTestSystem(t), "verdict_"+strconv.Itoa(refusedCount)
		system.getStatus = func(_, eventID string) int {
			return map[bool]int{true: http.StatusOK, false: http.StatusUnprocessableEntity}[eventID == lastID]
		}
		system.startController("first")
		time.Sleep(time.Second)
		for count := 500; count < refusedCount; count += 500 {
			system.change(time.Second, func() { system.verdictCount = count })
		}
		system.change(time.Second, func() { system.verdictCount = refusedCount })
		system.change(time.Minute, func() { system.verdictCount = refusedCount + 1 })
		system.expectAcceptedIDs(lastID)
	})
}

func TestCursorFromBeforeARestoreIsReportedAndRewound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		system := newTestSystem(t)
		system.cursor, system.verdictCount = store.WebhookCursor{Value: []byte("foreign"), Revision: 7}, 5
		system.startController("first")
		time.Sleep(2 * leaseTimeout)
		system.change(time.Second, func() { system.verdictCount = 6 })
		system.expectAcceptedIDs(newOmission("3", nil).id, "verdict_3", "verdict_4", "verdict_5")
	})
}

func listVerdictIDs(count int) (ids []string) {
	for index := range count {
		ids = append(ids, "verdict_"+strconv.Itoa(index))
	}
	slices.Sort(ids)
	return ids
}

func TestEventsThatAreAllRefusedWaitAcrossACrash(t *testing.T) {
	for _, verdictCount := range []int{1, 50, maxRefusedCount + 50} {
		synctest.Test(t, func(t *testing.T) {
			system := newTestSystem(t)
			stopFirst := system.startController("first")
			system.startController("second")
			system.change(3*time.Minute, func() {
				system.verdictCount, system.getStatus = verdictCount, func(string, string) int { return http.StatusBadRequest }
			})
			stopFirst()
			time.Sleep(time.Minute)
			system.change(2*time.Minute, func() { system.getStatus = func(string, string) int { return http.StatusOK } })
			system.expectAcceptedIDs(listVerdictIDs(verdictCount)...)
		})
	}
}

func TestEventThatIsRefusedAmongAcceptedOnesIsCountedAsOmitted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		system := newTestSystem(t)
		system.getStatus = func(_, eventID string) int {
			return map[bool]int{true: http.StatusUnprocessableEntity, false: http.StatusOK}[eventID == "verdict_0"]
		}
		stopFirst := system.startController("first")
		system.startController("second")
		system.change(time.Second, func() { system.verdictCount = 1 })
		system.change(3*time.Second, func() { system.verdictCount = 2 })
		stopFirst()
		system.change(20*time.Second, func() {})
		system.change(2*time.Minute, func() { system.verdictCount = 3 })
		system.expectAcceptedIDs(newOmission("[verdict_0]", nil).id, "verdict_1", "verdict_2")
		system.change(0, func() {
			if string(system.cursor.Value) != "3" {
				t.Errorf("the cursor is %q, expected 3", system.cursor.Value)
			}
		})
	})
}

func TestDestinationWithARateLimitGetsEachEventOnce(t *testing.T) {
	// The longer interval ends each lease.
	for _, interval := range []time.Duration{time.Second, 2 * outageTimeout} {
		synctest.Test(t, func(t *testing.T) {
			const verdictCount = 100
			system, limiter := newTestSystem(t), rate.NewLimiter(rate.Every(interval), 1)
			system.getStatus = func(string, string) int {
				return map[bool]int{true: http.StatusOK, false: http.StatusTooManyRequests}[limiter.Allow()]
			}
			system.startController("first")
			system.startController("second")
			system.change(2*verdictCount*interval, func() { system.verdictCount = verdictCount })
			system.expectAcceptedIDs(listVerdictIDs(verdictCount)...)
		})
	}
}

func TestIncidentIsSentOnceUntilItRecurs(t *testing.T) {
	newSite := func(traceCount uint32) []*pb.Incident {
		return []*pb.Incident{{Site: &pb.LossSite{SwitchId: "router-1"}, TraceCount: traceCount}}
	}
	newZone := func(key, commonSwitchID string) []*pb.Incident {
		return []*pb.Incident{{
			Key: key, Unproven: &pb.Uncertainty{SwitchId: commonSwitchID}, RunningTraceCount: 9, CommonCause: &pb.CommonCause{Scope: pb.CauseScope_scope_zone, Zone: "a"},
		}}
	}
	deadSwitch := &pb.Uncertainty{Reason: pb.InconclusiveReason_hop_unreachable, SwitchId: "router-2"}
	var cursor *pb.StoredIncidentCursor
	var eventIDs []string
	for _, step := range []struct {
		name       string
		rows       []*pb.Incident
		eventCount int
	}{
		{"below the minimum", newSite(2), 0}, {"at the minimum", newSite(3), 1}, {"shrunk", newSite(1), 0}, {"grown again", newSite(8), 0},
		{"over", nil, 0}, {"recurred", newSite(3), 1},
		{"a zone", newZone("", "host-1"), 1}, {"the zone with other members", newZone("group_1", ""), 0},
		{"a switch that traces wait for", listRows(&pb.ListIncidentsResponse{UnreachableSwitches: []*pb.UnreachableSwitch{{SwitchId: "router-2", RunningTraceCount: 3}}}), 1},
		{"their verdicts", []*pb.Incident{{Unproven: deadSwitch, TraceCount: 3}}, 0},
	} {
		var events []event
		if events, cursor = selectNewIncidents(step.rows, cursor, 3); len(events) != step.eventCount {
			t.Fatalf("%s: %d events, expected %d", step.name, len(events), step.eventCount)
		}
		for _, event := range events {
			if slices.Contains(eventIDs, event.id) {
				t.Errorf("%s: the ID %s was used before", step.name, event.id)
			}
			eventIDs = append(eventIDs, event.id)
		}
	}
}
