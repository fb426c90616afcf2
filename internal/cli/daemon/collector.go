package daemon

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/curiocloud/hoptrace/internal/collector"
	"github.com/curiocloud/hoptrace/internal/security/pki"
	"github.com/curiocloud/hoptrace/internal/util/processors"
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
			if !isDialable(options.advertiseAddress) {
				return fmt.Errorf("--advertise-address is %q, expected a HOST:PORT that controllers can dial", options.advertiseAddress)
			}
			if remote := options.remoteStore; remote.authorityPath+remote.certificatePath+remote.keyPath != "" {
				return errors.New("a collector has no access to an external etcd: remove --store-ca-file, --store-certificate-file and --store-key-file, " +
					"and set --store-endpoints to the controllers' --store-address")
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
	for _, name := range []string{"store-ca-file", "store-certificate-file", "store-key-file"} {
		command.Flags().Lookup(name).Hidden = true // They only lead to the message above.
	}
	requireFlags(command, "store-endpoints", "listen-address")
	return command
}

func runCollector(ctx context.Context, node *node, options *collectorOptions) error {
	controllerAddresses, err := options.remoteStore.parseEndpoints()
	if err != nil {
		return err
	}
	requestHugePages(collectorHugeHeapBytes)
	service := collector.New(collector.Config{
		Address: options.advertiseAddress, ControllerAddresses: controllerAddresses,
		Credentials: node.credentials, Dialer: node.dialer, Logger: node.logger, Registerer: node.registry,
	})
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return node.serveMonitoring(ctx) })
	group.Go(func() error { return service.Run(ctx) })
	group.Go(func() error { return processors.FollowLoad(ctx, 1) })
	group.Go(func() error { return adaptGCPercent(ctx, chooseCollectorGCPercent) })
	group.Go(func() error {
		return node.serveHTTP(ctx, "listen-address", options.listenAddress, node.credentials.ServerConfig(pki.RoleController), service.Handler())
	})
	node.readiness.setCheck(service.CheckReady)
	node.logger.Info("connecting to the controllers", "address", options.advertiseAddress, "controller_addresses", controllerAddresses)
	return group.Wait()
}
