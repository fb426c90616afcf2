package enrolment

import (
	"cmp"
	"context"
	"math"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/curiocloud/hoptrace/internal/util/contexttime"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const (
	defaultListLimit = 50
	// surveyInterval is long because a survey reads the enrolment of every switch.
	surveyInterval = 5 * time.Minute
)

type metrics struct {
	issuedCertificates, refusedCheckIns prometheus.Counter
	enrolledSwitches, earliestExpiry    prometheus.Gauge
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	const prefix = "hoptrace_controller_"
	factory := promauto.With(registerer)
	m := &metrics{
		issuedCertificates: factory.NewCounter(prometheus.CounterOpts{Name: prefix + "issued_certificates_total", Help: "Certificates that this controller issued to switches."}),
		refusedCheckIns:    factory.NewCounter(prometheus.CounterOpts{Name: prefix + "refused_check_ins_total", Help: "Check-ins of switches whose credential or key was refused."}),
		enrolledSwitches:   factory.NewGauge(prometheus.GaugeOpts{Name: prefix + "enrolled_switches", Help: "Switches of the inventory that have reported a certificate."}),
		earliestExpiry: factory.NewGauge(prometheus.GaugeOpts{
			Name: prefix + "switch_certificate_expiry_timestamp_seconds", Help: "Unix time at which the first certificate of an enrolled switch expires; +Inf without any.",
		}),
	}
	m.earliestExpiry.Set(math.Inf(1))
	return m
}

// Run keeps the gauges of the fleet's certificates current until ctx ends.
func (s *Service) Run(ctx context.Context) {
	for isRunning := s.config.Enroller != nil; isRunning; isRunning = contexttime.Sleep(ctx, surveyInterval) {
		if _, err := s.surveyFleet(ctx); err != nil && ctx.Err() == nil {
			s.config.Logger.Warn("cannot read the expiry of the switches' certificates", "error", err)
		}
	}
}

// getExpirySeconds returns +Inf for a switch that has reported no certificate.
func getExpirySeconds(enrolment *pb.Enrolment) float64 {
	if enrolment.GetExpiryTime() == nil {
		return math.Inf(1)
	}
	return float64(enrolment.GetExpiryTime().GetSeconds())
}

// surveyFleet returns every switch, and sets the gauges.
func (s *Service) surveyFleet(ctx context.Context) (*pb.ListEnrolmentsResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	enrolments, err := s.config.Store.ListEnrolments(ctx)
	if err != nil {
		return nil, err
	}
	slices.SortFunc(enrolments, func(a, b *pb.Enrolment) int {
		return cmp.Or(cmp.Compare(getExpirySeconds(a), getExpirySeconds(b)), strings.Compare(a.GetSwitchId(), b.GetSwitchId()))
	})
	survey, earliestExpiry := &pb.ListEnrolmentsResponse{Enrolments: enrolments, SwitchCount: uint64(len(enrolments))}, math.Inf(1)
	for _, enrolment := range enrolments {
		if enrolment.GetExpiryTime() != nil {
			survey.EnrolledSwitchCount++
			earliestExpiry = min(earliestExpiry, getExpirySeconds(enrolment))
		}
	}
	s.metrics.enrolledSwitches.Set(float64(survey.GetEnrolledSwitchCount()))
	s.metrics.earliestExpiry.Set(earliestExpiry)
	return survey, nil
}

// ListEnrolments implements EnrolmentService.
func (s *Service) ListEnrolments(ctx context.Context, request *connect.Request[pb.ListEnrolmentsRequest]) (*connect.Response[pb.ListEnrolmentsResponse], error) {
	survey, err := s.surveyFleet(ctx)
	if err != nil {
		return nil, connect.NewError(connect.CodeUnavailable, err)
	}
	if switchIDs := slices.Sorted(slices.Values(request.Msg.GetSwitchIds())); len(switchIDs) > 0 {
		storeContext, cancel := context.WithTimeout(ctx, storeTimeout)
		defer cancel()
		if err := s.requireSwitches(storeContext, connect.CodeNotFound, switchIDs...); err != nil {
			return nil, err
		}
		survey.Enrolments = slices.DeleteFunc(survey.Enrolments, func(enrolment *pb.Enrolment) bool {
			_, isSelected := slices.BinarySearch(switchIDs, enrolment.GetSwitchId())
			return !isSelected
		})
	}
	survey.Enrolments = survey.Enrolments[:min(len(survey.Enrolments), int(cmp.Or(request.Msg.GetLimit(), defaultListLimit)))]
	restoreID, err := s.readRequiredRestoreID(ctx)
	if err != nil {
		return nil, err
	}
	for _, enrolment := range survey.Enrolments {
		enrolment.NeedsJoin = needsJoin(enrolment, restoreID)
		enrolment.IsRevoked = s.config.Enroller.IsRevoked(enrolment.GetKeyHash())
		enrolment.IsUntrusted = enrolment.GetExpiryTime() != nil && !s.config.Enroller.TrustsIssuer(enrolment.GetIssuer(), enrolment.GetKeyTime().AsTime())
	}
	return connect.NewResponse(survey), nil
}
