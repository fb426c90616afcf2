// Package grantsigner stands in for a controller in tests that send their own grants to an agent.
package grantsigner

import (
	"errors"
	"net"

	"google.golang.org/protobuf/proto"

	"github.com/curiocloud/hoptrace/agent/wire"
	"github.com/curiocloud/hoptrace/internal/security/pki"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// SignRequest makes signer sign every grant of request for the agent of switchID.
func SignRequest(request *pb.Subscribe, switchID string, signer *pki.Credentials) error {
	committed := &pb.CommittedGrants{Tag: request.GetTag()}
	for _, sampler := range request.GetSamplers() {
		if len(sampler.GetGrants()) > 0 {
			committed.Samplers = append(committed.Samplers,
				&pb.CommittedSampler{SwitchId: switchID, Epoch: sampler.GetGrantEpoch(), Selection: wire.GetSelection(sampler), Grants: sampler.GetGrants()})
		}
	}
	payload, err := proto.Marshal(committed)
	if err == nil && len(committed.GetSamplers()) > 0 {
		request.CommittedGrants, err = signer.SignMessage(payload)
	}
	return err
}

// Connection is a collector's connection to the agent of SwitchID. It applies SignRequest to what a wire.Conn writes.
type Connection struct {
	net.Conn
	SwitchID   string
	Controller *pki.Credentials
}

func (c Connection) Write(frame []byte) (int, error) {
	encoded, frameSize, err := wire.ParseFrame(frame)
	message := &pb.CollectorMessage{}
	if err != nil || frameSize != len(frame) || proto.Unmarshal(encoded, message) != nil {
		return c.Conn.Write(frame) // The test sends a malformed frame.
	}
	for _, request := range message.GetSubscribes() {
		err = errors.Join(err, SignRequest(request, c.SwitchID, c.Controller))
	}
	if err != nil {
		return 0, err
	}
	return len(frame), wire.NewConn(c.Conn).Send(message)
}
