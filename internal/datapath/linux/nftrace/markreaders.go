package nftrace

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/cilium/ebpf"
	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"
)

// markSize is the size of skb->mark in bytes.
const markSize = 4

// MarkReaderFinder finds the rules of nftables and iptables, the tc filters, the xfrm policies, the eBPF programs and the
// flows of Open vSwitch that may read some bits of skb->mark. It needs no Monitor, and is not safe for concurrent use.
type MarkReaderFinder struct {
	SocketMarkMask uint32
	// SwitchDirectory has the sockets of the bridges of Open vSwitch. It is "" on a host without its kernel datapath.
	SwitchDirectory string
	// UsesOVN is set if OVN programs the integration bridge.
	UsesOVN bool
	// SafeInterfaces are those whose eBPF programs are known not to read the bits. Neither do the programs with OwnProgramIDs,
	// nor the tc filters with OwnFilterNames.
	SafeInterfaces, OwnFilterNames []string
	OwnProgramIDs                  []ebpf.ProgramID
	// HasMirror is set by FindReader if a tc filter mirrors packets.
	HasMirror bool
	// ruleUses are those of the nftables ruleset with generation. Each list is kept while it cannot be read.
	generation                                                []byte
	ruleUses, legacyUses, filterUses, policyUses, programUses []markUse
	safeIndexes                                               []int
	// bridges is indexed by the socket of a bridge.
	bridges map[string]*bridgeUses
}

// FindReader describes one such rule or filter, or returns "" if there is none.
func (f *MarkReaderFinder) FindReader(ctx context.Context) (string, error) {
	err := errors.Join(f.readRuleset(), f.readLegacyTables(), f.readPrograms(), f.readFilters(), f.readPolicies())
	ctx, cancel := context.WithTimeout(ctx, flowTimeout)
	defer cancel()
	err = errors.Join(err, f.readSwitchFlows(ctx))
	uses := slices.Concat(f.ruleUses, f.legacyUses, f.filterUses, f.policyUses, f.programUses)
	for _, path := range slices.Sorted(maps.Keys(f.bridges)) {
		uses = append(uses, f.bridges[path].matchUse, f.bridges[path].actionUse)
	}
	var mergedBits uint32
	for _, use := range uses {
		mergedBits |= use.mergedBits
	}
	return selectReader(uses, mergedBits), err
}

// MayReadPriority reports whether FindReader has found a program, a tc filter or a bridge of Open vSwitch that may read any field of a packet.
func (f *MarkReaderFinder) MayReadPriority() bool {
	return len(f.programUses)+len(f.filterUses) > 0 || f.SwitchDirectory != ""
}

// selectReader returns the rule of the first of uses that can treat a marked packet differently, given the mergedBits of all rules, or "".
func selectReader(uses []markUse, mergedBits uint32) string {
	// A guest's packet starts without a mark. It gets a compared value either in place of the agent's bits, and then
	// compares like any other, or from rules that keep those bits.
	if index := slices.IndexFunc(uses, func(use markUse) bool {
		return use.isReader || use.rangeStart != 0 && use.rangeStart <= mergedBits ||
			slices.ContainsFunc(use.comparedValues, func(value uint32) bool { return value&^mergedBits == 0 })
	}); index >= 0 {
		return uses[index].rule
	}
	return ""
}

func (f *MarkReaderFinder) readRuleset() error {
	var generation []byte
	err := queryRuleset(unix.NFT_MSG_GETGEN, 0, func(_ byte, attributes map[uint16][]byte) { generation = attributes[unix.NFTA_GEN_ID] })
	switch {
	case isUnsupported(err):
		return nil
	case err != nil:
		return fmt.Errorf("read the generation of nftables: %w", err)
	case bytes.Equal(generation, f.generation):
		return nil
	}
	var uses []markUse
	var setError error
	// Packets add keys to an updated set without a new generation. Both maps are indexed by family, table and set.
	setReaders, isUpdated := map[string]string{}, map[string]bool{}
	err = queryRuleset(unix.NFT_MSG_GETRULE, unix.NLM_F_DUMP, func(family byte, attributes map[uint16][]byte) {
		tableName, expressions := unix.ByteSliceToString(attributes[unix.NFTA_RULE_TABLE]), parseExpressions(attributes[unix.NFTA_RULE_EXPRESSIONS])
		if tableName == ownTableName {
			return
		}
		table := familyNames[family] + " " + tableName + " "
		rule := fmt.Sprintf("the nftables rule with handle %d in chain %s", decodeNumber(attributes[unix.NFTA_RULE_HANDLE]), table+unix.ByteSliceToString(attributes[unix.NFTA_RULE_CHAIN]))
		uses = appendUse(uses, rule, findMarkUse(expressions, f.SocketMarkMask, func(setName []byte) setKeys {
			keys, err := listSetKeys(family, attributes[unix.NFTA_RULE_TABLE], setName)
			setReaders[table+string(setName)], setError = rule, errors.Join(setError, err)
			return keys
		}))
		for _, e := range expressions {
			if e.name == "dynset" {
				isUpdated[table+string(e.attributes[unix.NFTA_DYNSET_SET_NAME])] = true
			}
		}
	})
	for _, set := range slices.Sorted(maps.Keys(setReaders)) {
		uses = appendUse(uses, setReaders[set], markUse{isReader: isUpdated[set]})
	}
	if err = errors.Join(err, setError); err != nil {
		f.ruleUses = append(f.ruleUses, slices.DeleteFunc(uses, func(use markUse) bool {
			return slices.ContainsFunc(f.ruleUses, func(known markUse) bool { return known.rule == use.rule })
		})...)
		return fmt.Errorf("list the rules of nftables: %w", err)
	}
	f.generation, f.ruleUses = generation, uses
	return nil
}

// appendUse appends the use of rule, unless that does not concern the agent's bits.
func appendUse(uses []markUse, rule string, use markUse) []markUse {
	if use.rule = rule; use.isReader || use.isMirror || use.comparedValues != nil || use.rangeStart != 0 || use.mergedBits != 0 {
		return append(uses, use)
	}
	return uses
}

// setKeys are the keys of a set or a map. In a set of ranges, each of ends follows a range, or is 0.
type setKeys struct{ starts, ends []uint32 }

// listSetKeys returns the keys of a set or a map. A key that is not one word, such as a concatenation, has all bits set.
func listSetKeys(family byte, tableName, setName []byte) (keys setKeys, err error) {
	request := nl.NewNetlinkRequest(unix.NFNL_SUBSYS_NFTABLES<<8|unix.NFT_MSG_GETSETELEM, unix.NLM_F_DUMP)
	request.AddData(&nl.Nfgenmsg{NfgenFamily: family})
	request.AddData(nl.NewRtAttr(unix.NFTA_SET_ELEM_LIST_TABLE, tableName))
	request.AddData(nl.NewRtAttr(unix.NFTA_SET_ELEM_LIST_SET, setName))
	err = request.ExecuteIter(unix.NETLINK_NETFILTER, 0, func(data []byte) bool {
		for _, element := range iterateAttributes(parseAttributes(data[min(len(data), messageHeaderSize):])[unix.NFTA_SET_ELEM_LIST_ELEMENTS]) {
			key := parseAttributes(parseAttributes(element)[unix.NFTA_SET_ELEM_KEY])[unix.NFTA_DATA_VALUE]
			if len(key) != markSize {
				key = nil
			}
			if decodeNumber(parseAttributes(element)[unix.NFTA_SET_ELEM_FLAGS])&unix.NFT_SET_ELEM_INTERVAL_END != 0 {
				keys.ends = append(keys.ends, decodeMask(key, 0))
			} else {
				keys.starts = append(keys.starts, decodeMask(key, 0))
			}
		}
		return true
	})
	return keys, err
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

// getValue returns the first word of the constant in the attribute of e.
func (e expression) getValue(attribute uint16) uint32 {
	return decodeMask(parseAttributes(e.attributes[attribute])[unix.NFTA_DATA_VALUE], 0)
}

// markUse is what one rule does with the agent's bits of skb->mark.
type markUse struct {
	rule string
	// isReader is set if those bits can change what the rule does to any packet, other than to the bits themselves.
	isReader bool
	// comparedValues have none of those bits, and the rule tests them and others for equality with each.
	comparedValues []uint32
	// rangeStart, unless it is 0, is the start of a range below those bits with which the rule compares the mark.
	rangeStart uint32
	// mergedBits are the bits that the rule can set while it keeps the agent's.
	mergedBits uint32
	isMirror   bool
}

// addComparison reports whether a marked packet can reach the rest of the rule.
func (u *markUse) addComparison(value, mask uint32, isInverted bool) bool {
	u.isReader = u.isReader || value == 0 || value&mask != 0
	u.comparedValues = append(u.comparedValues, value)
	return isInverted
}

func decodeBigEndian(word uint32) uint32 {
	return binary.BigEndian.Uint32(binary.NativeEndian.AppendUint32(nil, word))
}

func (e expression) isInvertedLookup() bool {
	return decodeNumber(e.attributes[unix.NFTA_LOOKUP_FLAGS])&unix.NFT_LOOKUP_F_INV != 0
}

// parseRange returns the bounds, or zeros, of the values that the start of expressions requires of a word in network byte
// order, or with isInverted excludes.
func parseRange(expressions []expression, listKeys func(setName []byte) setKeys) (start, end uint32, isInverted bool) {
	getBound := func(e expression, attribute uint16) uint32 { return decodeBigEndian(e.getValue(attribute)) }
	switch {
	case len(expressions) == 0:
	case expressions[0].name == "range":
		return getBound(expressions[0], unix.NFTA_RANGE_FROM_DATA), getBound(expressions[0], unix.NFTA_RANGE_TO_DATA),
			decodeNumber(expressions[0].attributes[unix.NFTA_RANGE_OP]) != unix.NFT_RANGE_EQ
	case expressions[0].name == "lookup":
		keys, lastStart := listKeys(expressions[0].attributes[unix.NFTA_LOOKUP_SET]), uint32(0)
		start = ^uint32(0)
		for _, key := range keys.starts {
			start, lastStart = min(start, decodeBigEndian(key)), max(lastStart, decodeBigEndian(key))
		}
		for _, key := range keys.ends {
			end = max(end, max(decodeBigEndian(key), 1)-1)
		}
		if end >= lastStart {
			return start, end, expressions[0].isInvertedLookup()
		}
	case len(expressions) > 1 && expressions[0].name == "cmp" && decodeNumber(expressions[0].attributes[unix.NFTA_CMP_OP]) == unix.NFT_CMP_GTE &&
		expressions[1].name == "cmp" && decodeNumber(expressions[1].attributes[unix.NFTA_CMP_OP]) == unix.NFT_CMP_LTE:
		return getBound(expressions[0], unix.NFTA_CMP_DATA), getBound(expressions[1], unix.NFTA_CMP_DATA), false
	}
	return 0, 0, false
}

// findMarkUse analyzes a rule for the bits of mask.
func findMarkUse(expressions []expression, mask uint32, listKeys func(setName []byte) setKeys) (use markUse) {
	// These are the offsets of mask and invert in struct xt_mark_mtinfo1 and struct xt_mark_tginfo2, and of ctmask, nfmask and
	// mode in struct xt_connmark_tginfo1.
	const maskOffset, invertOffset, savedMaskOffset, modeOffset, saveMode, restoreMode = 4, 8, 8, 12, 1, 2
	// loadedBits are those of mask that the previous expression has left in its register, and addedBits those that it has set.
	var loadedBits, addedBits uint32
	for index, e := range expressions {
		targetName, info := unix.ByteSliceToString(e.attributes[unix.NFTA_TARGET_NAME]), e.attributes[unix.NFTA_TARGET_INFO]
		switch {
		case loadedBits != 0 && e.name == "bitwise" && e.attributes[unix.NFTA_BITWISE_MASK] != nil:
			loadedBits, addedBits = loadedBits&e.getValue(unix.NFTA_BITWISE_MASK), addedBits|e.getValue(unix.NFTA_BITWISE_XOR)
		case e.accessesMark(unix.NFTA_META_SREG):
			if loadedBits != 0 {
				use.mergedBits |= addedBits
			}
			loadedBits = 0
		case loadedBits != 0 && addedBits == 0 && e.name == "cmp" && decodeNumber(e.attributes[unix.NFTA_CMP_OP]) <= unix.NFT_CMP_NEQ:
			if loadedBits = 0; !use.addComparison(e.getValue(unix.NFTA_CMP_DATA), mask, decodeNumber(e.attributes[unix.NFTA_CMP_OP]) == unix.NFT_CMP_NEQ) {
				return use
			}
		case loadedBits != 0 && addedBits == 0 && e.name == "lookup":
			keys := listKeys(e.attributes[unix.NFTA_LOOKUP_SET])
			use.isReader = use.isReader || keys.ends != nil
			for _, key := range keys.starts {
				use.addComparison(key, mask, false)
			}
			if loadedBits = 0; !e.isInvertedLookup() {
				return use
			}
		case loadedBits != 0 && addedBits == 0 && e.name == "byteorder":
			start, end, isInverted := parseRange(expressions[index+1:], listKeys)
			use.rangeStart, use.isReader = min(cmp.Or(use.rangeStart, start), start), use.isReader || start == 0 || end >= mask&-mask
			if loadedBits = 0; !isInverted {
				return use
			}
		case loadedBits != 0:
			return markUse{isReader: true}
		case e.accessesMark(unix.NFTA_META_DREG):
			loadedBits, addedBits = mask, 0
		case e.name == "match" && unix.ByteSliceToString(e.attributes[unix.NFTA_MATCH_NAME]) == "mark":
			info = e.attributes[unix.NFTA_MATCH_INFO]
			if decodeMask(info, maskOffset)&mask != 0 && !use.addComparison(decodeMask(info, 0), mask, len(info) <= invertOffset || info[invertOffset] != 0) {
				return use
			}
		case e.name == "match" && unix.ByteSliceToString(e.attributes[unix.NFTA_MATCH_NAME]) == "bpf":
			use.isReader = true
		case e.name == "target" && targetName == "MARK" && mask&^decodeMask(info, maskOffset) != 0:
			use.mergedBits |= decodeMask(info, 0)
		case e.name == "target" && targetName == "CONNMARK":
			// Revision 2 has two more bytes before the mode.
			offset, savedBits := modeOffset+2*int(decodeNumber(e.attributes[unix.NFTA_TARGET_REV])/2), decodeMask(info, savedMaskOffset)
			use.isReader = use.isReader || offset < len(info) && info[offset] == saveMode && savedBits&mask != 0
			if offset < len(info) && info[offset] == restoreMode && mask&^savedBits != 0 {
				use.mergedBits |= decodeMask(info, maskOffset)
			}
		}
	}
	return use
}

// decodeMask returns the word at offset in data, or all bits if data is too short.
func decodeMask(data []byte, offset int) uint32 {
	if len(data) < offset+4 {
		return ^uint32(0)
	}
	return binary.NativeEndian.Uint32(data[offset:])
}
