// Package webhook sends verdicts and new incidents to the destinations that an admin has configured, at least once.
// It only reads what the API serves, so no trace waits for it.
package webhook

import (
	"context"
	"log/slog"
	"slices"
	"sync"

	"connectrpc.com/connect"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/curiocloud/hoptrace/internal/security/auth"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// Source is the API of a controller. Each method takes the caller from its context.
type Source interface {
	FollowVerdicts(ctx context.Context, request *pb.WatchVerdictsRequest, handle func(*pb.WatchVerdictsResponse) error) error
	RewindResumeToken(ctx context.Context, token string) (rewound string, followsGap bool, err error)
	ListIncidents(context.Context, *connect.Request[pb.ListIncidentsRequest]) (*connect.Response[pb.ListIncidentsResponse], error)
}

// Config configures Run.
type Config struct {
	Destinations []*Destination
	Source       Source
	Store        CursorStore
	Logger       *slog.Logger
	Metrics      *Metrics
}

// Metrics counts the requests to webhooks.
type Metrics struct{ deliveredCount, refusedCount, failedCount prometheus.Counter }

// NewMetrics registers the metrics with registerer, unless that is nil.
func NewMetrics(registerer prometheus.Registerer) *Metrics {
	requests := promauto.With(registerer).NewCounterVec(prometheus.CounterOpts{
		Name: "hoptrace_controller_webhook_requests_total", Help: "Requests to webhooks. A failed one is repeated; refused counts the events that were then skipped.",
	}, []string{"result"})
	return &Metrics{requests.WithLabelValues("delivered"), requests.WithLabelValues("refused"), requests.WithLabelValues("failed")}
}

// Run competes with the other controllers for each kind of event of each destination, and delivers those that it wins, until ctx ends.
func Run(ctx context.Context, config Config) {
	var workers sync.WaitGroup
	defer workers.Wait()
	for _, destination := range config.Destinations {
		logger := config.Logger.With("webhook", destination.Name)
		ctx := auth.NewContext(ctx, auth.Identity{Name: "webhook:" + destination.Name, Role: auth.RoleViewer, Tenants: destination.Tenants})
		for _, event := range slices.Compact(slices.Sorted(slices.Values(destination.Events))) {
			feeds := &eventFeeds{destination, config.Source, newSender(destination, logger, config.Metrics)}
			deliver := feeds.deliverVerdicts
			if event == incidentEvent {
				deliver = feeds.deliverIncidents
			}
			workers.Go(func() {
				defer feeds.sender.client.CloseIdleConnections()
				runWithLease(ctx, config.Store, destination.formatCursorName(event), logger.With("event", event), deliver)
			})
		}
	}
}

// ListVerdictCursorNames returns the names in the store of the cursors that follow the verdicts.
func ListVerdictCursorNames(destinations []*Destination) (names []string) {
	for _, destination := range destinations {
		if slices.Contains(destination.Events, verdictEvent) {
			names = append(names, destination.formatCursorName(verdictEvent))
		}
	}
	return names
}

func (d *Destination) formatCursorName(event string) string { return d.Name + "/" + event }

// eventFeeds has the events of one destination.
type eventFeeds struct {
	destination *Destination
	source      Source
	sender      *sender
}
