package agent

import (
	"fmt"
	"math"

	"github.com/curiocloud/hoptrace/flow"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// samplerFilter is what a packet must match besides the selector of a sampler. The zero value matches every packet.
type samplerFilter struct {
	flow.Filter
	echoIdentifier uint16
}

func parseSamplerFilter(request *pb.Sampler) (samplerFilter, error) {
	if request.GetEchoIdentifier() > math.MaxUint16 {
		return samplerFilter{}, fmt.Errorf("echo_identifier is %d, expected at most 65535", request.GetEchoIdentifier())
	}
	filter, err := flow.FilterFromProto(request.GetFilter())
	return samplerFilter{filter, uint16(request.GetEchoIdentifier())}, err
}

func (f samplerFilter) matches(packet *Packet) bool {
	return f.Matches(packet.Flow.Protocol, packet.TCPFlags, packet.Size) && (f.echoIdentifier == 0 || f.echoIdentifier == packet.EchoIdentifier)
}
