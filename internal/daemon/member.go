package daemon

import (
	"context"
	"fmt"
	"strings"
	"text/tabwriter"
	"time"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	"github.com/curiocloud/hoptrace/internal/etcdserver"
	"github.com/curiocloud/hoptrace/internal/pki"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const vouchTimeout = 10 * time.Second

func newMemberCommand() *cobra.Command {
	return newGroupCommand("member", "List, add and remove controllers, or vouch for a disk",
		bindAdminClient(&cobra.Command{Use: "list", Short: "List the controllers", Args: cobra.NoArgs}, requiresAnswer, listMembers),
		bindAdminClient(&cobra.Command{Use: "add NAME PEER_ADDRESS", Short: "Add a controller; start it afterwards", Args: cobra.ExactArgs(2)}, requiresQuorum, addMember),
		bindAdminClient(&cobra.Command{Use: "remove NAME", Short: "Remove a controller", Args: cobra.ExactArgs(1)}, requiresQuorum, removeMember),
		newVouchCommand(),
	)
}

func listMembers(command *cobra.Command, service adminClient, _ []string) error {
	response, err := service.ListMembers(command.Context(), connect.NewRequest(&pb.ListMembersRequest{}))
	if err != nil {
		return err
	}
	table := tabwriter.NewWriter(command.OutOrStdout(), 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "NAME\tPEER ADDRESS\tROLE\tREACHABLE")
	for _, member := range response.Msg.GetMembers() {
		role := "follower"
		if member.GetLeader() {
			role = "leader"
		} else if member.GetLearner() {
			role = "learner"
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%t\n", member.GetName(), member.GetAddress(), role, member.GetReachable())
	}
	return table.Flush()
}

func addMember(command *cobra.Command, service adminClient, arguments []string) error {
	response, err := service.AddMember(command.Context(), connect.NewRequest(&pb.AddMemberRequest{Name: arguments[0], PeerAddress: arguments[1]}))
	if err != nil {
		return err
	}
	var pairs []string
	for _, member := range response.Msg.GetMembers() {
		pairs = append(pairs, member.GetName()+"="+member.GetAddress())
	}
	fmt.Fprintf(command.OutOrStdout(), "Added %s. It votes once it has caught up. Start it with:\n  --initial-cluster %s\n", arguments[0], strings.Join(pairs, ","))
	return nil
}

func removeMember(command *cobra.Command, service adminClient, arguments []string) error {
	if _, err := service.RemoveMember(command.Context(), connect.NewRequest(&pb.RemoveMemberRequest{Name: arguments[0]})); err != nil {
		return err
	}
	fmt.Fprintf(command.OutOrStdout(), "Removed %s.\n", arguments[0])
	return nil
}

func newVouchCommand() *cobra.Command {
	var certificateDirectory string
	command := &cobra.Command{
		Use:   "vouch PEER_ADDRESS",
		Short: "Let a waiting controller start although too few members answer",
		Long: `Let the waiting controller at PEER_ADDRESS start although too few members answer.

You state that its disk, together with the disks of the members that answer it, holds every
acknowledged write. If a write is only on a missing member, that write is lost permanently: a trace
can vanish or get a second verdict. Prefer starting the missing members.`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			credentials, err := pki.LoadCredentials(certificateDirectory, pki.RoleController)
			if err != nil {
				return err
			}
			ctx, cancel := context.WithTimeout(command.Context(), vouchTimeout)
			defer cancel()
			if err := etcdserver.Vouch(ctx, credentials, arguments[0]); err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), "Vouched for the controller at %s, until its next restart.\n", arguments[0])
			return nil
		},
	}
	command.Flags().StringVar(&certificateDirectory, "certificate-directory", "", "a controller's certificate `directory`")
	requireFlags(command, "certificate-directory")
	return command
}
