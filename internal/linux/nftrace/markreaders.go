package nftrace

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"
)

// MarkReaderFinder finds the rules of nftables and iptables-nft that read some bits of skb->mark. It needs no Monitor, and
// is not safe for concurrent use.
type MarkReaderFinder struct {
	SocketMarkMask uint32
	// reader is the result for the ruleset with generation.
	generation []byte
	reader     string
}

// FindReader describes one such rule, or returns "" if there is none.
func (f *MarkReaderFinder) FindReader() (string, error) {
	var generation []byte
	err := queryRuleset(unix.NFT_MSG_GETGEN, 0, func(_ byte, attributes map[uint16][]byte) { generation = attributes[unix.NFTA_GEN_ID] })
	switch {
	case errors.Is(err, unix.EPROTONOSUPPORT) || errors.Is(err, unix.EINVAL):
		return "", nil // The kernel has no nftables.
	case err != nil:
		return f.reader, fmt.Errorf("read the generation of nftables: %w", err)
	case bytes.Equal(generation, f.generation):
		return f.reader, nil
	}
	reader := ""
	err = queryRuleset(unix.NFT_MSG_GETRULE, unix.NLM_F_DUMP, func(family byte, attributes map[uint16][]byte) {
		table := unix.ByteSliceToString(attributes[unix.NFTA_RULE_TABLE])
		if reader == "" && table != ownTableName && readsMark(parseExpressions(attributes[unix.NFTA_RULE_EXPRESSIONS]), f.SocketMarkMask) {
			reader = fmt.Sprintf("the nftables rule with handle %d in chain %s %s %s", decodeNumber(attributes[unix.NFTA_RULE_HANDLE]),
				familyNames[family], table, unix.ByteSliceToString(attributes[unix.NFTA_RULE_CHAIN]))
		}
	})
	if err != nil && reader == "" {
		return f.reader, fmt.Errorf("list the rules of nftables: %w", err)
	}
	f.generation, f.reader = generation, reader
	return reader, nil
}

func queryRuleset(messageType, flags int, handle func(family byte, attributes map[uint16][]byte)) error {
	request := nl.NewNetlinkRequest(unix.NFNL_SUBSYS_NFTABLES<<8|messageType, flags)
	request.AddData(&nl.Nfgenmsg{})
	return request.ExecuteIter(unix.NETLINK_NETFILTER, 0, func(data []byte) bool {
		if len(data) >= messageHeaderSize {
			handle(data[0], parseAttributes(data[messageHeaderSize:]))
		}
		return true
	})
}

// expression is one instruction of a rule.
type expression struct {
	name       string
	attributes map[uint16][]byte
}

func parseExpressions(list []byte) (expressions []expression) {
	for _, element := range iterateAttributes(list) {
		attributes := parseAttributes(element)
		expressions = append(expressions, expression{unix.ByteSliceToString(attributes[unix.NFTA_EXPR_NAME]), parseAttributes(attributes[unix.NFTA_EXPR_DATA])})
	}
	return expressions
}

// accessesMark reports whether e loads skb->mark, for registerAttribute NFTA_META_DREG, or stores it, for NFTA_META_SREG.
func (e expression) accessesMark(registerAttribute uint16) bool {
	return e.name == "meta" && decodeNumber(e.attributes[unix.NFTA_META_KEY]) == unix.NFT_META_MARK && e.attributes[registerAttribute] != nil
}

// readsMark reports whether a bit of mask in skb->mark can change what a rule does, other than that bit itself.
func readsMark(expressions []expression, mask uint32) bool {
	// These are the offsets of mask in struct xt_mark_mtinfo1, and of nfmask and mode in struct xt_connmark_tginfo1.
	const matchMaskOffset, savedMaskOffset, modeOffset, saveMode = 4, 8, 12, 1
	// loadedBits are those of mask that the previous expression has left in its register.
	var loadedBits uint32
	for _, e := range expressions {
		switch {
		case loadedBits != 0 && e.name == "bitwise" && e.attributes[unix.NFTA_BITWISE_MASK] != nil:
			loadedBits &= decodeMask(parseAttributes(e.attributes[unix.NFTA_BITWISE_MASK])[unix.NFTA_DATA_VALUE], 0)
		case e.accessesMark(unix.NFTA_META_SREG):
			loadedBits = 0
		case loadedBits != 0:
			return true
		case e.accessesMark(unix.NFTA_META_DREG):
			loadedBits = mask
		case e.name == "match" && unix.ByteSliceToString(e.attributes[unix.NFTA_MATCH_NAME]) == "mark":
			if decodeMask(e.attributes[unix.NFTA_MATCH_INFO], matchMaskOffset)&mask != 0 {
				return true
			}
		case e.name == "target" && unix.ByteSliceToString(e.attributes[unix.NFTA_TARGET_NAME]) == "CONNMARK":
			// Revision 2 has two more bytes before the mode.
			info, offset := e.attributes[unix.NFTA_TARGET_INFO], modeOffset+2*int(decodeNumber(e.attributes[unix.NFTA_TARGET_REV])/2)
			if decodeMask(info, savedMaskOffset)&mask != 0 && offset < len(info) && info[offset] == saveMode {
				return true
			}
		}
	}
	return false
}

// decodeMask returns the word at offset in data, or all bits if data is too short.
func decodeMask(data []byte, offset int) uint32 {
	if len(data) < offset+4 {
		return ^uint32(0)
	}
	return binary.NativeEndian.Uint32(data[offset:])
}
