package openflow

import (
	"encoding/binary"
	"fmt"
	"slices"
)

const (
	typeFlowMod        = 14
	subtypeTLVTableMod = 24
	subtypeMove        = 6

	defaultPriority         = 0x8000
	noBuffer                = 0xFFFFFFFF
	matchTypeOXM            = 1
	instructionApplyActions = 4
	actionExperimenter      = 0xFFFF
)

// OptionMapping maps a Geneve option with Size bytes of data to the field tun_metadata<MetadataIndex>.
type OptionMapping struct {
	Class         uint16
	Type, Size    uint8
	MetadataIndex int
}

// MapOption adds mapping, and a flow with cookie in table that copies the whole field to itself. A switch handles the
// two messages of one write without forwarding a packet between them, which two runs of ovs-ofctl cannot ensure.
func (c *Conn) MapOption(mapping OptionMapping, table uint8, cookie uint64, handler Handler) error {
	field, size := uint32(fieldTunnelMetadata0+mapping.MetadataIndex)<<9, uint32(mapping.Size)
	tableChange := encodeWords(niciraVendor, subtypeTLVTableMod, 0, 0,
		uint32(mapping.Class)<<16|uint32(mapping.Type)<<8|size, uint32(mapping.MetadataIndex)<<16)
	// A field without a value matches each packet that has the option.
	match := encodeWords(matchTypeOXM<<16|8, field)
	move := encodeWords(actionExperimenter<<16|24, niciraVendor, subtypeMove<<16|8*size, 0, field|size, field|size)
	flow := slices.Concat(binary.BigEndian.AppendUint64(nil, cookie),
		encodeWords(0, 0, uint32(table)<<24, defaultPriority, noBuffer, anyPortOrGroup, anyPortOrGroup, 0),
		match, encodeWords(instructionApplyActions<<16|uint32(8+len(move)), 0), move)
	if _, err := c.connection.Write(slices.Concat(encodeMessage(typeExperimenter, tableChange), encodeMessage(typeFlowMod, flow))); err != nil {
		return fmt.Errorf("write OpenFlow request: %w", err)
	}
	// An error about either message precedes the reply.
	_, err := c.QueryTable(table, 0, 0, handler)
	return err
}
