package collector

import (
	"context"
	"crypto/tls"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/curiocloud/hoptrace/agent/wire"
	"github.com/curiocloud/hoptrace/internal/collector/tracer"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// descriptionTimeout covers two repetitions of a lost SYN, and the handshake.
const descriptionTimeout = 5 * time.Second

// DescribeAgents asks each agent over a connection of its own, so that no trace and no report of switch health is affected.
func (s controllerService) DescribeAgents(
	ctx context.Context, request *connect.Request[pb.DescribeAgentsRequest],
) (*connect.Response[pb.DescribeAgentsResponse], error) {
	if err := s.collector.checkCertificate(); err != nil {
		return nil, connect.NewError(connect.CodeUnavailable, err)
	}
	response := &pb.DescribeAgentsResponse{Answers: map[string]*pb.AgentAnswer{}}
	var mutex sync.Mutex // Guards response and localError.
	var localError error
	var requests sync.WaitGroup
	for switchID, address := range request.Msg.GetAgentAddresses() {
		requests.Go(func() {
			description, err := s.collector.describeAgent(ctx, switchID, address, request.Msg.GetDropQuery())
			answer := &pb.AgentAnswer{Description: description}
			if err != nil {
				// Package tls exports no type for a received alert.
				answer.Error, answer.IsCertificateError = strings.ToValidUTF8(err.Error(), "?"), strings.Contains(err.Error(), "certificate")
			}
			mutex.Lock()
			defer mutex.Unlock()
			if response.Answers[switchID] = answer; tracer.IsLocalError(classifyDialError(err)) {
				localError = err
			}
		})
	}
	if requests.Wait(); localError != nil {
		return nil, connect.NewError(connect.CodeUnavailable, localError)
	}
	return connect.NewResponse(response), nil
}

// describeAgent returns nil and no error for an agent that answers without a description.
func (c *Collector) describeAgent(ctx context.Context, switchID, address string, dropQuery *pb.DropQuery) (*pb.AgentDescription, error) {
	deadline := time.Now().Add(descriptionTimeout)
	dialContext, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	socket, err := c.config.Dialer.DialContext(dialContext, "tcp", address)
	if err != nil {
		return nil, err
	}
	defer socket.Close()
	connection, reply := wire.NewConn(tls.Client(socket, c.config.Credentials.ResumingAgentClientConfig(switchID))), &pb.AgentMessage{}
	if err = socket.SetDeadline(deadline); err == nil {
		// Every agent answers the release of tag 0, and not before its description.
		err = connection.Send(&pb.CollectorMessage{RequestsDescription: true, DropQuery: dropQuery, Releases: []*pb.Release{{}}})
	}
	if err == nil {
		err = connection.Receive(reply)
	}
	return reply.GetDescription(), err
}
