package conformance

import (
	"bytes"
	"encoding/binary"
	"slices"
	"time"

	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// RFC 8926, sections 3.4 and 3.5.
const (
	geneveHeaderSize, optionHeaderSize = 8, 4
	// criticalBit is the C bit in the header's second byte.
	criticalBit = 0x40
)

// checkTunnelHeader requires that a marked packet has the Geneve header of an unmarked one, plus the mark's option.
func checkTunnelHeader(s *session, features Features) {
	s.arm(&pb.Subscribe{})
	s.sendFrame(ToTunnel, 0, nil)
	unmarked := s.receiveTunnelHeader(features)
	s.sendMarked(ToTunnel, 1)
	s.requireSameHeader("a forwarded mark", s.receiveTunnelHeader(features), unmarked)
	if !features.Marking {
		return
	}
	sendFromPort := func() Output {
		s.requireSuccess("send from the port", s.target.SendFromPort(ToTunnel.BuildFrame(2)))
		return s.receiveTunnelHeader(features)
	}
	unmarked = sendFromPort()
	s.installSampler(s.status.GetEpoch(), pb.SamplerState_sampler_open)
	marked := sendFromPort()
	for deadline := time.Now().Add(waitTimeout); marked.Mark == nil && time.Now().Before(deadline); marked = sendFromPort() {
		time.Sleep(retryInterval)
	}
	s.requireSameHeader("the first hop's mark", marked, unmarked)
}

// receiveTunnelHeader returns the next output, whose C bit must be as features say.
func (s *session) receiveTunnelHeader(features Features) Output {
	s.Helper()
	output := s.receiveOutput("a packet for the tunnel")
	if len(output.TunnelHeader) < geneveHeaderSize {
		s.Fatalf("Output.TunnelHeader is %x, expected a Geneve header", output.TunnelHeader)
	}
	if isCritical := output.TunnelHeader[1]&criticalBit != 0; isCritical != features.CriticalOption {
		s.Fatalf("the header %x with the mark %x has the C bit %t, expected %t", output.TunnelHeader, output.Mark, isCritical, features.CriticalOption)
	}
	return output
}

func (s *session) requireSameHeader(description string, marked, unmarked Output) {
	s.Helper()
	option := append(append(binary.BigEndian.AppendUint16(nil, mark.OptionClass), mark.OptionType, mark.Size/4), marked.Mark...)
	before, after, hasOption := bytes.Cut(marked.TunnelHeader[geneveHeaderSize:], option)
	remainder := slices.Concat(marked.TunnelHeader[:geneveHeaderSize], before, after)
	// The first byte has the length of the options, in words of 4 bytes.
	remainder[0] -= (optionHeaderSize + mark.Size) / 4
	if !hasOption || !bytes.Equal(remainder, unmarked.TunnelHeader) {
		s.Fatalf("the header with %s is %x, expected %x plus the option %x", description, marked.TunnelHeader, unmarked.TunnelHeader, option)
	}
}
