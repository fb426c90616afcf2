package controller

import (
	"context"
	"math"
	"net/http"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/curiocloud/hoptrace/internal/security/auth"
	"github.com/curiocloud/hoptrace/internal/security/rpclimit"
	"github.com/curiocloud/hoptrace/proto/hoptrace/v1/hoptracev1connect"
)

// minCompressedBytes avoids the CPU time of gzip for the replies about one trace.
const minCompressedBytes = 16 << 10

// requestLimits bound one request message; see rpclimit.NewHandlerOptions.
type requestLimits struct{ maxBytes, maxDecodedBytes int }

var (
	smallRequest  = requestLimits{maxBytes: 64 << 10, maxDecodedBytes: 64 << 10}
	bulkRequest   = requestLimits{maxBytes: 1 << 20, maxDecodedBytes: 2 << 20}
	updateRequest = requestLimits{maxBytes: 8 << 20, maxDecodedBytes: 8 << 20}
	importRequest = requestLimits{maxBytes: 8 << 20, maxDecodedBytes: 64 << 20}
)

// maxDecodingUpdateCount bounds the inventory updates in memory that are not known to be small.
const maxDecodingUpdateCount = 16

// requiredRoles has the role of every method. It is checked before the request's body is read.
var requiredRoles = map[string]auth.Role{
	hoptracev1connect.TraceServiceCreateTraceProcedure:           auth.RoleTracer,
	hoptracev1connect.TraceServiceCreateTracesProcedure:          auth.RoleTracer,
	hoptracev1connect.TraceServiceWatchVerdictsProcedure:         auth.RoleViewer,
	hoptracev1connect.TraceServiceCancelTraceProcedure:           auth.RoleTracer,
	hoptracev1connect.TraceServiceCheckSwitchesProcedure:         auth.RoleTracer,
	hoptracev1connect.TraceServiceGetTraceProcedure:              auth.RoleViewer,
	hoptracev1connect.TraceServiceWatchTraceProcedure:            auth.RoleViewer,
	hoptracev1connect.TraceServiceListTracesProcedure:            auth.RoleViewer,
	hoptracev1connect.TraceServiceListIncidentsProcedure:         auth.RoleViewer,
	hoptracev1connect.TraceServiceListDropsProcedure:             auth.RoleViewer,
	hoptracev1connect.TraceServiceGetStatusProcedure:             auth.RoleViewer,
	hoptracev1connect.InventoryServiceGetVMProcedure:             auth.RoleViewer,
	hoptracev1connect.InventoryServiceListSwitchTenantsProcedure: auth.RoleViewer,
	hoptracev1connect.InventoryServiceImportInventoryProcedure:   auth.RoleAdmin,
	hoptracev1connect.InventoryServiceExportInventoryProcedure:   auth.RoleAdmin,
	hoptracev1connect.InventoryServiceUpdateInventoryProcedure:   auth.RoleAdmin,
}

// Handler serves TraceService and InventoryService as gRPC, gRPC-Web and Connect. It must be wrapped in middleware
// that puts the caller in the context.
func (c *Controller) Handler() http.Handler {
	newOptions := func(limits requestLimits) connect.HandlerOption {
		return connect.WithHandlerOptions(connect.WithInterceptors(c.metrics, auth.StreamInterceptor{}), connect.WithCompressMinBytes(minCompressedBytes),
			rpclimit.NewHandlerOptions(limits.maxBytes, limits.maxDecodedBytes))
	}
	mux := http.NewServeMux()
	tracePath, traceHandler := hoptracev1connect.NewTraceServiceHandler(c, newOptions(smallRequest))
	mux.Handle(tracePath, traceHandler)
	mux.Handle(hoptracev1connect.TraceServiceWatchTraceProcedure, rpclimit.LimitWriteTime(traceHandler, rpclimit.StreamWriteTimeout))
	// The replies of the bulk methods are not compressed, because their purpose is to save CPU time.
	_, streamHandler := hoptracev1connect.NewTraceServiceHandler(c, newOptions(smallRequest), connect.WithCompressMinBytes(math.MaxInt))
	mux.Handle(hoptracev1connect.TraceServiceWatchVerdictsProcedure, rpclimit.LimitWriteTime(streamHandler, rpclimit.StreamWriteTimeout))
	_, bulkHandler := hoptracev1connect.NewTraceServiceHandler(c, newOptions(bulkRequest), connect.WithCompressMinBytes(math.MaxInt))
	mux.Handle(hoptracev1connect.TraceServiceCreateTracesProcedure, bulkHandler)
	mux.Handle(hoptracev1connect.NewInventoryServiceHandler(c, newOptions(smallRequest)))
	_, updateHandler := hoptracev1connect.NewInventoryServiceHandler(c, newOptions(updateRequest))
	mux.Handle(hoptracev1connect.InventoryServiceUpdateInventoryProcedure, limitConcurrency(updateHandler, maxDecodingUpdateCount))
	_, importHandler := hoptracev1connect.NewInventoryServiceHandler(c, newOptions(importRequest))
	mux.HandleFunc(hoptracev1connect.InventoryServiceImportInventoryProcedure, func(writer http.ResponseWriter, request *http.Request) {
		// Without a deadline a stalled client would hold importSlot for ever.
		if err := http.NewResponseController(writer).SetReadDeadline(time.Now().Add(importTimeout)); err != nil {
			c.config.Logger.Warn("the import has no read deadline", "error", err)
		}
		importHandler.ServeHTTP(writer, request)
	})
	return c.requireRole(mux)
}

func (c *Controller) requireRole(next http.Handler) http.Handler {
	errorWriter := connect.NewErrorWriter()
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		procedure := request.URL.Path
		role, isKnown := requiredRoles[procedure]
		if !isKnown {
			http.NotFound(writer, request)
			return
		}
		if err := auth.Require(request.Context(), role); err != nil {
			c.metrics.observeCall(procedure, time.Now(), err)
			c.config.Audit.RecordRefusal(request.Context(), procedure, err)
			_ = errorWriter.Write(writer, request, err) // Fails only if the caller has disconnected.
			return
		}
		next.ServeHTTP(writer, request)
	})
}

type slotKey struct{}

// releaseSlot ends the share of the request with ctx in limitConcurrency.
func releaseSlot(ctx context.Context) {
	if release, isLimited := ctx.Value(slotKey{}).(func()); isLimited {
		release()
	}
}

// limitConcurrency lets requests beyond maxCount wait, with their bodies unread.
func limitConcurrency(next http.Handler, maxCount int) http.Handler {
	slots := make(chan struct{}, maxCount)
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		select {
		case slots <- struct{}{}:
			release := sync.OnceFunc(func() { <-slots })
			defer release()
			next.ServeHTTP(writer, request.WithContext(context.WithValue(request.Context(), slotKey{}, release)))
		case <-request.Context().Done():
		}
	})
}
