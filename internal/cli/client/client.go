// Package client calls the public API through several controllers, and fails over between them.
package client

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
	"github.com/curiocloud/hoptrace/proto/hoptrace/v1/hoptracev1connect"
)

const (
	defaultFailoverDelay = 700 * time.Millisecond
	connectTimeout       = 5 * time.Second
	maxResponseBytes     = 256 << 20
)

// Config configures a Client.
type Config struct {
	// Servers are the controllers' API addresses, as host:port or https://host:port.
	Servers []string
	// TLS verifies the controllers.
	TLS *tls.Config
	// Token is sent as a bearer token.
	Token string
	// FailoverDelay is how long an attempt may stay unanswered before the next controller is tried as well.
	// The default is 700 ms. It is longer while controllers refuse calls as overload.
	FailoverDelay time.Duration
	// RetryTimeout bounds the time for which a call is retried without an answer. 0 retries until its context ends.
	RetryTimeout time.Duration
	// Interceptors wrap each attempt of each call, except health checks. ServerOf names an attempt's controller.
	Interceptors []connect.Interceptor
	// OnRetryAfter, if set, is called before the client waits for the delay that a refusal asked for.
	OnRetryAfter func(refusal error, delay time.Duration)
}

// Client is safe for concurrent use. Its errors wrap a *connect.Error, so connect.CodeOf applies to them.
type Client struct {
	config     Config
	transport  *http.Transport
	httpClient connect.HTTPClient
	endpoints  []*endpoint
	callCount  atomic.Uint32
	// overloadTime is when a controller last refused a call as overload. It is nil before the first time.
	overloadTime atomic.Pointer[time.Time]
}

// New returns a client for config.Servers. It opens no connection.
func New(config Config) (*Client, error) {
	if len(config.Servers) == 0 {
		return nil, errors.New("no server is given, expected the host:port of one or more controllers")
	}
	if config.FailoverDelay == 0 {
		config.FailoverDelay = defaultFailoverDelay
	}
	transport := &http.Transport{
		DialContext:         (&net.Dialer{Timeout: connectTimeout}).DialContext,
		TLSClientConfig:     config.TLS.Clone(),
		TLSHandshakeTimeout: connectTimeout,
		ForceAttemptHTTP2:   true,
		// net/http stops counting an HTTP/2 connection once it is full, so this bounds only the concurrent dials. Without
		// it, every call that finds the connections full starts a handshake. See journal/overload.md.
		MaxConnsPerHost: 2,
		HTTP2:           &http.HTTP2Config{SendPingTimeout: connectTimeout, PingTimeout: 2 * connectTimeout},
	}
	client := &Client{config: config, transport: transport, httpClient: bearerClient{transport, config.Token}}
	client.callCount.Store(rand.Uint32()) // Spreads short-lived clients over the controllers.
	for _, server := range config.Servers {
		address := strings.TrimSuffix(strings.TrimPrefix(strings.TrimSpace(server), "https://"), "/")
		if _, port, err := net.SplitHostPort(address); err != nil || port == "" || strings.Contains(address, "/") {
			return nil, fmt.Errorf("server is %q, expected host:port or https://host:port", server)
		}
		url := "https://" + address
		client.endpoints = append(client.endpoints, &endpoint{
			address:    address,
			traces:     hoptracev1connect.NewTraceServiceClient(client.httpClient, url, client.buildOptions()),
			jsonTraces: hoptracev1connect.NewTraceServiceClient(client.httpClient, url, client.buildOptions(), connect.WithProtoJSON()),
			health:     hoptracev1connect.NewTraceServiceClient(client.httpClient, url),
		})
	}
	return client, nil
}

func (c *Client) buildOptions() connect.ClientOption {
	return connect.WithClientOptions(
		connect.WithInterceptors(slices.Clone(c.config.Interceptors)...), connect.WithReadMaxBytes(maxResponseBytes))
}

// Close closes idle connections.
func (c *Client) Close() { c.transport.CloseIdleConnections() }

// ServerOf returns the host:port of the controller that an intercepted attempt is sent to.
func ServerOf(request connect.AnyRequest) string { return request.Peer().Addr }

// bearerClient adds the token to each request. It follows no redirect, so the token reaches only Config.Servers.
type bearerClient struct {
	transport http.RoundTripper
	token     string
}

func (b bearerClient) Do(request *http.Request) (*http.Response, error) {
	request = request.Clone(request.Context())
	request.Header.Set("Authorization", "Bearer "+b.token)
	return b.transport.RoundTrip(request)
}

// GetTrace returns the trace as it is now.
func (c *Client) GetTrace(ctx context.Context, id string, includeEvidence bool) (*pb.Trace, error) {
	message := &pb.GetTraceRequest{Id: id, IncludeEvidence: includeEvidence}
	response, err := callTraceService(ctx, c, traceService.GetTrace, message)
	return response.GetTrace(), err
}

// CancelTrace asks for the verdict now, and does not wait for it.
func (c *Client) CancelTrace(ctx context.Context, id string) (*pb.Trace, error) {
	response, err := callTraceService(ctx, c, traceService.CancelTrace, &pb.CancelTraceRequest{Id: id})
	return response.GetTrace(), err
}

// ListTraces returns one page of traces.
func (c *Client) ListTraces(ctx context.Context, request *pb.ListTracesRequest) (*pb.ListTracesResponse, error) {
	return callTraceService(ctx, c, traceService.ListTraces, request)
}

// ListIncidents groups recent verdicts by loss site.
func (c *Client) ListIncidents(ctx context.Context, request *pb.ListIncidentsRequest) (*pb.ListIncidentsResponse, error) {
	return callTraceService(ctx, c, traceService.ListIncidents, request)
}

// ListDrops returns the drop histories of a VM or a switch.
func (c *Client) ListDrops(ctx context.Context, request *pb.ListDropsRequest) (*pb.ListDropsResponse, error) {
	return callTraceService(ctx, c, traceService.ListDrops, request)
}

// CheckSwitches checks one page of switches.
func (c *Client) CheckSwitches(ctx context.Context, request *pb.CheckSwitchesRequest) (*pb.CheckSwitchesResponse, error) {
	return callTraceService(ctx, c, traceService.CheckSwitches, request)
}

// GetStatus returns the cluster's status.
func (c *Client) GetStatus(ctx context.Context) (*pb.GetStatusResponse, error) {
	return callTraceService(ctx, c, traceService.GetStatus, &pb.GetStatusRequest{})
}

// Bind returns a generated service client, such as hoptracev1connect.NewInventoryServiceClient, for a controller that
// has just read the store. Its calls are made once: a delayed attempt of an inventory update could overwrite a later update.
func Bind[Service any](
	ctx context.Context, c *Client, newService func(connect.HTTPClient, string, ...connect.ClientOption) Service,
) (Service, error) {
	return callWithFailover(ctx, c, c.pickEndpoint(), func(ctx context.Context, target *endpoint) (Service, error) {
		// A list of running traces does not read the archive, which may be unavailable.
		_, err := target.health.ListTraces(ctx, connect.NewRequest(&pb.ListTracesRequest{PageSize: 1, RunningOnly: true}))
		return newService(c.httpClient, "https://"+target.address, c.buildOptions()), err
	})
}

// BindAdmin is Bind for the AdminService. It accepts a controller whose store serves nothing after a failed restore,
// and unless requiresQuorum is set, one without a quorum.
func BindAdmin(ctx context.Context, c *Client, requiresQuorum bool) (hoptracev1connect.AdminServiceClient, error) {
	return callWithFailover(ctx, c, c.pickEndpoint(), func(ctx context.Context, target *endpoint) (hoptracev1connect.AdminServiceClient, error) {
		service := hoptracev1connect.NewAdminServiceClient(c.httpClient, "https://"+target.address, c.buildOptions())
		_, err := service.ListMembers(ctx, connect.NewRequest(&pb.ListMembersRequest{RequiresQuorum: requiresQuorum}))
		if connect.CodeOf(err) == connect.CodeFailedPrecondition { // An external etcd has no members to list.
			return service, nil
		}
		return service, err
	})
}

type traceService = hoptracev1connect.TraceServiceClient

func callTraceService[Request, Response any](
	ctx context.Context, c *Client,
	method func(traceService, context.Context, *connect.Request[Request]) (*connect.Response[Response], error),
	message *Request,
) (*Response, error) {
	return callWithFailover(ctx, c, c.pickEndpoint(), func(ctx context.Context, target *endpoint) (*Response, error) {
		response, err := method(target.selectService(message), ctx, connect.NewRequest(message))
		if err != nil {
			return nil, err
		}
		return response.Msg, nil
	})
}
