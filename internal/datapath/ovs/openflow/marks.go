package openflow

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"slices"
)

const (
	multipartFlow, multipartMoreFlag = 1, 1
	multipartGroups                  = 7
	allBits                          = ^uint32(0)
	allTables                        = 0xFF
	// markField is the class and the number of NXM_NX_PKT_MARK, markHeader its header, and maskedMarkHeader that with a mask.
	markField        = 0x0001<<7 | 33
	markHeader       = markField<<9 | 4
	maskedMarkHeader = markField<<9 | 1<<8 | 8
	// flowMatchOffset is that of the match in struct ofp_flow_stats.
	flowMatchOffset = 48
	// No flow sends its packets to unusedControllerID.
	unusedControllerID = 0xFFFE
)

// ListMarkValues returns the values with which flows of the bridge at path compare pkt_mark, if they match one of the bits
// of mask. It asks for each value of each bit, so the switch skips all other flows by their masks.
func ListMarkValues(ctx context.Context, path string, mask uint32) (values []uint32, err error) {
	var requests [][]byte
	for ; mask != 0; mask &= mask - 1 {
		for _, value := range []uint32{0, mask & -mask} {
			requests = append(requests, encodeFlowRequest(0, matchTypeOXM<<16|16, maskedMarkHeader, value, mask&-mask))
		}
	}
	err = queryMultipart(ctx, path, requests, func(_ uint16, flows []byte) {
		for match := range iterateFlows(flows) {
			for fields := match[4:]; len(fields) >= 8; fields = fields[min(len(fields), 4+int(fields[3])):] {
				if binary.BigEndian.Uint32(fields)>>9 == markField {
					values = append(values, binary.BigEndian.Uint32(fields[4:]))
				}
			}
		}
	})
	slices.Sort(values)
	return slices.Compact(values), err
}

// MarkActions is what the actions of a bridge do with some bits of pkt_mark.
type MarkActions struct {
	// MergedBits are those that an action can set while it keeps one of the given bits.
	MergedBits uint32
	// ReadsMask is set if an action may read one of the given bits.
	ReadsMask bool
	// FlowCount is the number of flows that were listed, also before an error.
	FlowCount int
}

// FindMarkActions returns what the actions of the bridge at path do with the bits of mask. It reads all flows and groups, or with
// skipsCookies only the flows whose cookie is 0.
func FindMarkActions(ctx context.Context, path string, mask uint32, skipsCookies bool) (found MarkActions, err error) {
	requests := [][]byte{encodeFlowRequest(0, matchTypeOXM<<16|4, 0), encodeWords(multipartGroups<<16, 0)}
	if skipsCookies {
		requests = [][]byte{encodeFlowRequest(allBits, matchTypeOXM<<16|4, 0)}
	}
	err = queryMultipart(ctx, path, requests, func(multipartType uint16, body []byte) {
		if multipartType == multipartGroups {
			found.addActions(body, mask)
			return
		}
		for _, instructions := range iterateFlows(body) {
			found.FlowCount++
			found.addActions(instructions, mask)
		}
	})
	return found, err
}

// addActions adds encoded actions to m. It searches for the field's header, so that it also covers nested actions. Any use of the
// field other than a load or a move, such as learn or push, counts as reading and setting all bits.
func (m *MarkActions) addActions(actions []byte, mask uint32) {
	const setFieldType, moveSubtype, loadSubtype, maskedLoadSubtype = 25, 6, 7, 33
	for offset := 0; offset+4 <= len(actions); offset += 2 {
		getWord := func(distance int) uint32 {
			if start := offset + distance; start >= 0 && start+4 <= len(actions) {
				return binary.BigEndian.Uint32(actions[start:])
			}
			return 0
		}
		header := getWord(0)
		if header != markHeader && header != maskedMarkHeader {
			continue
		}
		value, writtenBits := allBits, uint32(0)
		switch {
		case getWord(-4)>>16 == setFieldType || (getWord(-6) == niciraVendor && getWord(-2)>>16 == maskedLoadSubtype):
			if value, writtenBits = getWord(4), allBits; header == maskedMarkHeader {
				writtenBits = getWord(8)
			}
		case getWord(-8) == niciraVendor && getWord(-4)>>16 == loadSubtype:
			// struct nx_action_reg_load has ofs_nbits before the header, and a value of 64 bits after it.
			shift, bitCount := getWord(-4)&0xFFFF>>6, getWord(-4)&0x3F+1
			value, writtenBits = getWord(8)<<shift, ^(allBits<<bitCount)<<shift
		case getWord(-12) == niciraVendor && getWord(-8)>>16 == moveSubtype:
			// struct nx_action_reg_move has n_bits, src_ofs and dst_ofs before the header of its source.
			readBits := ^(allBits << (getWord(-8) & 0xFFFF)) << (getWord(-4) >> 16)
			value, m.ReadsMask = 0, m.ReadsMask || readBits&mask != 0
		case getWord(-16) == niciraVendor && getWord(-12)>>16 == moveSubtype:
			// The field is the destination of a move.
		default:
			m.ReadsMask = true
		}
		if mask&^writtenBits != 0 {
			m.MergedBits |= value
		}
	}
}

// encodeFlowRequest returns the multipart request for the flows with match whose cookie is 0 in the bits that cookieMask has for
// each of its halves.
func encodeFlowRequest(cookieMask uint32, match ...uint32) []byte {
	return append(encodeWords(multipartFlow<<16, 0, allTables<<24, anyPortOrGroup, anyPortOrGroup, 0, 0, 0, cookieMask, cookieMask), encodeWords(match...)...)
}

// queryMultipart sends requests to the bridge at path, and passes each part of their replies to handle.
func queryMultipart(ctx context.Context, path string, requests [][]byte, handle func(multipartType uint16, body []byte)) error {
	c, err := Dial(ctx, path, unusedControllerID, func() {})
	if err != nil {
		return err
	}
	defer c.Close()
	defer context.AfterFunc(ctx, c.Close)()
	var encoded []byte
	for _, request := range requests {
		encoded = append(encoded, encodeMessage(typeMultipartRequest, request)...)
	}
	if _, err := c.connection.Write(encoded); err != nil {
		return fmt.Errorf("write OpenFlow request: %w", err)
	}
	for pendingCount := len(requests); pendingCount > 0; {
		message, isOpen := <-c.messages
		switch {
		case !isOpen:
			return fmt.Errorf("OpenFlow connection ended: %w", errors.Join(ctx.Err(), c.readError))
		case message[1] == typeMultipartReply && len(message) >= 2*headerSize:
			if handle(binary.BigEndian.Uint16(message[headerSize:]), message[2*headerSize:]); binary.BigEndian.Uint16(message[headerSize+2:])&multipartMoreFlag == 0 {
				pendingCount--
			}
		case message[1] == typeError:
			return c.dispatchMessage(message, nil)
		}
	}
	// Close discards queued messages, which can be parts of a reply.
	return ctx.Err()
}

// iterateFlows yields the match, with its header, and the instructions of each struct ofp_flow_stats in flows.
func iterateFlows(flows []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func(match, instructions []byte) bool) {
		for len(flows) >= flowMatchOffset+4 {
			flowSize := min(len(flows), max(flowMatchOffset+4, int(binary.BigEndian.Uint16(flows))))
			rest := flows[flowMatchOffset:flowSize]
			matchSize := min(len(rest), max(4, int(binary.BigEndian.Uint16(rest[2:]))))
			if !yield(rest[:matchSize], rest[min(len(rest), (matchSize+7)&^7):]) {
				return
			}
			flows = flows[flowSize:]
		}
	}
}
