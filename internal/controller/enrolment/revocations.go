package enrolment

import (
	"bytes"
	"context"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/curiocloud/hoptrace/internal/security/pki"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const (
	minPollInterval = 2 * time.Second
	// pollIntervalPerSwitch limits a fleet's polls, each of which is a TLS handshake, to about 270 a second.
	pollIntervalPerSwitch = 5 * time.Millisecond
)

// ListRevocations implements EnrolmentService. It needs no quorum.
func (s *Service) ListRevocations(_ context.Context, request *connect.Request[pb.ListRevocationsRequest]) (*connect.Response[pb.ListRevocationsResponse], error) {
	keyHashes, switchCount := s.config.Enroller.ListRevokedKeys(), s.config.Store.CountSwitches()
	response := &pb.ListRevocationsResponse{
		ListHash: pki.HashRevokedKeys(keyHashes), PollInterval: durationpb.New(max(minPollInterval, time.Duration(switchCount)*pollIntervalPerSwitch)),
	}
	if !bytes.Equal(response.GetListHash(), request.Msg.GetKnownListHash()) {
		response.KeyHashes = keyHashes
	}
	return connect.NewResponse(response), nil
}
