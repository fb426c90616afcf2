package daemon

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/curiocloud/hoptrace/internal/controller"
	"github.com/curiocloud/hoptrace/internal/controller/admin"
	"github.com/curiocloud/hoptrace/internal/controller/web"
	"github.com/curiocloud/hoptrace/internal/controller/webhook"
	"github.com/curiocloud/hoptrace/internal/security/auth"
	"github.com/curiocloud/hoptrace/internal/security/pki"
	"github.com/curiocloud/hoptrace/internal/storage/archive/objects"
	"github.com/curiocloud/hoptrace/internal/storage/etcdserver"
	"github.com/curiocloud/hoptrace/internal/storage/store"
	"github.com/curiocloud/hoptrace/internal/util/externalproxy"
	"github.com/curiocloud/hoptrace/internal/util/processors"
	"github.com/curiocloud/hoptrace/internal/version"
	"github.com/curiocloud/hoptrace/proto/hoptrace/v1/hoptracev1connect"
)

// maxRequestBodyBytes exceeds the limit of every message. Connect reads an oversized body to its end before it refuses it.
const maxRequestBodyBytes = 16 << 20

func newControllerCommand() *cobra.Command {
	var options controllerOptions
	command := &cobra.Command{
		Use:   "controller",
		Short: "Run a controller, which serves the API and a member of the store",
		RunE: func(command *cobra.Command, _ []string) error {
			process, err := newControllerProcess(&options, command)
			if err != nil {
				return err
			}
			return process.logExit(command.Context(), process.run(command.Context()))
		},
	}
	options.register(command)
	return command
}

type controllerProcess struct {
	*node
	options        *controllerOptions
	authenticator  auth.Authenticator
	audit          *auth.AuditLog
	apiTLSConfig   *tls.Config
	enroller       *pki.Enroller      // Nil if enrolment is off.
	member         *etcdserver.Server // Nil if the store is external.
	archiveStorage *archiveStorage
	webhooks       []*webhook.Destination
	// controller and services are nil until the store is open.
	controller atomic.Pointer[controller.Controller]
	services   atomic.Pointer[http.ServeMux]
}

func newControllerProcess(options *controllerOptions, command *cobra.Command) (*controllerProcess, error) {
	if err := externalproxy.DisableDefault(); err != nil {
		return nil, err
	}
	if err := options.limits.Validate(); err != nil {
		return nil, err
	}
	if err := options.archive.validate(); err != nil {
		return nil, err
	}
	if options.switchDownAfter <= 0 {
		return nil, fmt.Errorf("--switch-down-after is %s, expected a positive duration", options.switchDownAfter)
	}
	node, err := newNode(&options.nodeOptions, pki.RoleController, command.ErrOrStderr())
	if err != nil {
		return nil, err
	}
	options.isQuotaSet = command.Flags().Changed("store-quota-bytes")
	process := &controllerProcess{node: node, options: options}
	if options.webhookPath != "" {
		if process.webhooks, err = webhook.LoadDestinations(options.webhookPath); err != nil {
			return nil, fmt.Errorf("--webhook-file: %w", err)
		}
	}
	if process.audit, err = options.authentication.audit.newAuditLog(node, command.ErrOrStderr()); err != nil {
		return nil, err
	}
	if process.apiTLSConfig, err = options.authentication.apiCertificate.newServerConfig(node.credentials); err != nil {
		return nil, err
	}
	if process.enroller, err = options.authentication.enrolment.loadEnroller(node.credentials); err != nil {
		return nil, err
	}
	if process.authenticator, err = options.authentication.newAuthenticator(node, process.audit); err != nil {
		return nil, err
	}
	if process.archiveStorage, err = options.openArchiveStorage(); err != nil {
		return nil, err
	}
	process.member, err = options.newEmbeddedStore(node, process.serveCollector, objects.NewHandler(process.archiveStorage.local))
	return process, err
}

// run stops the API first, then the services, then the store member, so that requests in progress
// can finish.
func (p *controllerProcess) run(ctx context.Context) error {
	requestHugePages(controllerHugeHeapBytes)
	group, ctx := errgroup.WithContext(ctx)
	servicesContext, stopServices := context.WithCancel(context.WithoutCancel(ctx))
	defer stopServices()
	memberContext, stopMember := context.WithCancel(context.WithoutCancel(ctx))
	defer stopMember()

	group.Go(func() error { return p.serveMonitoring(ctx) })
	group.Go(func() error { return processors.FollowLoadWithHeadroom(ctx) })
	group.Go(func() error { return adaptGCPercent(ctx, chooseControllerGCPercent) })
	group.Go(func() error {
		defer stopServices()
		return p.serveHTTP(ctx, "api-address", p.options.apiAddress, p.apiTLSConfig, p.newAPIHandler())
	})
	group.Go(func() error {
		defer stopMember()
		return p.openStoreAndServe(servicesContext)
	})
	if p.member != nil {
		group.Go(func() error { return p.member.Run(memberContext) })
	} else if p.options.storeAddress != "" {
		group.Go(func() error { return p.serveStoreAddress(ctx) })
	}
	if p.member == nil && len(p.options.initialCluster) > 0 {
		group.Go(func() error { return p.servePeers(ctx) })
	}
	return group.Wait()
}

// newAPIHandler answers with code unavailable, and the reason, until the store is open. Browsers get a page that retries.
func (p *controllerProcess) newAPIHandler() http.Handler {
	errorWriter := connect.NewErrorWriter()
	refuse := auth.NewMiddleware(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		reason := fmt.Errorf("controller %s is starting: %s", p.credentials.Identity().Name, p.getStartupReason())
		_ = errorWriter.Write(writer, request, connect.NewError(connect.CodeUnavailable, reason)) // Fails only if the caller has disconnected.
	}), p.authenticator)
	startingPage := p.options.authentication.restrictPageHost(web.NewStartingHandler())
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if path := request.URL.Path; path != hoptracev1connect.InventoryServiceImportInventoryProcedure && path != hoptracev1connect.AdminServiceRestoreProcedure {
			request.Body = http.MaxBytesReader(writer, request.Body, maxRequestBodyBytes)
		}
		if request.URL.Path != hoptracev1connect.TraceServiceGetTraceProcedure { // Thousands of those wait, and need half as much until then.
			growStack(0)
		}
		request = auth.WithSource(request)
		switch services := p.services.Load(); {
		case services != nil && p.checkSplit() == nil:
			services.ServeHTTP(writer, request)
		case request.URL.Path == hoptracev1connect.EnrolmentServiceCheckInProcedure: // A switch has no bearer token.
			_ = errorWriter.Write(writer, request, connect.NewError(connect.CodeUnavailable, errors.New("the controller is starting")))
		case strings.HasPrefix(request.URL.Path, "/hoptrace.v1."):
			refuse.ServeHTTP(writer, request)
		default:
			startingPage.ServeHTTP(writer, request)
		}
	})
}

// checkSplit returns an error while the store's data may be in another cluster.
func (p *controllerProcess) checkSplit() error {
	if p.member == nil {
		return nil
	}
	return p.member.CheckSplit()
}

// checkWritePath returns an error while the embedded member can read but not write.
func (p *controllerProcess) checkWritePath() error {
	if p.member == nil {
		return nil
	}
	return p.member.CheckWritePath()
}

func (p *controllerProcess) getStartupReason() string {
	if err := p.checkSplit(); err != nil {
		return err.Error()
	}
	if p.member != nil {
		select {
		case <-p.member.Ready():
		default:
			return p.member.WaitReason()
		}
	}
	return storeWaitReason
}

func (p *controllerProcess) openStoreAndServe(ctx context.Context) error {
	p.readiness.setWaiting(p.getStartupReason)
	serve := func(opened *store.Store) error { return p.serveServices(ctx, opened) }
	if p.member == nil {
		var options store.Options
		if p.options.isQuotaSet {
			options.QuotaBytes = p.options.quotaBytes
		}
		return p.useRemoteStore(ctx, options, p.serveServices)
	}
	select {
	case <-p.member.Ready():
		return p.useStore(ctx, p.member.NewClient(), store.Options{
			WatchClient: p.member.NewWatchClient(), ReadLocalKey: p.member.ReadLocalKey, Peers: p.member, QuotaBytes: p.options.quotaBytes,
		}, serve)
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (p *controllerProcess) serveServices(ctx context.Context, opened *store.Store) error {
	if p.member == nil || len(p.member.ListOtherVoters()) == 0 { // No other member has confirmed that the store is current.
		opened.NotePossibleRollback()
	}
	if p.member != nil {
		opened.UseRelay(p.member)
	}
	traces, peerTransport, err := p.openArchive(opened)
	if err != nil {
		return err
	}
	defer peerTransport.CloseIdleConnections()
	ctx, stopWorkers := context.WithCancel(ctx)
	var workers sync.WaitGroup
	defer workers.Wait()
	defer stopWorkers()
	workers.Go(func() { traces.Run(ctx) })
	if p.member != nil {
		p.member.SetRestoreCheck(traces.IsRestored)
	}
	administration := admin.NewService(traces, p.member, p.logger)
	collectorTransport := &http.Transport{
		DialContext:         p.dialer.DialContext,
		TLSClientConfig:     p.credentials.ClientConfig(pki.Identity{Role: pki.RoleCollector}),
		TLSHandshakeTimeout: dialTimeout,
		ForceAttemptHTTP2:   true,
		IdleConnTimeout:     time.Minute,
		HTTP2:               &http.HTTP2Config{SendPingTimeout: dialTimeout, PingTimeout: dialTimeout},
	}
	p.credentials.MonitorTransport(collectorTransport)
	defer collectorTransport.CloseIdleConnections()
	var listMemberNames func() []string
	if p.member != nil {
		listMemberNames = p.member.ListMemberNames
	}
	service, err := controller.New(controller.Config{
		Credentials:     p.credentials,
		Store:           opened,
		Limits:          p.options.limits,
		Archive:         traces,
		Version:         version.Get(),
		Logger:          p.logger,
		Registerer:      p.registry,
		Audit:           p.audit,
		CollectorClient: &http.Client{Transport: collectorTransport},
		Name:            p.credentials.Identity().Name,
		StoreAddress:    p.getAdvertisedStoreAddress(),
		SwitchDownAfter: p.options.switchDownAfter,
		ListMemberNames: listMemberNames,
		ListControllers: administration.ListControllers,
	})
	if err != nil {
		return err
	}
	webhookConfig := webhook.Config{Destinations: p.webhooks, Source: service, Store: opened, Logger: p.logger, Metrics: webhook.NewMetrics(p.registry)}
	workers.Go(func() { webhook.Run(ctx, webhookConfig) })
	mux := http.NewServeMux()
	publicHandler := auth.NewMiddleware(service.Handler(), p.authenticator)
	mux.Handle("/"+hoptracev1connect.TraceServiceName+"/", publicHandler)
	mux.Handle("/"+hoptracev1connect.InventoryServiceName+"/", publicHandler)
	mux.Handle("/"+hoptracev1connect.AdminServiceName+"/", auth.NewMiddleware(administration.Handler(p.audit), p.authenticator))
	defer p.startEnrolment(ctx, opened, mux)()
	defer p.startWebPage(ctx, opened, service, mux)()
	p.controller.Store(service)
	p.services.Store(mux)
	p.readiness.setCheck(func(ctx context.Context) error {
		return cmp.Or(p.checkSplit(), p.checkWritePath(), service.CheckCertificate(), traces.CheckReady(ctx))
	})
	p.logger.Info("the controller is ready", "api_address", p.options.apiAddress)
	return service.Run(ctx)
}
