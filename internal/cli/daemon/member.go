package daemon

import (
	"fmt"
	"strings"
	"text/tabwriter"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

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
