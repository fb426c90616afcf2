package daemon

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/curiocloud/hoptrace/internal/security/pki"
)

func newCertsCommand() *cobra.Command {
	var authorityDirectory string
	command := newGroupCommand("certs", "Create the certificate authority, and issue, renew and revoke node certificates",
		newCertsInitCommand(&authorityDirectory), newCertsIssueCommand(&authorityDirectory), newCertsRenewCommand(&authorityDirectory),
		newCertsRevokeCommand(&authorityDirectory), newCertsInitEnrolmentCommand(&authorityDirectory))
	for _, subcommand := range command.Commands() {
		subcommand.Flags().StringVar(&authorityDirectory, "ca-directory", "", "`directory` with ca.pem and ca-key.pem")
		requireFlags(subcommand, "ca-directory")
	}
	return command
}

func newCertsInitCommand(authorityDirectory *string) *cobra.Command {
	var validity time.Duration
	command := &cobra.Command{
		Use:   "init",
		Short: "Create the cluster's certificate authority",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			authority, err := pki.NewAuthority(validity)
			if err != nil {
				return err
			}
			if err := authority.WriteDirectory(*authorityDirectory); err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), "Created the authority in %s. Keep %s off the nodes; API clients need %s.\n", *authorityDirectory, pki.AuthorityKeyFile, pki.AuthorityFile)
			return nil
		},
	}
	command.Flags().DurationVar(&validity, "validity", pki.DefaultAuthorityValidity, "lifetime of the authority")
	return command
}

func newCertsIssueCommand(authorityDirectory *string) *cobra.Command {
	var request pki.Request
	var roleName, outputDirectory string
	command := &cobra.Command{
		Use:     "issue",
		Short:   "Issue the key and certificate of a controller, collector or agent",
		Example: "  hoptrace certs issue --ca-directory ca --role controller --name c1 --host c1.example.net --output-directory c1",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			request.Role = pki.Role(strings.ToLower(roleName))
			if request.Role == pki.RoleController && len(request.Hosts) == 0 {
				return errors.New("--host is required for a controller: API clients verify it by host name or IP address")
			}
			if _, err := os.Stat(filepath.Join(outputDirectory, pki.KeyFile)); !errors.Is(err, fs.ErrNotExist) {
				return errors.Join(fmt.Errorf("--output-directory %q must not have a %s; 'hoptrace certs renew' renews a certificate", outputDirectory, pki.KeyFile), err)
			}
			authority, err := pki.LoadAuthority(*authorityDirectory)
			if err != nil {
				return err
			}
			credentials, err := authority.Issue(request)
			if err != nil {
				return err
			}
			if err := credentials.WriteDirectory(outputDirectory); err != nil {
				return err
			}
			printCertificate(command.OutOrStdout(), outputDirectory, credentials)
			return nil
		},
	}
	flags := command.Flags()
	flags.StringVar(&roleName, "role", "", "controller, collector or agent")
	flags.StringVar(&request.Name, "name", "", "the node's name; for an agent, its switch ID")
	flags.StringSliceVar(&request.Hosts, "host", nil, "host names and IP addresses by which clients reach a controller's API")
	flags.StringVar(&outputDirectory, "output-directory", "", "`directory` for ca.pem, node.pem and node-key.pem")
	flags.DurationVar(&request.Validity, "validity", pki.DefaultNodeValidity, "lifetime of the certificate")
	requireFlags(command, "role", "name", "output-directory")
	return command
}

func newCertsRenewCommand(authorityDirectory *string) *cobra.Command {
	var validity time.Duration
	command := &cobra.Command{
		Use:   "renew NODE_DIRECTORY...",
		Short: "Renew certificates; running nodes use the new files without a restart",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, directories []string) error {
			if err := pki.AdoptRevocations(*authorityDirectory, directories); err != nil {
				return err
			}
			authority, err := pki.LoadAuthority(*authorityDirectory)
			if err != nil {
				return err
			}
			var failures []error
			for _, directory := range directories {
				droppedNames := authority.ListDroppedEnrolmentAuthorities(directory)
				credentials, err := authority.Renew(directory, validity)
				if err != nil {
					failures = append(failures, err)
					continue
				}
				printCertificate(command.OutOrStdout(), directory, credentials)
				for _, name := range droppedNames {
					fmt.Fprintf(command.ErrOrStderr(), "Warning: %s no longer trusts the switches of %q. To keep them, append that certificate to %s and renew again.\n",
						directory, name, filepath.Join(*authorityDirectory, pki.AuthorityFile))
				}
			}
			return errors.Join(failures...)
		},
	}
	command.Flags().DurationVar(&validity, "validity", pki.DefaultNodeValidity, "lifetime of the certificates")
	return command
}

func newCertsRevokeCommand(authorityDirectory *string) *cobra.Command {
	return &cobra.Command{
		Use:   "revoke NODE_DIRECTORY|sha256:KEY...",
		Short: "Revoke the key of each node.pem, or a key that 'hoptrace enrolment list' shows; it takes effect on each node that gets the new ca.pem",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			var failures []error
			for _, argument := range arguments {
				if owner, err := revokeKey(*authorityDirectory, argument); err != nil {
					failures = append(failures, err)
				} else {
					fmt.Fprintf(command.OutOrStdout(), "%s: revoked the key of %s. Copy %s to every node.\n", argument, owner, filepath.Join(*authorityDirectory, pki.AuthorityFile))
				}
			}
			return errors.Join(failures...)
		},
	}
}

// revokeKey takes a node directory or the hash of a key.
func revokeKey(authorityDirectory, argument string) (owner string, err error) {
	if strings.HasPrefix(strings.ToLower(argument), pki.KeyHashPrefix) {
		owner = "an enrolled switch"
		return owner, pki.RevokeKey(authorityDirectory, argument, owner)
	}
	identity, err := pki.Revoke(authorityDirectory, argument)
	return identity.String(), err
}

func printCertificate(output io.Writer, directory string, credentials *pki.Credentials) {
	fmt.Fprintf(output, "%s: %s, valid until %s\n", directory, credentials.Identity(), credentials.Expiry().UTC().Format(time.RFC3339))
}
