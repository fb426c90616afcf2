package conformance

import (
	"encoding/binary"
	"net"
	"slices"

	"github.com/gopacket/gopacket"
	"github.com/gopacket/gopacket/layers"

	"github.com/curiocloud/hoptrace/flow"
)

const (
	// packetSize is the length of the IP packet in a frame from BuildFrame.
	packetSize                       = ipHeaderSize + 8 + 32
	ethernetHeaderSize, ipHeaderSize = 14, 20
	synFlag, ackFlag                 = 0x02, 0x10
)

// BuildFrame returns the Ethernet frame for r whose payload holds number.
func (r Route) BuildFrame(number int) []byte { return buildUDPFrame(r.GetFlow(), number) }

func buildUDPFrame(tuple flow.Tuple, number int) []byte {
	return serializeFrame(makeIPHeader(tuple), &layers.UDP{SrcPort: layers.UDPPort(tuple.SourcePort), DstPort: layers.UDPPort(tuple.DestinationPort)},
		gopacket.Payload(buildPayload(number)))
}

func buildTCPFrame(tuple flow.Tuple, flags uint8, payloadSize int) []byte {
	return serializeFrame(makeIPHeader(tuple), &layers.TCP{
		SrcPort: layers.TCPPort(tuple.SourcePort), DstPort: layers.TCPPort(tuple.DestinationPort), SYN: flags&synFlag != 0, ACK: flags&ackFlag != 0,
	}, make(gopacket.Payload, payloadSize))
}

// buildFragments returns the packet of buildUDPFrame in two fragments.
func buildFragments(tuple flow.Tuple, number int) [2][]byte {
	const firstLength = 24
	datagram := buildUDPFrame(tuple, number)[ethernetHeaderSize+ipHeaderSize:]
	first, last := makeIPHeader(tuple), makeIPHeader(tuple)
	first.Id, first.Flags = uint16(number), layers.IPv4MoreFragments
	last.Id, last.FragOffset = uint16(number), firstLength/8
	return [2][]byte{serializeFrame(first, gopacket.Payload(datagram[:firstLength])), serializeFrame(last, gopacket.Payload(datagram[firstLength:]))}
}

func makeIPHeader(tuple flow.Tuple) *layers.IPv4 {
	return &layers.IPv4{Version: 4, TTL: 64, Protocol: layers.IPProtocol(tuple.Protocol), SrcIP: tuple.Source.AsSlice(), DstIP: tuple.Destination.AsSlice()}
}

func serializeFrame(header *layers.IPv4, inner ...gopacket.SerializableLayer) []byte {
	var err error
	if transport, hasChecksum := inner[0].(interface {
		SetNetworkLayerForChecksum(gopacket.NetworkLayer) error
	}); hasChecksum {
		err = transport.SetNetworkLayerForChecksum(header)
	}
	buffer, hardwareAddress := gopacket.NewSerializeBuffer(), net.HardwareAddr{2, 0, 0, 0, 0, 1}
	if err == nil {
		err = gopacket.SerializeLayers(buffer, gopacket.SerializeOptions{FixLengths: true, ComputeChecksums: true}, append([]gopacket.SerializableLayer{
			&layers.Ethernet{SrcMAC: hardwareAddress, DstMAC: hardwareAddress, EthernetType: layers.EthernetTypeIPv4}, header,
		}, inner...)...)
	}
	if err != nil {
		panic("serialize a frame: " + err.Error())
	}
	return buffer.Bytes()
}

func buildPayload(number int) []byte {
	return slices.Repeat(binary.BigEndian.AppendUint32(nil, uint32(number)), 8)
}

// extractPayload returns the UDP payload of frame, or nil.
func extractPayload(frame []byte) []byte {
	if transport := gopacket.NewPacket(frame, layers.LayerTypeEthernet, gopacket.Lazy).TransportLayer(); transport != nil {
		return transport.LayerPayload()
	}
	return nil
}
