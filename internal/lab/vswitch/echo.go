package vswitch

import (
	"bytes"
	"encoding/binary"
	"time"

	"github.com/curiocloud/hoptrace/agent"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// An echo stands in for BFD. It is a Geneve control packet with an experimental protocol type, and has these fields:
// its flags, the send time, and the ID of the switch that was asked for.
var echoHeader = []byte{0x00, 0x80, 0x88, 0xB6, 0, 0, 0, 0}

const (
	echoReplyFlag, echoSharedFlag = 1, 2
	echoFixedSize                 = 1 + 8
)

// SendEcho implements agent.EchoSender.
func (d *datapath) SendEcho(echo agent.Echo) bool {
	s, receiverID, flags := d.owner, echo.SwitchID, byte(0)
	if echo.IsShared {
		receiverID, flags = s.findAddressHolder(echo.SwitchID), echoSharedFlag
	}
	datagram := binary.BigEndian.AppendUint64(append(bytes.Clone(echoHeader), flags), uint64(echo.SendTime))
	return s.config.Underlay.Send(receiverID, pb.Link_geneve, append(datagram, echo.SwitchID...)) == nil
}

// findAddressHolder returns the switch to which a takeover delivers any packets for peer now, or peer.
func (s *Switch) findAddressHolder(peer string) string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, fault := range s.faults.takeovers[peer] {
		if fault.isActive(s.config.Clock.Now()) {
			return fault.Receiver
		}
	}
	return peer
}

// receiveEcho answers or reports datagram from peer if it is an echo, and reports whether it is.
func (s *Switch) receiveEcho(peer string, datagram []byte) bool {
	fields, isEcho := bytes.CutPrefix(datagram, echoHeader)
	if !isEcho || len(fields) < echoFixedSize || peer == "" {
		return false
	}
	s.mutex.Lock()
	isStopped, current := s.isStopped, s.datapath
	s.mutex.Unlock()
	switch {
	case isStopped:
	case fields[0]&echoReplyFlag == 0:
		reply := bytes.Clone(datagram)
		reply[len(echoHeader)] |= echoReplyFlag
		_ = s.config.Underlay.Send(peer, pb.Link_geneve, reply)
	case current != nil:
		current.agent.ReceiveEchoReply(agent.Echo{
			SwitchID: string(fields[echoFixedSize:]), IsShared: fields[0]&echoSharedFlag != 0, SendTime: time.Duration(binary.BigEndian.Uint64(fields[1:])),
		}, peer)
	}
	return true
}
