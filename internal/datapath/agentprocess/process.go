// Package agentprocess is what the agents that run beside a switch have in common: their flags, certificate, record
// file, listener and metrics.
package agentprocess

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/curiocloud/hoptrace/agent"
	"github.com/curiocloud/hoptrace/agent/agenttls"
	"github.com/curiocloud/hoptrace/agent/recordfile"
	"github.com/curiocloud/hoptrace/internal/datapath/agentprocess/echo"
)

// Options are the flags of every agent.
type Options struct {
	switchID, certificateDirectory, listenAddress, recordPath, metricsAddress string
	enrolment                                                                 agenttls.Enrolment
	failoverPath                                                              string
	sharedAddresses                                                           []string
	armAhead                                                                  bool
}

// AddFlags defines the flags on command.
func (o *Options) AddFlags(command *cobra.Command) {
	flags := command.Flags()
	flags.StringVar(&o.switchID, "switch-id", "", "ID of the switch in the inventory and in its certificate")
	flags.StringVar(&o.certificateDirectory, "certificate-directory", "", "directory with ca.pem, node.pem and node-key.pem")
	flags.StringVar(&o.listenAddress, "listen-address", "", "HOST:PORT on which collectors connect")
	flags.StringVar(&o.recordPath, "record-file", "", "file on a tmpfs in which records outlive a restart of the agent (default: memory only)")
	flags.StringVar(&o.metricsAddress, "metrics-address", "", "listen `host:port` of /metrics, without TLS or authentication (default: off)")
	flags.BoolVar(&o.armAhead, "arm-ahead", true, "keep one log rule for all traces instead of one for each")
	// Both are off by default, because on most networks no tunnel address moves. They let a link be named while a member of its
	// receiver's failover group is down; see journal/failover-groups.md.
	flags.StringVar(&o.failoverPath, "failover-file", "", "file with a switch ID, its tunnel address and its own underlay address on each line, for the switches whose tunnel addresses move")
	flags.StringSliceVar(&o.sharedAddresses, "shared-address", nil, fmt.Sprintf("tunnel `addresses` that this switch can hold, at which it answers echoes on UDP port %d", echo.Port))
	o.enrolment.RegisterFlags(flags)
	for _, name := range []string{"switch-id", "certificate-directory", "listen-address"} {
		cobra.CheckErr(command.MarkFlagRequired(name))
	}
}

// Process runs one agent at a time.
type Process struct {
	Logger *slog.Logger
	// Registry takes the metrics of the datapath.
	Registry *prometheus.Registry

	options         *Options
	server          *agenttls.Server
	listenPort      uint16
	failoverMembers []echo.Member
	// recordMemory passes the records from one agent to the next.
	recordMemory agent.RecordMemory
	// serving is the agent that collectors can reach, or nil.
	serving atomic.Pointer[agent.Agent]
}

// Run checks the options, and calls serve while it serves the metrics. The end of the command's context is no error.
func (o *Options) Run(command *cobra.Command, serve func(ctx context.Context, process *Process) error) (err error) {
	if _, err := net.ResolveTCPAddr("tcp", o.listenAddress); err != nil {
		return fmt.Errorf("--listen-address is %q, expected HOST:PORT: %w", o.listenAddress, err)
	}
	p := &Process{
		Logger: slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil)), Registry: prometheus.NewRegistry(),
		options: o, recordMemory: new(agent.HeapMemory),
	}
	if p.failoverMembers, err = readFailoverFile(o.failoverPath); err != nil {
		return err
	}
	o.enrolment.Logger = p.Logger
	if p.server, err = agenttls.StartServer(command.Context(), o.certificateDirectory, o.switchID, o.enrolment); err != nil {
		return err
	}
	defer p.server.Close()
	if o.recordPath != "" {
		records, err := recordfile.Open(o.recordPath, agent.DefaultMaxBufferBytes)
		if err != nil {
			return fmt.Errorf("--record-file: %w", err)
		}
		defer records.Close()
		p.recordMemory = records
	}
	group, ctx := errgroup.WithContext(command.Context())
	group.Go(func() error { return p.serveMetrics(ctx) })
	group.Go(func() error {
		if err := o.startResponders(ctx, group); err != nil {
			return err
		}
		return serve(ctx, p)
	})
	if err := group.Wait(); command.Context().Err() == nil {
		return err
	}
	return nil
}

// GetSwitchID returns the value of --switch-id.
func (p *Process) GetSwitchID() string { return p.options.switchID }

// GetListenPort returns the port on which collectors connect. It is valid in the runDatapath of Serve.
func (p *Process) GetListenPort() uint16 { return p.listenPort }

// Serve starts an agent with config, and serves it to collectors until ctx ends or runDatapath fails.
func (p *Process) Serve(ctx context.Context, config agent.Config, runDatapath func(ctx context.Context, tracer *agent.Agent) error) error {
	listener, err := p.server.Listen(p.options.listenAddress)
	if err != nil {
		return err
	}
	p.listenPort = listener.Addr().(*net.TCPAddr).AddrPort().Port()
	config.RecordMemory, config.ArmPerTrace, config.Signer = p.recordMemory, !p.options.armAhead, p.server
	var echoSender *echo.Sender
	if len(p.failoverMembers) > 0 {
		if echoSender, err = echo.NewSender(p.failoverMembers); err != nil {
			return errors.Join(fmt.Errorf("--failover-file: %w", err), listener.Close())
		}
		config.EchoSender = echoSender
	}
	tracer := agent.New(config)
	defer tracer.Close()
	p.serving.Store(tracer)
	defer p.serving.Store(nil)
	p.Logger.Info("serving collectors", "address", listener.Addr())
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return tracer.Serve(ctx, listener) })
	if echoSender != nil {
		group.Go(func() error { return echoSender.Run(ctx, tracer.ReceiveEchoReply) })
	}
	group.Go(func() error { return runDatapath(ctx, tracer) })
	return group.Wait()
}
