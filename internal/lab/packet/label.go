package packet

import "encoding/binary"

// FlowID identifies a lab flow on every hop, whatever rewrites its addresses. 0 means that a packet has no flow ID.
// The top bit is set in the ID of a flow's replies.
type FlowID uint32

const replyBit FlowID = 1 << 31

// Reply returns the ID of the replies to id.
func (id FlowID) Reply() FlowID { return id | replyBit }

// Forward returns id without its reply bit.
func (id FlowID) Forward() FlowID { return id &^ replyBit }

// IsReply reports whether id is the result of Reply.
func (id FlowID) IsReply() bool { return id&replyBit != 0 }

// Label is the lab's metadata of a frame. It is stored in the Ethernet addresses, which a routed network does
// not preserve anyway, so every fragment carries it and the IP packet is unchanged.
type Label struct {
	FlowID FlowID
	// Generated is set on a frame from Build, whose payload Frame.Verify can check.
	Generated bool
	// Probe identifies a synthetic packet independently of its mark.
	Probe bool
	// Looping is set on a packet that a loop fault has captured.
	Looping bool
	Account Account
}

// Account says how the ledger counts a generated packet. It is stored in the destination address.
type Account struct {
	// The other fields are unset unless IsCounted is set.
	IsCounted bool
	// IsFiltered is set on a packet that the filter of the flow's traces excludes.
	IsFiltered bool
	// Period numbers the time at which the packet entered its first switch.
	Period uint32
}

const (
	labelPrefix  = 0x0E // A locally administered unicast address.
	labelMagic   = 0xA8
	generatedBit = 0x01
	probeBit     = 0x02
	loopingBit   = 0x04
	labelBits    = generatedBit | probeBit | loopingBit
	countedBit   = 0x01
	filteredBit  = 0x02
)

// parseLabel returns the zero Label if the addresses of the Ethernet header are not a label.
func parseLabel(header []byte) Label {
	address := header[sourceAddressOffset:]
	if address[0] != labelPrefix || address[1]&^labelBits != labelMagic {
		return Label{}
	}
	label := Label{
		FlowID:    FlowID(binary.BigEndian.Uint32(address[2:])),
		Generated: address[1]&generatedBit != 0,
		Probe:     address[1]&probeBit != 0,
		Looping:   address[1]&loopingBit != 0,
	}
	if label.Generated && header[1]&countedBit != 0 {
		label.Account = Account{IsCounted: true, IsFiltered: header[1]&filteredBit != 0, Period: binary.BigEndian.Uint32(header[2:])}
	}
	return label
}

func (l Label) encode(header []byte) {
	if l.Account.IsCounted {
		if header[1] = countedBit; l.Account.IsFiltered {
			header[1] |= filteredBit
		}
		binary.BigEndian.PutUint32(header[2:], l.Account.Period)
	}
	address := header[sourceAddressOffset:]
	address[0], address[1] = labelPrefix, labelMagic
	if l.Generated {
		address[1] |= generatedBit
	}
	if l.Probe {
		address[1] |= probeBit
	}
	if l.Looping {
		address[1] |= loopingBit
	}
	binary.BigEndian.PutUint32(address[2:], uint32(l.FlowID))
}
