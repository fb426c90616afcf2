package daemon

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"strings"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/spf13/cobra"

	"github.com/curiocloud/hoptrace/internal/security/pki"
	"github.com/curiocloud/hoptrace/internal/version"
)

const dialTimeout = 5 * time.Second

// nodeOptions are the flags that controllers and collectors share.
type nodeOptions struct {
	configPath           string
	name                 string
	certificateDirectory string
	metricsAddress       string
	sourceAddress        net.IP
	isPprofEnabled       bool
	logLevel             string
	logFormat            string
	remoteStore          remoteStoreOptions
}

func (o *nodeOptions) register(command *cobra.Command) {
	flags := command.Flags()
	flags.SortFlags = false
	flags.StringVar(&o.configPath, configFlag, "", "YAML `file` whose keys are the names of these flags; flags take precedence")
	flags.StringVar(&o.name, "name", "", "this node's name, which must be the one in its certificate (default: that name)")
	flags.StringVar(&o.certificateDirectory, "certificate-directory", "", "`directory` with ca.pem, node.pem and node-key.pem")
	flags.StringVar(&o.metricsAddress, "metrics-address", "", "listen `host:port` of /metrics, /healthz and /readyz, without TLS or authentication (default: off)")
	flags.BoolVar(&o.isPprofEnabled, "pprof", false, "serve profiles at /debug/pprof/ on the metrics address, without authentication; use it while diagnosing CPU or memory")
	flags.IPVar(&o.sourceAddress, "source-address", nil, "local IP address of connections to other nodes")
	flags.StringVar(&o.logLevel, "log-level", "info", "debug, info, warn or error")
	flags.StringVar(&o.logFormat, "log-format", "json", "json or text")
	o.remoteStore.register(flags)
	requireFlags(command, "certificate-directory")
	// Args is the only hook that runs before every check of required flags, which the file can supply.
	command.Args = func(command *cobra.Command, arguments []string) error {
		if err := cobra.NoArgs(command, arguments); err != nil || o.configPath == "" {
			return err
		}
		return applyConfigFile(flags, o.configPath)
	}
}

// node is what a running controller or collector has in common.
type node struct {
	// hasExternalEtcd is set before the store opens, if the endpoint that has answered is no controller.
	hasExternalEtcd atomic.Bool

	options     *nodeOptions
	credentials *pki.Credentials
	logger      *slog.Logger
	registry    *prometheus.Registry
	dialer      *net.Dialer
	readiness   readiness
}

func newNode(options *nodeOptions, role pki.Role, logOutput io.Writer) (*node, error) {
	logger, err := newLogger(options.logLevel, options.logFormat, logOutput)
	if err != nil {
		return nil, err
	}
	credentials, err := pki.LoadCredentials(options.certificateDirectory, role)
	if err != nil {
		return nil, fmt.Errorf("--certificate-directory: %w", err)
	}
	name := credentials.Identity().Name
	if options.name != "" && options.name != name {
		return nil, fmt.Errorf("--name is %q, expected %q as in the certificate in %s", options.name, name, options.certificateDirectory)
	}
	result := &node{
		options: options, credentials: credentials, logger: logger.With(string(role), name),
		registry: prometheus.NewRegistry(), dialer: &net.Dialer{Timeout: dialTimeout},
	}
	if options.sourceAddress != nil {
		result.dialer.LocalAddr = &net.TCPAddr{IP: options.sourceAddress}
	}
	slog.SetDefault(result.logger)
	result.readiness.setWaiting(func() string { return storeWaitReason })
	result.logger.Info("starting", "version", version.Get(), "certificate_expiry", credentials.Expiry())
	return result, nil
}

func newLogger(levelName, format string, output io.Writer) (*slog.Logger, error) {
	var level slog.Level
	if level.UnmarshalText([]byte(levelName)) != nil {
		return nil, fmt.Errorf("--log-level is %q, expected debug, info, warn or error", levelName)
	}
	options := &slog.HandlerOptions{Level: level}
	switch strings.ToLower(format) {
	case "json":
		return slog.New(slog.NewJSONHandler(output, options)), nil
	case "text":
		return slog.New(slog.NewTextHandler(output, options)), nil
	default:
		return nil, fmt.Errorf("--log-format is %q, expected json or text", format)
	}
}

// logExit returns the error with which the command ends: nil after a signal ended ctx.
func (n *node) logExit(ctx context.Context, err error) error {
	if ctx.Err() == nil {
		return err
	}
	n.logger.Info("stopped")
	return nil
}
