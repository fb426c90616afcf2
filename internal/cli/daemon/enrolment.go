package daemon

import (
	"context"
	"fmt"
	"net/http"
	"path/filepath"
	"sync"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/curiocloud/hoptrace/internal/controller/enrolment"
	"github.com/curiocloud/hoptrace/internal/security/pki"
	"github.com/curiocloud/hoptrace/internal/storage/store"
	"github.com/curiocloud/hoptrace/proto/hoptrace/v1/hoptracev1connect"
)

type enrolmentOptions struct {
	directory                string
	validityText             string
	requiresJoinAfterRestore bool
}

func (o *enrolmentOptions) register(flags *pflag.FlagSet) {
	flags.StringVar(&o.directory, "enrolment-directory", "", "`directory` from 'hoptrace certs init-enrolment', with which the controller certifies switches (default: off)")
	flags.StringVar(&o.validityText, "switch-certificate-validity", "90d", "`lifetime` of the certificates of enrolled switches, which renew them after half of it")
	flags.BoolVar(&o.requiresJoinAfterRestore, "require-join-after-restore", false, "after a restore, renew no switch's certificate until it has used a join token of the restored cluster")
}

// loadEnroller returns nil if enrolment is off.
func (o *enrolmentOptions) loadEnroller(controller *pki.Credentials) (*pki.Enroller, error) {
	if o.directory == "" {
		return nil, nil
	}
	validity, err := parseValidity("--switch-certificate-validity", o.validityText)
	if err != nil {
		return nil, err
	}
	enroller, err := pki.LoadEnroller(o.directory, controller, validity)
	if err != nil {
		return nil, fmt.Errorf("--enrolment-directory: %w", err)
	}
	return enroller, nil
}

// startEnrolment adds EnrolmentService to mux, and runs its background work until stop is called.
func (p *controllerProcess) startEnrolment(ctx context.Context, opened *store.Store, mux *http.ServeMux) (stop func()) {
	service := enrolment.NewService(enrolment.Config{
		Store: opened, Enroller: p.enroller, Audit: p.audit, Logger: p.logger, Registerer: p.registry,
		RequiresJoinAfterRestore: p.options.authentication.enrolment.requiresJoinAfterRestore,
	})
	mux.Handle("/"+hoptracev1connect.EnrolmentServiceName+"/", service.Handler(p.authenticator))
	ctx, cancel := context.WithCancel(ctx)
	var goroutine sync.WaitGroup
	goroutine.Go(func() { service.Run(ctx) })
	return func() {
		cancel()
		goroutine.Wait()
	}
}

func newCertsInitEnrolmentCommand(authorityDirectory *string) *cobra.Command {
	var outputDirectory string
	command := &cobra.Command{
		Use:   "init-enrolment",
		Short: "Create the authority with which controllers certify switches, and no other role",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := pki.CreateEnrolmentAuthority(*authorityDirectory, outputDirectory); err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), "Created the enrolment authority. Copy %s to every node, and %s to every controller.\n",
				filepath.Join(*authorityDirectory, pki.AuthorityFile), outputDirectory)
			return nil
		},
	}
	command.Flags().StringVar(&outputDirectory, "output-directory", "", "`directory` for the controllers' --enrolment-directory")
	requireFlags(command, "output-directory")
	return command
}
