package daemon

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"time"
)

const (
	// shutdownTimeout is how long requests may continue after SIGTERM. Clients resume longer ones,
	// such as a watch, at another controller.
	shutdownTimeout = time.Second
	// requestReadTimeout bounds the arrival of a request's body, not the wait for its response. The handlers of an
	// import and of a restore set longer deadlines.
	requestReadTimeout = 30 * time.Second
)

func newHTTPServer(handler http.Handler, logger *slog.Logger) *http.Server {
	return &http.Server{
		Handler:           handler,
		ReadHeaderTimeout: 10 * time.Second,
		ReadTimeout:       requestReadTimeout,
		IdleTimeout:       2 * time.Minute,
		MaxHeaderBytes:    64 << 10,
		// The server scans every open stream of a connection for each frame, so thousands of long polls are better
		// spread over several connections, which clients open by themselves.
		HTTP2:    &http.HTTP2Config{MaxConcurrentStreams: 100, SendPingTimeout: time.Minute, WriteByteTimeout: time.Minute},
		ErrorLog: slog.NewLogLogger(logger.Handler(), slog.LevelWarn),
	}
}

// serveHTTP serves handler on the address of the flag flagName until ctx ends. A nil tlsConfig
// selects plain HTTP.
func (n *node) serveHTTP(ctx context.Context, flagName, address string, tlsConfig *tls.Config, handler http.Handler) error {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return fmt.Errorf("--%s is %q: %w", flagName, address, err)
	}
	if tlsConfig != nil {
		tlsConfig.NextProtos = []string{"h2", "http/1.1"}
		listener = n.credentials.NewListener(listener, tlsConfig)
	}
	server := newHTTPServer(handler, n.logger)
	served := make(chan error, 1)
	go func() { served <- server.Serve(listener) }()
	select {
	case err := <-served:
		return fmt.Errorf("serve --%s %s: %w", flagName, address, err)
	case <-ctx.Done():
	}
	shutdownContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), shutdownTimeout)
	defer cancel()
	if server.Shutdown(shutdownContext) != nil {
		_ = server.Close() // Shutdown has closed the listener, which is all that Close can fail at.
	}
	if err := <-served; !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}
