package echo

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"time"

	"golang.org/x/net/icmp"
	"golang.org/x/net/ipv4"
	"golang.org/x/net/ipv6"
	"golang.org/x/sync/errgroup"

	"github.com/curiocloud/hoptrace/agent"
)

// A token is the sender's secret, the send time, and the index of the member that was asked for. Its top bit is Echo.IsShared.
const (
	secretSize = 16
	tokenSize  = secretSize + 8 + 4
	sharedFlag = 1 << 31
	// sendTimeout bounds the wait for a full socket, as behind many unresolved neighbours.
	sendTimeout = time.Millisecond
)

// Member is a switch of a failover group. Its addresses are of one family.
type Member struct {
	SwitchID string
	// SharedAddress is its tunnel address, which can move to a standby. OwnAddress, on the underlay too, cannot.
	SharedAddress, OwnAddress netip.Addr
}

// Sender is an agent.EchoSender.
type Sender struct {
	members []Member
	indexes map[string]uint32
	secret  [secretSize]byte
	// icmpSockets is indexed by netip.Addr.Is4.
	icmpSockets map[bool]net.PacketConn
	udpSocket   net.PacketConn
}

// NewSender opens the sockets for echoes to members. Run closes them.
func NewSender(members []Member) (_ *Sender, err error) {
	s := &Sender{members: members, indexes: map[string]uint32{}, icmpSockets: map[bool]net.PacketConn{}}
	rand.Read(s.secret[:])
	if s.udpSocket, err = net.ListenPacket("udp", ""); err != nil {
		return nil, fmt.Errorf("open a UDP socket for echoes: %w", err)
	}
	for index, member := range members {
		s.indexes[member.SwitchID] = uint32(index)
		isIPv4 := member.OwnAddress.Is4()
		if s.icmpSockets[isIPv4] != nil {
			continue
		}
		socket, err := net.ListenPacket(map[bool]string{true: "ip4:icmp", false: "ip6:ipv6-icmp"}[isIPv4], "")
		if err != nil {
			return nil, errors.Join(fmt.Errorf("open an ICMP socket, which requires CAP_NET_RAW: %w", err), s.udpSocket.Close())
		}
		s.icmpSockets[isIPv4] = socket
	}
	return s, nil
}

// SendEcho implements agent.EchoSender. A shared address gets an ICMP request first too. Its reply shows that nothing filters
// ICMP on the way to the group, which would make a member that runs look silent.
func (s *Sender) SendEcho(echo agent.Echo) bool {
	index, found := s.indexes[echo.SwitchID]
	if !found {
		return false
	}
	address := s.members[index].OwnAddress
	if echo.IsShared {
		address, index = s.members[index].SharedAddress, index|sharedFlag
	}
	token := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(bytes.Clone(s.secret[:]), uint64(echo.SendTime)), index)
	message := icmp.Message{Type: ipv6.ICMPTypeEchoRequest, Body: &icmp.Echo{Data: token}}
	if address.Is4() {
		message.Type = ipv4.ICMPTypeEcho
	}
	request, err := message.Marshal(nil)
	return err == nil && sendPacket(s.icmpSockets[address.Is4()], request, &net.IPAddr{IP: address.AsSlice()})
}

func sendPacket(socket net.PacketConn, packet []byte, destination net.Addr) bool {
	if err := socket.SetWriteDeadline(time.Now().Add(sendTimeout)); err != nil {
		return false
	}
	_, err := socket.WriteTo(packet, destination)
	return err == nil
}

// parseToken returns the echo and the member of the token at the start of packet, if that is one of s.
func (s *Sender) parseToken(packet []byte) (echo agent.Echo, member Member, isValid bool) {
	if len(packet) < tokenSize || !bytes.HasPrefix(packet, s.secret[:]) {
		return echo, member, false
	}
	index := binary.BigEndian.Uint32(packet[secretSize+8:])
	if int(index&^sharedFlag) >= len(s.members) {
		return echo, member, false
	}
	member = s.members[index&^sharedFlag]
	sendTime := time.Duration(binary.BigEndian.Uint64(packet[secretSize:]))
	return agent.Echo{SwitchID: member.SwitchID, IsShared: index&sharedFlag != 0, SendTime: sendTime}, member, true
}

// Run passes the replies to report until ctx ends.
func (s *Sender) Run(ctx context.Context, report func(echo agent.Echo, responderID string)) error {
	group, ctx := errgroup.WithContext(ctx)
	for isIPv4, socket := range s.icmpSockets {
		replyType := map[bool]icmp.Type{true: ipv4.ICMPTypeEchoReply, false: ipv6.ICMPTypeEchoReply}[isIPv4]
		group.Go(func() error {
			return readPackets(ctx, socket, func(packet []byte, _ net.Addr) {
				if message, err := icmp.ParseMessage(replyType.Protocol(), packet); err == nil && message.Type == replyType {
					s.handleICMPReply(message.Body.(*icmp.Echo).Data, report)
				}
			})
		})
	}
	group.Go(func() error {
		return readPackets(ctx, s.udpSocket, func(packet []byte, _ net.Addr) {
			if echo, _, isValid := s.parseToken(packet); isValid && echo.IsShared {
				report(echo, string(packet[tokenSize:]))
			}
		})
	})
	return group.Wait()
}

func (s *Sender) handleICMPReply(token []byte, report func(echo agent.Echo, responderID string)) {
	switch echo, member, isValid := s.parseToken(token); {
	case !isValid:
	case echo.IsShared:
		request := make([]byte, requestSize)
		copy(request, token[:tokenSize])
		sendPacket(s.udpSocket, request, net.UDPAddrFromAddrPort(netip.AddrPortFrom(member.SharedAddress, Port)))
	default:
		report(echo, member.SwitchID)
	}
}
