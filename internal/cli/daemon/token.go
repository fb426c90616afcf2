package daemon

import (
	"cmp"
	"fmt"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/curiocloud/hoptrace/internal/input/requesttext"
	"github.com/curiocloud/hoptrace/internal/security/auth"
)

func newTokenCommand() *cobra.Command {
	var path, name, roleName, className, validityText string
	var tenants []string
	create := &cobra.Command{
		Use:   "create",
		Short: "Add a token to a controller's token file, and print it once",
		RunE: func(command *cobra.Command, _ []string) error {
			role, err := auth.ParseRole(roleName)
			if err != nil {
				return err
			}
			class, err := auth.ParseClass(className)
			if err != nil {
				return err
			}
			grant := auth.Grant{Identity: auth.Identity{Name: name, Role: role, Class: class, Tenants: tenants}}
			if command.Flags().Changed("validity") {
				validity, err := parseValidity("--validity", validityText)
				if err != nil {
					return err
				}
				grant.Expiry = time.Now().Add(validity)
			}
			token, err := auth.GrantToken(path, grant)
			if err != nil {
				return err
			}
			_, err = fmt.Fprintln(command.OutOrStdout(), token)
			return err
		},
	}
	revoke := &cobra.Command{
		Use:   "revoke",
		Short: "Remove every token of a name",
		RunE:  func(*cobra.Command, []string) error { return auth.RevokeTokens(path, name) },
	}
	list := &cobra.Command{
		Use:   "list",
		Short: "List the name, role, expiry, tenants and class of each token",
		RunE: func(command *cobra.Command, _ []string) error {
			grants, err := auth.ListTokens(path)
			if err != nil {
				return err
			}
			table := tabwriter.NewWriter(command.OutOrStdout(), 0, 0, 2, ' ', 0)
			fmt.Fprintln(table, "NAME\tROLE\tEXPIRES\tTENANTS\tCLASS")
			for _, grant := range grants {
				fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\n", grant.Name, grant.Role, formatExpiry(grant.Expiry), cmp.Or(strings.Join(grant.Tenants, ", "), "all"), grant.Class)
			}
			return table.Flush()
		},
	}
	for _, command := range []*cobra.Command{create, revoke, list} {
		command.Args = cobra.NoArgs
		command.Flags().StringVar(&path, "token-file", "", "the controllers' `file` of token hashes")
		requireFlags(command, "token-file")
	}
	for _, command := range []*cobra.Command{create, revoke} {
		command.Flags().StringVar(&name, "name", "", "the caller's name, which is recorded on traces")
		requireFlags(command, "name")
	}
	create.Flags().StringVar(&roleName, "role", "", "viewer, tracer or admin")
	create.Flags().StringVar(&className, "class", auth.ClassInteractive.String(), "interactive, or batch for automation, whose traces yield under overload")
	create.Flags().StringVar(&validityText, "validity", "", "lifetime of the token, a `duration` such as 8h or 90d (default: it does not expire)")
	create.Flags().StringArrayVar(&tenants, "tenant", nil, "limit a viewer or tracer to this tenant (repeatable; default: all tenants)")
	requireFlags(create, "role")
	return newGroupCommand("token", "Create, list and revoke API tokens", create, revoke, list)
}

func parseValidity(flagName, text string) (time.Duration, error) {
	validity, err := requesttext.ParseDuration(flagName, text)
	if err == nil && validity < time.Second {
		return 0, fmt.Errorf("%s is %q, expected at least 1s", flagName, text)
	}
	return validity, err
}

func formatExpiry(expiry time.Time) string {
	switch {
	case expiry.IsZero():
		return "never"
	case time.Now().Before(expiry):
		return expiry.UTC().Format(time.RFC3339)
	}
	return expiry.UTC().Format(time.RFC3339) + " (expired)"
}
