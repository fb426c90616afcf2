package packet

import (
	"encoding/binary"

	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// The UDP destination ports that IANA assigned to the encapsulations.
const (
	GenevePort   = 6081
	VXLANPort    = 4789
	VXLANGPEPort = 4790
)

// MaxNetwork is the largest virtual network identifier.
const MaxNetwork = 1<<24 - 1

const (
	tunnelHeaderSize = 8
	optionHeaderSize = 4

	// RFC 8926, section 3.4 and 3.5.
	geneveEthernet       = 0x6558
	geneveControlFlag    = 0x80
	geneveCriticalOption = 0x80

	// RFC 7348, section 5, and draft-ietf-nvo3-vxlan-gpe, section 3.
	vxlanInstanceFlag   = 0x08
	gpeNextProtocolFlag = 0x04
	gpeVersionMask      = 0x30
	gpeOAMFlag          = 0x01
	gpeEthernet         = 3
	gpeNSH              = 4

	// RFC 8300, section 2.
	nshHeaderSize      = 8
	nshVersionOAMMask  = 0xE0
	nshTTL             = 63
	nshFixedLength     = 1
	nshFixedLengthSize = 24
	nshVariableLength  = 2
	nshEthernet        = 3
	nshServicePath     = 1<<8 | 255 // Service path 1, with the initial service index.
)

// Tunnel is a parsed or planned tunnel header.
type Tunnel struct {
	// Link is geneve, vxlan_gpe or vxlan.
	Link    pb.Link
	Network uint32
	// Mark is the unvalidated content of the mark's option, or nil if there is none.
	Mark []byte
	// IsProbe is set if the header has the protocol of a probe, which plain VXLAN lacks.
	IsProbe bool
}

// GetMarkOverhead returns the bytes that a mark adds to the header of link, or 0 if link cannot carry one.
func GetMarkOverhead(link pb.Link) int {
	switch link {
	case pb.Link_geneve:
		return optionHeaderSize + mark.Size
	case pb.Link_vxlan_gpe:
		return nshHeaderSize + optionHeaderSize + mark.Size
	}
	return 0
}

// Append appends the header to buffer. t.Mark is empty or has mark.Size bytes, and plain VXLAN omits it.
func (t Tunnel) Append(buffer []byte) []byte {
	hasMark := len(t.Mark) != 0 && t.Link != pb.Link_vxlan
	// A Geneve option states its length in 4-byte words, and an NSH context header in bytes.
	optionWordCount, length := byte(0), byte(mark.Size/4)
	if hasMark {
		optionWordCount = (optionHeaderSize + mark.Size) / 4
	}
	protocolType, nextProtocol := uint16(geneveEthernet), byte(nshEthernet)
	if t.IsProbe {
		protocolType, nextProtocol = mark.ProbeProtocolType, mark.ProbeNextProtocol
	}
	hasNSH := t.Link == pb.Link_vxlan_gpe && (hasMark || t.IsProbe)
	switch {
	case t.Link == pb.Link_geneve:
		buffer = binary.BigEndian.AppendUint16(append(buffer, optionWordCount, 0), protocolType)
	case hasNSH:
		buffer = append(buffer, vxlanInstanceFlag|gpeNextProtocolFlag, 0, 0, gpeNSH)
	case t.Link == pb.Link_vxlan_gpe:
		buffer = append(buffer, vxlanInstanceFlag|gpeNextProtocolFlag, 0, 0, gpeEthernet)
	default:
		buffer = append(buffer, vxlanInstanceFlag, 0, 0, 0)
	}
	buffer = binary.BigEndian.AppendUint32(buffer, t.Network<<8)
	if hasNSH {
		length = mark.Size
		buffer = append(buffer, nshTTL>>2, nshTTL&3<<6|(nshHeaderSize/4+optionWordCount), nshVariableLength, nextProtocol)
		buffer = binary.BigEndian.AppendUint32(buffer, nshServicePath)
	}
	if !hasMark {
		return buffer
	}
	buffer = append(binary.BigEndian.AppendUint16(buffer, mark.OptionClass), mark.OptionType, length)
	return append(buffer, t.Mark...)
}

// ParseTunnel parses a UDP payload in place, and returns its header and the Ethernet frame after it. The Geneve
// protocol type occupies bytes that are reserved in VXLAN, so all three encapsulations can share one socket.
func ParseTunnel(datagram []byte) (tunnel Tunnel, frame []byte, err error) {
	if len(datagram) < tunnelHeaderSize {
		return Tunnel{}, nil, ErrTruncated
	}
	tunnel.Network = binary.BigEndian.Uint32(datagram[4:]) >> 8
	flags, frame := datagram[0], datagram[tunnelHeaderSize:]
	switch protocolType := binary.BigEndian.Uint16(datagram[2:]); {
	case protocolType == geneveEthernet || protocolType == mark.ProbeProtocolType:
		tunnel.Link, tunnel.IsProbe = pb.Link_geneve, protocolType == mark.ProbeProtocolType
		tunnel.Mark, frame, err = parseGeneve(datagram)
	case flags&vxlanInstanceFlag == 0:
		err = ErrTunnelField
	case flags&gpeNextProtocolFlag == 0:
		tunnel.Link = pb.Link_vxlan
	case flags&(gpeVersionMask|gpeOAMFlag) != 0:
		err = ErrTunnelField
	case datagram[3] == gpeEthernet:
		tunnel.Link = pb.Link_vxlan_gpe
	case datagram[3] == gpeNSH:
		tunnel.Link, tunnel.IsProbe = pb.Link_vxlan_gpe, len(frame) >= nshHeaderSize && frame[3] == mark.ProbeNextProtocol
		tunnel.Mark, frame, err = parseNSH(frame)
	default:
		err = ErrTunnelField
	}
	return tunnel, frame, err
}

func parseGeneve(datagram []byte) (encodedMark, frame []byte, err error) {
	if datagram[0]>>6 != 0 || datagram[1]&geneveControlFlag != 0 {
		return nil, nil, ErrTunnelField
	}
	end := tunnelHeaderSize + 4*int(datagram[0]&0x3F)
	if end > len(datagram) {
		return nil, nil, ErrTruncated
	}
	for options := datagram[tunnelHeaderSize:end]; len(options) > 0; {
		size := optionHeaderSize + 4*int(options[3]&0x1F)
		switch {
		case size > len(options):
			return nil, nil, ErrTruncated
		case options[2]&geneveCriticalOption != 0:
			return nil, nil, ErrTunnelField
		case encodedMark == nil && isMarkOption(options):
			encodedMark = options[optionHeaderSize:size]
		}
		options = options[size:]
	}
	return encodedMark, datagram[end:], nil
}

func parseNSH(data []byte) (encodedMark, frame []byte, err error) {
	if len(data) < nshHeaderSize {
		return nil, nil, ErrTruncated
	}
	end := 4 * int(data[1]&0x3F)
	isFixedLength := data[2]&0x0F == nshFixedLength && end == nshFixedLengthSize
	if data[0]&nshVersionOAMMask != 0 || (!isFixedLength && data[2]&0x0F != nshVariableLength) || (data[3] != nshEthernet && data[3] != mark.ProbeNextProtocol) || end < nshHeaderSize {
		return nil, nil, ErrTunnelField
	}
	if end > len(data) {
		return nil, nil, ErrTruncated
	}
	for options := data[nshHeaderSize:end]; !isFixedLength && len(options) > 0; {
		size := optionHeaderSize + int(options[3]&0x7F)
		paddedSize := (size + 3) &^ 3
		if paddedSize > len(options) {
			return nil, nil, ErrTruncated
		}
		if encodedMark == nil && isMarkOption(options) {
			encodedMark = options[optionHeaderSize:size]
		}
		options = options[paddedSize:]
	}
	return encodedMark, data[end:], nil
}

func isMarkOption(option []byte) bool {
	return binary.BigEndian.Uint16(option) == mark.OptionClass && option[2] == mark.OptionType
}
