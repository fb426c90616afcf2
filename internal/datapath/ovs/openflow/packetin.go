package openflow

import (
	"encoding/binary"
	"errors"
	"net/netip"
)

// RegisterCount is the number of Open vSwitch's 32-bit registers.
const RegisterCount = 16

const (
	propertyPacket   = 0
	propertyMetadata = 6

	// A field's key is its class and its number, as listed in ovs-fields(7).
	fieldInPort                = 0x8000 << 7
	fieldTunnelID              = 0x8000<<7 | 38
	fieldRegister0             = 1 << 7
	fieldTunnelSource          = 1<<7 | 31
	fieldTunnelDestination     = 1<<7 | 32
	fieldTunnelMetadata0       = 1<<7 | 40
	fieldTunnelIPv6Source      = 1<<7 | 109
	fieldTunnelIPv6Destination = 1<<7 | 110
	tunnelMetadataCount        = 64
)

var errTruncated = errors.New("NXT_PACKET_IN2 message is shorter than its lengths state")

// PacketIn is an NXT_PACKET_IN2 message: a frame and its pipeline fields as they stood at the controller action.
type PacketIn struct {
	Frame                           []byte
	InPort                          uint32
	TunnelID                        uint64
	TunnelSource, TunnelDestination netip.Addr
	Registers                       [RegisterCount]uint32
	// TunnelMetadata is indexed by the number of the tun_metadata field.
	TunnelMetadata map[int][]byte
}

func parsePacketIn(properties []byte) (*PacketIn, error) {
	packetIn := &PacketIn{TunnelMetadata: map[int][]byte{}}
	for len(properties) >= 4 {
		size := int(binary.BigEndian.Uint16(properties[2:]))
		if size < 4 || size > len(properties) {
			return nil, errTruncated
		}
		switch value := properties[4:size]; binary.BigEndian.Uint16(properties) {
		case propertyPacket:
			packetIn.Frame = value
		case propertyMetadata:
			if err := packetIn.parseFields(value); err != nil {
				return nil, err
			}
		}
		properties = properties[min(len(properties), (size+7)&^7):]
	}
	return packetIn, nil
}

func (p *PacketIn) parseFields(fields []byte) error {
	for len(fields) >= 4 {
		key, hasMask, size := int(binary.BigEndian.Uint32(fields)>>9), fields[2]&1 != 0, int(fields[3])
		if 4+size > len(fields) {
			return errTruncated
		}
		value := fields[4 : 4+size]
		if hasMask {
			value = value[:size/2]
		}
		switch {
		case key == fieldInPort:
			p.InPort = uint32(decodeNumber(value))
		case key == fieldTunnelID:
			p.TunnelID = decodeNumber(value)
		case key == fieldTunnelSource || key == fieldTunnelIPv6Source:
			p.TunnelSource, _ = netip.AddrFromSlice(value)
		case key == fieldTunnelDestination || key == fieldTunnelIPv6Destination:
			p.TunnelDestination, _ = netip.AddrFromSlice(value)
		case key >= fieldRegister0 && key < fieldRegister0+RegisterCount:
			p.Registers[key-fieldRegister0] = uint32(decodeNumber(value))
		case key >= fieldTunnelMetadata0 && key < fieldTunnelMetadata0+tunnelMetadataCount:
			p.TunnelMetadata[key-fieldTunnelMetadata0] = value
		}
		fields = fields[4+size:]
	}
	return nil
}

func decodeNumber(value []byte) uint64 {
	var number uint64
	for _, octet := range value {
		number = number<<8 | uint64(octet)
	}
	return number
}
