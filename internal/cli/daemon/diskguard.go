package daemon

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/curiocloud/hoptrace/internal/security/pki"
	"github.com/curiocloud/hoptrace/internal/storage/etcdserver"
)

const (
	vouchTimeout       = 10 * time.Second
	defaultInitTimeout = time.Minute
)

// bindControllerCredentials makes command call run with the credentials of its flag --certificate-directory. The commands
// of this file call the peer listener, because the API does not serve while a controller waits in its disk guard.
func bindControllerCredentials(command *cobra.Command, run func(*pki.Credentials, []string) error) *cobra.Command {
	certificateDirectory := command.Flags().String("certificate-directory", "", "a controller's certificate `directory`")
	requireFlags(command, "certificate-directory")
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		for _, address := range arguments {
			if err := etcdserver.CheckPeerAddress(address); err != nil {
				return err
			}
		}
		credentials, err := pki.LoadCredentials(*certificateDirectory, pki.RoleController)
		if err != nil {
			return err
		}
		return run(credentials, arguments)
	}
	return command
}

func newClusterCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "init PEER_ADDRESS",
		Short: "Form a new, empty cluster",
		Long: `Form a new, empty cluster of the controller at PEER_ADDRESS and the others of its --initial-cluster.

Run it once, when all of them have been started with empty data directories. Nothing changes if a
controller that answers has data. Never run it from a start script: after the loss of their disks it
would form a second cluster beside controllers that are down and have the data.`,
		Args: cobra.ExactArgs(1),
	}
	timeout := command.Flags().Duration("timeout", defaultInitTimeout, "how long to wait for the controllers")
	bindControllerCredentials(command, func(credentials *pki.Credentials, addresses []string) error {
		if *timeout <= 0 {
			return fmt.Errorf("--timeout is %s, expected a positive duration", *timeout)
		}
		ctx, cancel := context.WithTimeout(command.Context(), *timeout)
		defer cancel()
		isNew, err := etcdserver.InitializeCluster(ctx, credentials, addresses[0])
		if err != nil {
			return err
		}
		if isNew {
			fmt.Fprintln(command.OutOrStdout(), "Formed a new cluster.")
		} else {
			fmt.Fprintf(command.OutOrStdout(), "The controller at %s is a member of an existing cluster. Nothing was changed.\n", addresses[0])
		}
		return nil
	})
	return newGroupCommand("cluster", "Form a new cluster", command)
}

func newVouchCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "vouch PEER_ADDRESS...",
		Short: "Let waiting controllers start although too few members answer",
		Long: `Let the waiting controller at each PEER_ADDRESS start although too few members answer.

You state that its disk, together with the disks of the members that answer it, holds every
acknowledged write. If a write is only on a missing member, that write is lost permanently: a trace
can vanish or get a second verdict. Prefer starting the missing members.`,
		Args: cobra.MinimumNArgs(1),
	}
	return bindControllerCredentials(command, func(credentials *pki.Credentials, addresses []string) error {
		var errs []error
		hasVouched := false
		for _, address := range addresses {
			ctx, cancel := context.WithTimeout(command.Context(), vouchTimeout)
			err := etcdserver.Vouch(ctx, credentials, address)
			cancel()
			switch {
			case err == nil:
				hasVouched = true
				fmt.Fprintf(command.OutOrStdout(), "Vouched for the controller at %s, until its next restart.\n", address)
			case hasVouched && errors.Is(err, etcdserver.ErrNotWaiting):
				fmt.Fprintf(command.OutOrStdout(), "The controller at %s has started.\n", address)
			default:
				errs = append(errs, fmt.Errorf("vouch for %s: %w", address, err))
			}
		}
		return errors.Join(errs...)
	})
}
