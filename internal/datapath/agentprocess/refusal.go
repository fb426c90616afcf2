package agentprocess

import (
	"context"
	"net"
	"strings"
	"time"

	"github.com/curiocloud/hoptrace/agent"
	"github.com/curiocloud/hoptrace/internal/version"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// ReportRefusal tells each collector that asks for a description why no agent could start, for period or until ctx ends. It
// closes any other connection, so a trace finds the switch unreachable. It does nothing once an agent has served.
func (p *Process) ReportRefusal(ctx context.Context, period time.Duration, refusal *pb.Limitation) {
	if period <= 0 || p.listenPort != 0 {
		return
	}
	listener, err := p.server.Listen(p.options.listenAddress)
	if err != nil {
		return // The caller reports the refusal itself.
	}
	p.Logger.Error("the host is refused; only hoptrace check is answered until the exit", "error", refusal.GetDetail(), "period", period)
	refusal.Detail = strings.ToValidUTF8(refusal.GetDetail(), "?")
	ctx, cancel := context.WithTimeout(ctx, period)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	for socket, err := listener.Accept(); err == nil; socket, err = listener.Accept() {
		go answerWithRefusal(ctx, socket, refusal)
	}
}

func answerWithRefusal(ctx context.Context, socket net.Conn, refusal *pb.Limitation) {
	connection := agent.NewConnection(socket)
	defer connection.Close()
	defer context.AfterFunc(ctx, func() { _ = connection.Close() })()
	if request, err := connection.Receive(); err == nil && request.GetRequestsDescription() {
		// After a failure the collector reports that no agent answers.
		_ = connection.Send(&pb.AgentMessage{Description: &pb.AgentDescription{Version: version.Get(), Limitations: []*pb.Limitation{refusal}}})
	}
}
