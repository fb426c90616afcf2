package agenttls

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"strings"
	"time"

	"connectrpc.com/connect"
	"github.com/spf13/pflag"

	"github.com/curiocloud/hoptrace/internal/security/pki"
	"github.com/curiocloud/hoptrace/internal/util/contexttime"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
	"github.com/curiocloud/hoptrace/proto/hoptrace/v1/hoptracev1connect"
)

const (
	checkInTimeout   = 20 * time.Second
	minRetryDelay    = time.Second
	maxRetryDelay    = 5 * time.Minute
	maxResponseBytes = 64 << 10
)

// Enrolment lets a switch make its own key, and get and renew its certificate from the controllers. With the zero value,
// the switch uses the files that an operator provides.
type Enrolment struct {
	// Controllers are the host:port of the controllers' API.
	Controllers []string
	// JoinTokenFile is read while the switch has no certificate that the controllers accept. It may be absent otherwise.
	JoinTokenFile string
	// Logger defaults to slog.Default().
	Logger *slog.Logger
}

// RegisterFlags adds the flags that set e.
func (e *Enrolment) RegisterFlags(flags *pflag.FlagSet) {
	flags.StringSliceVar(&e.Controllers, "enrolment-server", nil, "`host:port,...` of the controllers that issue and renew the certificate (default: the files are managed by hand)")
	flags.StringVar(&e.JoinTokenFile, "join-token-file", "", "`file` with the token from 'hoptrace enrolment token'; needed until the switch has a certificate")
}

// StartServer is LoadServer for a switch that may enrol. certificateDirectory then needs only ca.pem, and must be writable.
//
// With a valid certificate it returns at once. Without one it retries until a controller has issued one or has refused
// the switch. It then renews the certificate and fetches revocations in the background, until ctx ends or Close is called.
func StartServer(ctx context.Context, certificateDirectory, switchID string, enrolment Enrolment) (*Server, error) {
	server, err := LoadServer(certificateDirectory, switchID)
	if len(enrolment.Controllers) == 0 {
		if enrolment.JoinTokenFile != "" {
			return nil, errors.New("a join token file is given without controllers, expected --enrolment-server too")
		}
		return server, err
	}
	for _, address := range enrolment.Controllers {
		if _, _, err := net.SplitHostPort(address); err != nil {
			return nil, fmt.Errorf("a controller's address is %q, expected HOST:PORT", address)
		}
	}
	enrolment.Logger = cmp.Or(enrolment.Logger, slog.Default())
	client := &enrolmentClient{Enrolment: enrolment, directory: certificateDirectory, switchID: switchID}
	poller := &revocationPoller{enrolmentClient: client}
	var delay, pollDelay time.Duration
	if err != nil {
		if delay, err = client.checkInWithRetries(ctx, isTransient); err != nil {
			return nil, fmt.Errorf("enrol switch %q: %w", switchID, err)
		}
		pollDelay = poller.pollControllers(ctx)
		if server, err = LoadServer(certificateDirectory, switchID); err != nil {
			return nil, err
		}
	}
	ctx, server.stopRenewal = context.WithCancel(ctx)
	server.renewal.Go(func() { poller.runPolls(ctx, pollDelay) })
	server.renewal.Go(func() {
		for client.waitForCheckIn(ctx, delay) {
			delay, _ = client.checkInWithRetries(ctx, func(error) bool { return true }) // It fails only when ctx ends.
		}
	})
	return server, nil
}

type enrolmentClient struct {
	Enrolment
	directory, switchID string
}

// waitForCheckIn returns true after delay, or sooner once the switch's own ca.pem no longer accepts its certificate. It returns false when ctx ends.
func (c *enrolmentClient) waitForCheckIn(ctx context.Context, delay time.Duration) bool {
	const checkInterval = 5 * time.Second
	for ; delay > checkInterval; delay -= checkInterval {
		if !contexttime.Sleep(ctx, checkInterval) {
			return false
		}
		if _, err := pki.LoadCredentials(c.directory, pki.RoleAgent); err != nil {
			return true
		}
	}
	return contexttime.Sleep(ctx, delay)
}

// isTransient reports whether err came from the network or from a controller that could not decide.
func isTransient(err error) bool {
	_, isCallError := errors.AsType[*connect.Error](err)
	return isCallError && !isRefusal(err)
}

func isRefusal(err error) bool {
	code := connect.CodeOf(err)
	return code == connect.CodeUnauthenticated || code == connect.CodePermissionDenied || code == connect.CodeInvalidArgument
}

// checkInWithRetries returns the delay until the next check-in. Both that and the delays between attempts are random, so
// that a fleet that starts at once spreads out.
func (c *enrolmentClient) checkInWithRetries(ctx context.Context, shouldRetry func(error) bool) (time.Duration, error) {
	for retryDelay := minRetryDelay; ; retryDelay = min(2*retryDelay, maxRetryDelay) {
		var failures []error
		for _, index := range rand.Perm(len(c.Controllers)) {
			lifetime, err := c.checkIn(ctx, c.Controllers[index])
			if err == nil {
				return addJitter(pki.GetCheckInInterval(lifetime)), nil
			}
			if !shouldRetry(err) || ctx.Err() != nil {
				return 0, err
			}
			failures = append(failures, fmt.Errorf("%s: %w", c.Controllers[index], err))
		}
		c.Logger.Warn("cannot check in for the certificate; retrying", "error", errors.Join(failures...))
		if !contexttime.Sleep(ctx, addJitter(retryDelay)) {
			return 0, errors.Join(append(failures, ctx.Err())...)
		}
	}
}

func addJitter(delay time.Duration) time.Duration { return delay/2 + rand.N(delay/2) }

// checkIn reports the certificate to the controller at address, and stores and reports a new one if it gets one. It
// returns the lifetime of the certificate that is then in use.
func (c *enrolmentClient) checkIn(ctx context.Context, address string) (time.Duration, error) {
	directory, err := pki.OpenSwitchDirectory(c.directory, c.switchID)
	if err != nil {
		return 0, err
	}
	signingRequest, err := directory.CreateSigningRequest()
	if err != nil {
		return 0, err
	}
	ctx, cancel := context.WithTimeout(ctx, checkInTimeout)
	defer cancel()
	service, closeConnection := newServiceClient(directory, address, maxResponseBytes)
	defer closeConnection()
	reportCertificate := func() (*connect.Response[pb.CheckInResponse], error) {
		return service.CheckIn(ctx, connect.NewRequest(&pb.CheckInRequest{
			SigningRequest: signingRequest, Credential: &pb.CheckInRequest_Certificate{Certificate: directory.Certificate()},
		}))
	}

	var response *connect.Response[pb.CheckInResponse]
	if directory.Certificate() != nil {
		response, err = reportCertificate()
	}
	if directory.Certificate() == nil || isRefusal(err) {
		joinToken, tokenErr := c.readJoinToken()
		if tokenErr != nil {
			return 0, errors.Join(err, tokenErr)
		}
		response, err = service.CheckIn(ctx, connect.NewRequest(&pb.CheckInRequest{
			SigningRequest: signingRequest, Credential: &pb.CheckInRequest_JoinToken{JoinToken: joinToken},
		}))
	}
	if err != nil {
		return 0, err
	}
	if issued := response.Msg.GetCertificate(); issued != nil || directory.Certificate() == nil {
		if err := directory.StoreCertificate(issued); err != nil {
			return 0, err
		}
		c.Logger.Info("stored a new certificate", "lifetime", directory.Lifetime().String())
		_, err = reportCertificate()
	}
	return directory.Lifetime(), err
}

func (c *enrolmentClient) readJoinToken() (string, error) {
	content, err := os.ReadFile(c.JoinTokenFile)
	if errors.Is(err, fs.ErrNotExist) {
		return "", fmt.Errorf("the switch has no valid certificate, and the join token file %q does not exist", c.JoinTokenFile)
	}
	if err != nil {
		return "", err
	}
	words := strings.Fields(strings.TrimPrefix(string(content), "\ufeff"))
	// The output for several switches has an ID before each token.
	for index := 0; index+1 < len(words); index += 2 {
		if words[index] == c.switchID {
			return words[index+1], nil
		}
	}
	if len(words) != 1 {
		return "", fmt.Errorf("the join token file %q has %d words, expected a token, or a line with %q and a token", c.JoinTokenFile, len(words), c.switchID)
	}
	return words[0], nil
}

func newServiceClient(directory *pki.SwitchDirectory, address string, maxReadBytes int) (_ hoptracev1connect.EnrolmentServiceClient, closeConnection func()) {
	transport := &http.Transport{TLSClientConfig: directory.NewControllerClientConfig(), TLSHandshakeTimeout: checkInTimeout}
	return hoptracev1connect.NewEnrolmentServiceClient(&http.Client{Transport: transport}, "https://"+address,
		connect.WithReadMaxBytes(maxReadBytes), connect.WithAcceptCompression("gzip", nil, nil)), transport.CloseIdleConnections
}
