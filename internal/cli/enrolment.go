package cli

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/curiocloud/hoptrace/internal/cli/client"
	"github.com/curiocloud/hoptrace/internal/controller/enrolment"
	"github.com/curiocloud/hoptrace/internal/input/requesttext"
	"github.com/curiocloud/hoptrace/internal/verdict/explain"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
	"github.com/curiocloud/hoptrace/proto/hoptrace/v1/hoptracev1connect"
)

type enrolmentService = hoptracev1connect.EnrolmentServiceClient

func newEnrolmentCommand() *cobra.Command {
	return newParentCommand("enrolment", "Create join tokens for switches, and list the expiry of their certificates", newJoinTokenCommand(), newListEnrolmentsCommand())
}

func withEnrolment(command *cobra.Command, run func(s *session, service enrolmentService, switchIDs []string) error) *cobra.Command {
	return withSession(command, func(s *session, arguments []string) error {
		service, err := client.Bind(s.ctx, s.client, hoptracev1connect.NewEnrolmentServiceClient)
		if err != nil {
			return err
		}
		return run(s, service, arguments)
	})
}

func newJoinTokenCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "token [SWITCH...]",
		Short: "Print a line with the ID and a join token for each switch; a token admits one key for its switch",
	}
	validityText := command.Flags().String("validity", "1h", "`lifetime` of the tokens, at most 7d")
	isForUnenrolled := command.Flags().Bool("unenrolled", false, "for every switch of the inventory that has reported no certificate, or an expired or revoked one")
	return withEnrolment(command, func(s *session, service enrolmentService, switchIDs []string) error {
		validity, err := requesttext.ParseDuration("--validity", *validityText)
		if err != nil {
			return markInvalid(err)
		}
		if *isForUnenrolled == (len(switchIDs) > 0) {
			return markInvalid(errors.New("expected either the IDs of switches or --unenrolled"))
		}
		if *isForUnenrolled {
			if switchIDs, err = s.listUnenrolledSwitches(service); err != nil {
				return err
			}
		}
		request, tokensByID := &pb.CreateJoinTokensRequest{Validity: durationpb.New(validity)}, map[string]string{}
		var lines strings.Builder
		for request.SwitchIds = range slices.Chunk(switchIDs, enrolment.MaxTokenCount) {
			response, err := service.CreateJoinTokens(s.ctx, connect.NewRequest(request))
			if err != nil {
				return err
			}
			for index, token := range response.Msg.GetJoinTokens() {
				tokensByID[request.SwitchIds[index]] = token
				fmt.Fprintln(&lines, request.SwitchIds[index], token)
			}
		}
		if s.format != formatJSON {
			return s.printText(lines.String())
		}
		encoded, err := json.Marshal(tokensByID)
		if err != nil {
			return err
		}
		return s.printJSON(encoded)
	})
}

func (s *session) listUnenrolledSwitches(service enrolmentService) (switchIDs []string, err error) {
	response, err := service.ListEnrolments(s.ctx, connect.NewRequest(&pb.ListEnrolmentsRequest{Limit: math.MaxUint32}))
	if err != nil {
		return nil, err
	}
	for _, entry := range response.Msg.GetEnrolments() {
		if entry.GetIsRevoked() || entry.GetIsUntrusted() || entry.GetWasRemoved() || entry.GetNeedsJoin() || entry.GetExpiryTime().AsTime().Before(time.Now()) {
			switchIDs = append(switchIDs, entry.GetSwitchId())
		}
	}
	return switchIDs, nil
}

func newListEnrolmentsCommand() *cobra.Command {
	command := &cobra.Command{Use: "list [SWITCH...]", Short: "List the key and the certificate's expiry that each switch has reported, the earliest first"}
	limit := command.Flags().Uint32("limit", 50, "most switches to list")
	return withEnrolment(command, func(s *session, service enrolmentService, switchIDs []string) error {
		response, err := service.ListEnrolments(s.ctx, connect.NewRequest(&pb.ListEnrolmentsRequest{SwitchIds: switchIDs, Limit: *limit}))
		if err != nil {
			return err
		}
		result := &table{header: []string{"Switch", "Expires", "Key"}}
		for _, entry := range response.Msg.GetEnrolments() {
			expiry := "not enrolled"
			switch {
			case entry.GetIsRevoked():
				expiry = "revoked"
			case entry.GetWasRemoved():
				expiry = "retired"
			case entry.GetIsUntrusted():
				expiry = "untrusted"
			case entry.GetExpiryTime() != nil:
				expiry = entry.GetExpiryTime().AsTime().Format(time.RFC3339)
			}
			result.addRow(entry.GetSwitchId(), expiry, entry.GetKeyHash())
		}
		s.printNotice("Enrolled: %d of %s.", response.Msg.GetEnrolledSwitchCount(), explain.FormatCount(response.Msg.GetSwitchCount(), "switch"))
		return s.printResult(response.Msg, result)
	})
}
