package daemon

import (
	"cmp"
	"context"
	"fmt"
	"net"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/curiocloud/hoptrace/internal/collector"
	"github.com/curiocloud/hoptrace/internal/pki"
	"github.com/curiocloud/hoptrace/internal/store"
)

type collectorOptions struct {
	nodeOptions
	listenAddress    string
	advertiseAddress string
}

func newCollectorCommand() *cobra.Command {
	var options collectorOptions
	command := &cobra.Command{
		Use:   "collector",
		Short: "Run a collector, which drives a share of the traces to their verdicts",
		RunE: func(command *cobra.Command, _ []string) error {
			options.advertiseAddress = cmp.Or(options.advertiseAddress, options.listenAddress)
			if host, _, err := net.SplitHostPort(options.advertiseAddress); err != nil || host == "" || net.ParseIP(host).IsUnspecified() {
				return fmt.Errorf("--advertise-address is %q, expected a HOST:PORT that controllers can dial", options.advertiseAddress)
			}
			node, err := newNode(&options.nodeOptions, pki.RoleCollector, command.ErrOrStderr())
			if err != nil {
				return err
			}
			return node.logExit(command.Context(), runCollector(command.Context(), node, &options))
		},
	}
	options.register(command)
	command.Flags().StringVar(&options.listenAddress, "listen-address", "", "listen `host:port` on which controllers ask for progress")
	command.Flags().StringVar(&options.advertiseAddress, "advertise-address", "", "`host:port` that controllers dial (default: the listen address)")
	requireFlags(command, "store-endpoints", "listen-address")
	return command
}

func runCollector(ctx context.Context, node *node, options *collectorOptions) error {
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return node.serveMonitoring(ctx) })
	group.Go(func() error {
		return node.useRemoteStore(ctx, func(opened *store.Store) error { return serveCollector(ctx, node, options, opened) })
	})
	return group.Wait()
}

func serveCollector(ctx context.Context, node *node, options *collectorOptions, opened *store.Store) error {
	service := collector.New(collector.Config{
		Name:                node.credentials.Identity().Name,
		Address:             options.advertiseAddress,
		Store:               opened,
		Dialer:              node.dialer,
		BuildAgentTLSConfig: node.credentials.AgentClientConfig,
		AfterRevocation:     node.credentials.AfterRevocation,
		Logger:              node.logger,
		Registerer:          node.registry,
	})
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return service.Run(ctx) })
	group.Go(func() error { return followLoad(ctx, 1) })
	group.Go(func() error { return boundHeapGrowth(ctx) })
	group.Go(func() error {
		return node.serveHTTP(ctx, "listen-address", options.listenAddress, node.credentials.ServerConfig(pki.RoleController), service.Handler())
	})
	node.readiness.setCheck(opened.CheckReady)
	node.logger.Info("the collector is ready", "address", options.advertiseAddress)
	return group.Wait()
}
