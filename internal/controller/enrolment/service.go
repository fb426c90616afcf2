// Package enrolment serves EnrolmentService: join tokens, the certificates of switches, and their expiry.
package enrolment

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"time"

	"connectrpc.com/connect"
	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/curiocloud/hoptrace/internal/security/auth"
	"github.com/curiocloud/hoptrace/internal/security/pki"
	"github.com/curiocloud/hoptrace/internal/security/rpclimit"
	"github.com/curiocloud/hoptrace/internal/storage/store"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
	"github.com/curiocloud/hoptrace/proto/hoptrace/v1/hoptracev1connect"
)

// MaxTokenCount is the most join tokens of one request.
const MaxTokenCount = 1000

const (
	defaultTokenValidity = time.Hour
	maxTokenValidity     = 7 * 24 * time.Hour
	storeTimeout         = 10 * time.Second
	maxCheckInBytes      = 16 << 10
	maxAdminRequestBytes = 512 << 10
	// maxStoringCount bounds the check-ins that use the store at once, so that a fleet that starts together does not
	// delay traces.
	maxStoringCount = 32
)

// Config configures a Service.
type Config struct {
	Store *store.Store
	// Enroller is nil if enrolment is off.
	Enroller *pki.Enroller
	// RequiresJoinAfterRestore keeps a key that was replaced after the backup from ever renewing. It is off by default, because each
	// restore then needs a new token at every switch. Turn it on if provisioning is automatic; see journal/trust-bounds.md.
	RequiresJoinAfterRestore bool
	Audit                    *auth.AuditLog
	Logger                   *slog.Logger
	Registerer               prometheus.Registerer
}

// Service implements EnrolmentService.
type Service struct {
	config       Config
	metrics      *metrics
	storingSlots chan struct{}
}

// NewService returns the service. Its metrics follow the store while Run runs.
func NewService(config Config) *Service {
	return &Service{config: config, metrics: newMetrics(config.Registerer), storingSlots: make(chan struct{}, maxStoringCount)}
}

// Handler serves CheckIn and ListRevocations to everyone, and the other methods to the admins of authenticator.
func (s *Service) Handler(authenticator auth.Authenticator) http.Handler {
	errorWriter := connect.NewErrorWriter()
	requireEnroller := func(next http.Handler) http.Handler {
		if s.config.Enroller != nil {
			return next
		}
		return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			err := connect.NewError(connect.CodeFailedPrecondition, errors.New("enrolment is off on this controller; start it with --enrolment-directory"))
			_ = errorWriter.Write(writer, request, err) // Fails only if the caller has disconnected.
		})
	}
	mux := http.NewServeMux()
	_, checkInHandler := hoptracev1connect.NewEnrolmentServiceHandler(s, rpclimit.NewHandlerOptions(maxCheckInBytes, maxCheckInBytes))
	mux.Handle(hoptracev1connect.EnrolmentServiceCheckInProcedure, requireEnroller(checkInHandler))
	mux.Handle(hoptracev1connect.EnrolmentServiceListRevocationsProcedure, requireEnroller(checkInHandler))
	path, adminHandler := hoptracev1connect.NewEnrolmentServiceHandler(s, rpclimit.NewHandlerOptions(maxAdminRequestBytes, maxAdminRequestBytes))
	mux.Handle(path, auth.NewMiddleware(auth.RequireRole(requireEnroller(adminHandler), auth.RoleAdmin, s.config.Audit), authenticator))
	return mux
}

// CreateJoinTokens implements EnrolmentService.
func (s *Service) CreateJoinTokens(
	ctx context.Context, request *connect.Request[pb.CreateJoinTokensRequest],
) (*connect.Response[pb.CreateJoinTokensResponse], error) {
	switchIDs, validity := request.Msg.GetSwitchIds(), defaultTokenValidity
	if len(switchIDs) == 0 || len(switchIDs) > MaxTokenCount {
		return nil, connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("switch_ids has %d items, expected 1 to %d", len(switchIDs), MaxTokenCount))
	}
	if request.Msg.GetValidity() != nil {
		validity = request.Msg.GetValidity().AsDuration()
	}
	if validity <= 0 || validity > maxTokenValidity {
		return nil, connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("validity is %s, expected more than 0 and at most %s", validity, maxTokenValidity))
	}
	storeContext, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	if err := s.requireSwitches(storeContext, connect.CodeInvalidArgument, switchIDs...); err != nil {
		return nil, err
	}
	enroller, err := s.reloadEnroller(ctx)
	if err != nil {
		return nil, err
	}
	expiry := time.Now().Add(validity)
	response := &pb.CreateJoinTokensResponse{ExpiryTime: timestamppb.New(expiry)}
	for _, switchID := range switchIDs {
		response.JoinTokens = append(response.JoinTokens, enroller.CreateJoinToken(switchID, expiry))
	}
	s.config.Audit.Record(ctx, auth.EventJoinTokensCreated, slog.Any("switches", switchIDs), slog.Time("expiry", expiry))
	return connect.NewResponse(response), nil
}

// reloadEnroller reads the enrolment directory again, so that an authority which has been replaced signs nothing more.
func (s *Service) reloadEnroller(ctx context.Context) (*pki.Enroller, error) {
	enroller, err := s.config.Enroller.Reload()
	if err != nil {
		s.config.Logger.Error("cannot load the enrolment authority", "error", err)
		return nil, connect.NewError(connect.CodeUnavailable, errors.New("this controller has no trusted enrolment authority; see its log"))
	}
	restoreID, err := s.readRequiredRestoreID(ctx)
	enroller.BindTokens(restoreID)
	return enroller, err
}

// requireSwitches returns an error with code unless the inventory has every one of switchIDs.
func (s *Service) requireSwitches(ctx context.Context, code connect.Code, switchIDs ...string) error {
	current, err := s.config.Store.ReadInventory(ctx)
	if err != nil {
		return connect.NewError(connect.CodeUnavailable, err)
	}
	for _, switchID := range switchIDs {
		entry, err := current.GetSwitch(ctx, switchID)
		if err != nil {
			return connect.NewError(connect.CodeUnavailable, err)
		}
		if entry == nil {
			return connect.NewError(code, fmt.Errorf("switch %.80q is not in the inventory", switchID))
		}
	}
	return nil
}

// CheckIn implements EnrolmentService.
func (s *Service) CheckIn(ctx context.Context, request *connect.Request[pb.CheckInRequest]) (*connect.Response[pb.CheckInResponse], error) {
	certificate, err := s.checkIn(ctx, request.Msg)
	switch code := connect.CodeOf(err); {
	case err == nil:
		return connect.NewResponse(&pb.CheckInResponse{Certificate: certificate}), nil
	case code == connect.CodeUnauthenticated || code == connect.CodePermissionDenied:
		s.metrics.refusedCheckIns.Inc()
		s.config.Audit.RecordFailedSignIn(ctx, err)
	}
	return nil, err
}

func (s *Service) checkIn(ctx context.Context, request *pb.CheckInRequest) (certificate []byte, err error) {
	enroller, err := s.reloadEnroller(ctx)
	if err != nil {
		return nil, err
	}
	var applicant *pki.Applicant
	if request.GetCertificate() != nil {
		applicant, err = enroller.AuthenticateRenewal(request.GetSigningRequest(), request.GetCertificate())
	} else {
		applicant, err = enroller.AuthenticateJoin(request.GetSigningRequest(), request.GetJoinToken())
	}
	if err != nil {
		return nil, connect.NewError(connect.CodeUnauthenticated, err)
	}
	isDeferred, err := s.storeApplicant(ctx, applicant)
	if err == nil && isDeferred && applicant.Expiry.IsZero() {
		err = connect.NewError(connect.CodePermissionDenied, fmt.Errorf("switch %q used its join token before a restore; it needs a new one", applicant.SwitchID))
	}
	if err != nil || isDeferred || !applicant.NeedsCertificate {
		return nil, err
	}
	if certificate, err = enroller.Certify(applicant); err != nil {
		return nil, connect.NewError(connect.CodeInternal, err)
	}
	s.metrics.issuedCertificates.Inc()
	s.config.Audit.Record(ctx, auth.EventCertificateIssued,
		slog.String("switch", applicant.SwitchID), slog.String("key_hash", applicant.KeyHash), slog.Bool("is_renewal", !applicant.Expiry.IsZero()))
	return certificate, nil
}

func (s *Service) storeApplicant(ctx context.Context, applicant *pki.Applicant) (isRenewalDeferred bool, _ error) {
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	select {
	case s.storingSlots <- struct{}{}:
		defer func() { <-s.storingSlots }()
	case <-ctx.Done():
		return false, connect.NewError(connect.CodeUnavailable, errors.New("too many switches are checking in"))
	}
	if err := s.requireSwitches(ctx, connect.CodePermissionDenied, applicant.SwitchID); err != nil {
		return false, err
	}
	restoreID, err := s.config.Store.ReadRestoreID(ctx)
	if err != nil {
		return false, connect.NewError(connect.CodeUnavailable, err)
	}
	err = s.config.Store.UpdateEnrolment(ctx, applicant.SwitchID, func(enrolment *pb.Enrolment) error {
		if s.config.RequiresJoinAfterRestore && !applicant.Expiry.IsZero() && needsJoin(enrolment, restoreID) {
			return connect.NewError(connect.CodePermissionDenied, fmt.Errorf("switch %q has not joined since the restore; it needs a new join token", applicant.SwitchID))
		}
		if err := applyAgentAddress(enrolment, applicant, s.config.Store.GetAgentAddress(applicant.SwitchID)); err != nil {
			return err
		}
		isRenewalDeferred = deferRenewal(enrolment, applicant, restoreID, 2*pki.GetCheckInInterval(s.config.Enroller.GetValidity()), time.Now())
		return applyCheckIn(enrolment, applicant, time.Now())
	})
	if _, isRefusal := errors.AsType[*connect.Error](err); err != nil && !isRefusal {
		return false, connect.NewError(connect.CodeUnavailable, err)
	}
	return isRenewalDeferred, err
}

// applyAgentAddress refuses the key of a retired host whose ID the inventory has given to a host at another address. A switch
// that returns at its old address was removed by mistake, and keeps its key. address is empty if it has not been loaded yet.
func applyAgentAddress(enrolment *pb.Enrolment, applicant *pki.Applicant, address string) error {
	hasNewToken := applicant.Expiry.IsZero() && applicant.CredentialTime.After(enrolment.GetKeyTime().AsTime())
	if enrolment.GetWasRemoved() && enrolment.GetKeyHash() == applicant.KeyHash && enrolment.GetAgentAddress() != address && !hasNewToken {
		return connect.NewError(connect.CodePermissionDenied, fmt.Errorf("switch %q was retired with this key; it needs a new join token", applicant.SwitchID))
	}
	enrolment.WasRemoved, enrolment.AgentAddress = false, address
	return nil
}

// applyCheckIn keeps one key for each switch. A key replaces another only with a credential that was issued after the other
// was first seen. A join token therefore admits one key, and a replaced key cannot renew its certificate.
func applyCheckIn(enrolment *pb.Enrolment, applicant *pki.Applicant, now time.Time) error {
	if enrolment.GetKeyHash() != applicant.KeyHash {
		keyTime := enrolment.GetKeyTime()
		if applicant.Expiry.IsZero() && enrolment.GetFirstSeenTime().AsTime().After(keyTime.AsTime()) {
			keyTime = enrolment.GetFirstSeenTime()
		}
		if keyTime != nil && !applicant.CredentialTime.After(keyTime.AsTime()) {
			return connect.NewError(connect.CodePermissionDenied, fmt.Errorf("switch %q has had another key since %s; it needs a join token that was created later",
				applicant.SwitchID, keyTime.AsTime().Format(time.RFC3339)))
		}
		enrolment.FirstSeenTime = timestamppb.New(now)
		// The clock of the credential's issuer may be ahead. The first certificate of a switch without an enrolment, as after
		// a restore, may be that of a replaced key, and must yield to a later one.
		if applicant.CredentialTime.After(now) || enrolment.GetKeyHash() == "" && !applicant.Expiry.IsZero() {
			now = applicant.CredentialTime
		}
		enrolment.KeyHash, enrolment.KeyTime, enrolment.ExpiryTime = applicant.KeyHash, timestamppb.New(now), nil
	}
	if !applicant.Expiry.IsZero() {
		enrolment.ExpiryTime, enrolment.Issuer = timestamppb.New(applicant.Expiry), applicant.Issuer
	} else if applicant.CredentialTime.After(enrolment.GetKeyTime().AsTime()) {
		// The known key has used this join token.
		enrolment.KeyTime = timestamppb.New(applicant.CredentialTime)
	}
	return nil
}
