package openflow

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
)

const (
	multipartFlow, multipartMoreFlag = 1, 1
	allTables                        = 0xFF
	// markField is the class and the number of NXM_NX_PKT_MARK, and maskedMarkHeader its header with a mask.
	markField        = 0x0001<<7 | 33
	maskedMarkHeader = markField<<9 | 1<<8 | 8
	// flowMatchOffset is that of the match in struct ofp_flow_stats.
	flowMatchOffset = 48
	// No flow sends its packets to unusedControllerID.
	unusedControllerID = 0xFFFE
)

// ListMarkValues returns the values with which flows of the bridge at path compare pkt_mark, if they match one of the bits
// of mask. It asks for each value of each bit, so the switch skips all other flows by their masks.
func ListMarkValues(ctx context.Context, path string, mask uint32) (values []uint32, err error) {
	c, err := Dial(ctx, path, unusedControllerID, func() {})
	if err != nil {
		return nil, err
	}
	defer c.Close()
	defer context.AfterFunc(ctx, c.Close)()
	var requests []byte
	pendingCount := 0
	for ; mask != 0; mask &= mask - 1 {
		for _, value := range []uint32{0, mask & -mask} {
			const matchHeader = 1<<16 | 16 // OFPMT_OXM, and the length.
			body := encodeWords(multipartFlow<<16, 0, allTables<<24, anyPortOrGroup, anyPortOrGroup, 0, 0, 0, 0, 0, matchHeader, maskedMarkHeader, value, mask&-mask)
			requests, pendingCount = append(requests, encodeMessage(typeMultipartRequest, body)...), pendingCount+1
		}
	}
	if _, err := c.connection.Write(requests); err != nil {
		return nil, fmt.Errorf("write OpenFlow request: %w", err)
	}
	for pendingCount > 0 {
		message, isOpen := <-c.messages
		switch {
		case !isOpen:
			return nil, fmt.Errorf("OpenFlow connection ended: %w", errors.Join(ctx.Err(), c.readError))
		case message[1] == typeMultipartReply && len(message) >= 2*headerSize:
			if values = appendMarkValues(values, message[2*headerSize:]); binary.BigEndian.Uint16(message[headerSize+2:])&multipartMoreFlag == 0 {
				pendingCount--
			}
		case message[1] == typeError:
			return nil, c.dispatchMessage(message, nil)
		}
	}
	slices.Sort(values)
	return slices.Compact(values), nil
}

// appendMarkValues appends the pkt_mark of each struct ofp_flow_stats in flows.
func appendMarkValues(values []uint32, flows []byte) []uint32 {
	for len(flows) >= flowMatchOffset+4 {
		flowSize := min(len(flows), max(flowMatchOffset+4, int(binary.BigEndian.Uint16(flows))))
		match := flows[flowMatchOffset:flowSize]
		for fields := match[4:min(len(match), max(4, int(binary.BigEndian.Uint16(match[2:]))))]; len(fields) >= 8; fields = fields[min(len(fields), 4+int(fields[3])):] {
			if binary.BigEndian.Uint32(fields)>>9 == markField {
				values = append(values, binary.BigEndian.Uint32(fields[4:]))
			}
		}
		flows = flows[flowSize:]
	}
	return values
}
