// Package nftrace names the nftables rule that has dropped a marked packet. It turns the kernel's rule tracing on for
// marked packets, in tables of its own, and reads the verdicts. The operator's rules do not change.
package nftrace

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"maps"
	"os/exec"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"

	"github.com/curiocloud/hoptrace/agent"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const (
	receiveBufferBytes = 16 << 20
	dropVerdict        = 0
	// maxCachedRuleCount bounds the rules that a Monitor remembers.
	maxCachedRuleCount = 4096
	// maxJumpCount bounds the jumps that are kept for a packet. The earliest are discarded.
	maxJumpCount = 64
	// messageHeaderSize is that of struct nfgenmsg, whose first byte is the table's family.
	messageHeaderSize = 4
	// tableAttribute has the table's name in each message about a table, a chain or a rule.
	tableAttribute = unix.NFTA_TABLE_NAME
	// Linux 6.3 added NFT_MSG_DESTROYTABLE, NFT_MSG_DESTROYCHAIN and NFT_MSG_DESTROYRULE.
	destroyTableMessage, destroyChainMessage, destroyRuleMessage = 26, 27, 28
)

var familyNames = map[byte]string{
	unix.NFPROTO_INET: "inet", unix.NFPROTO_IPV4: "ip", unix.NFPROTO_IPV6: "ip6", unix.NFPROTO_BRIDGE: "bridge", unix.NFPROTO_NETDEV: "netdev",
}

// Rule is a rule with a drop verdict, or the policy of a chain if handle is 0.
type Rule struct {
	family, table, chain string
	handle               uint64
}

type tableName struct{ family, name string }

// tracedPacket is the verdicts of a packet. A table that is loaded anew numbers its rules from 1 again, so the handle of rule
// is valid only if its table has had no deletion since startVersion.
type tracedPacket struct {
	// startVersion is Monitor.version when the packet entered the ruleset.
	startVersion uint64
	// dropCount is the number of its copies that were dropped. rule has dropped the last one, which was read at readTime.
	dropCount int
	rule      Rule
	readTime  time.Time
	// hasMixedRules is set if another copy was dropped by another rule, and hasMixedChains if that is in another chain.
	hasMixedRules, hasMixedChains bool
	// jumps are those since the last drop, and path has those that led to rule.
	jumps []jump
	path  rulePath
}

// Monitor reads the verdicts. Its methods but Close are safe for concurrent use.
type Monitor struct {
	socketMarkMask uint32
	descriptor     int
	// carrier belongs to InstallTables.
	carrier Carrier

	mutex  sync.Mutex // Guards the fields below but areTablesChecked, and reads of descriptor.
	buffer []byte
	// spelledKeys is indexed by trace ID. A key has NoCarrier until its packet has spelled its whole slot.
	spelledKeys map[uint32]PacketKey
	packets     map[PacketKey]tracedPacket
	// version rises with each deletion of a table, a chain or a rule. deletionVersions has its value after the last one in
	// each table.
	version          uint64
	deletionVersions map[tableName]uint64
	// lossVersion is its value after messages were last lost, which was noticed at lossTime.
	lossVersion uint64
	lossTime    time.Time
	// areTablesChecked is cleared when the ruleset changes.
	areTablesChecked atomic.Bool
	// descriptions is valid until changeCount rises, which it does with each change of the ruleset.
	descriptions map[rulePath]*agent.Drop
	changeCount  uint64
}

// Open starts to trace the packets that have a slot in carrier.
func Open(ctx context.Context, socketMarkMask uint32, carrier Carrier) (*Monitor, error) {
	descriptor, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_RAW|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, unix.NETLINK_NETFILTER)
	if err != nil {
		return nil, fmt.Errorf("open a netfilter socket: %w", err)
	}
	m := &Monitor{
		socketMarkMask: socketMarkMask, descriptor: descriptor, buffer: make([]byte, 1<<16), packets: map[PacketKey]tracedPacket{}, deletionVersions: map[tableName]uint64{},
		descriptions: map[rulePath]*agent.Drop{}, spelledKeys: map[uint32]PacketKey{},
	}
	if err := errors.Join(
		unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, receiveBufferBytes),
		unix.Bind(descriptor, &unix.SockaddrNetlink{Family: unix.AF_NETLINK, Groups: 1<<(unix.NFNLGRP_NFTRACE-1) | 1<<(unix.NFNLGRP_NFTABLES-1)}),
		m.InstallTables(ctx, carrier),
	); err != nil {
		return nil, errors.Join(fmt.Errorf("trace nftables: %w", err), unix.Close(descriptor))
	}
	return m, nil
}

func runNFT(ctx context.Context, arguments ...string) (string, error) {
	output, err := exec.CommandContext(ctx, "nft", arguments...).CombinedOutput()
	if err != nil {
		return "", fmt.Errorf("nft: %.300s: %w", output, err)
	}
	return string(output), nil
}

// ReadVerdicts reads the verdicts that the kernel gave before the call. It sends a verdict before it frees the packet.
func (m *Monitor) ReadVerdicts() error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.readVerdictsLocked()
}

func (m *Monitor) readVerdictsLocked() error {
	for hasLostMessages := false; ; {
		size, err := unix.Read(m.descriptor, m.buffer)
		switch {
		case errors.Is(err, unix.EAGAIN):
			// The kernel reports the loss before the messages that preceded it. A lost verdict must not be replaced by an
			// older one with the same skb->mark.
			if hasLostMessages {
				m.version++
				m.lossVersion, m.lossTime = m.version, time.Now()
				clear(m.packets)
				clear(m.spelledKeys)
				m.noteChange()
			}
			return nil
		case errors.Is(err, unix.ENOBUFS):
			hasLostMessages = true
			continue
		case err != nil:
			return fmt.Errorf("read the trace of nftables: %w", err)
		}
		messages, err := syscall.ParseNetlinkMessage(m.buffer[:size])
		if err != nil {
			return fmt.Errorf("parse the trace of nftables: %w", err)
		}
		for _, message := range messages {
			m.handleMessage(uint8(message.Header.Type), message.Data)
		}
	}
}

func (m *Monitor) handleMessage(messageType uint8, data []byte) {
	if len(data) < messageHeaderSize {
		return
	}
	switch messageType {
	case unix.NFT_MSG_TRACE:
		socketMark, rule, isDrop := parseTrace(data)
		targetChain := parseTargetChain(data)
		switch key, isStart := m.identifyPacket(data, socketMark, rule, targetChain); {
		case isDrop:
			m.addDrop(key, rule)
		case isStart:
			m.packets[key] = tracedPacket{startVersion: m.version}
		case targetChain != "" && rule.table != ownTableName:
			m.addJump(key, jump{rule, targetChain})
		}
		return
	case unix.NFT_MSG_DELTABLE, unix.NFT_MSG_DELCHAIN, unix.NFT_MSG_DELRULE, destroyTableMessage, destroyChainMessage, destroyRuleMessage:
		m.version++
		table := tableName{familyNames[data[0]], unix.ByteSliceToString(parseAttributes(data[messageHeaderSize:])[tableAttribute])}
		if m.deletionVersions[table] = m.version; table.name == ownTableName {
			clear(m.spelledKeys) // The next tables may use another carrier.
		}
	}
	m.noteChange()
}

// noteChange discards what was derived from the ruleset. An inserted rule changes the numbers of the later ones.
func (m *Monitor) noteChange() {
	m.changeCount++
	clear(m.descriptions)
	m.areTablesChecked.Store(false)
}

func (m *Monitor) addJump(key PacketKey, taken jump) {
	if traced, found := m.packets[key]; found {
		traced.jumps = append(traced.jumps[max(0, len(traced.jumps)+1-maxJumpCount):], taken)
		m.packets[key] = traced
	}
}

func (m *Monitor) addDrop(key PacketKey, rule Rule) {
	traced, found := m.packets[key]
	if !found {
		traced.startVersion = m.version
	}
	if earlier := traced.rule; traced.dropCount > 0 && earlier != rule {
		earlier.handle = rule.handle
		traced.hasMixedRules, traced.hasMixedChains = true, traced.hasMixedChains || earlier != rule
	}
	traced.dropCount, traced.rule, traced.readTime = traced.dropCount+1, rule, time.Now()
	traced.path, traced.jumps = findRulePath(rule, traced.jumps), nil
	m.packets[key] = traced
}

// isHandleValid reports whether no message so far shows that the handle of traced may stand for another rule.
func (m *Monitor) isHandleValid(traced *tracedPacket) bool {
	return max(m.lossVersion, m.deletionVersions[tableName{traced.rule.family, traced.rule.table}]) <= traced.startVersion
}

// waitForTransaction reads the messages of every transaction that has begun. New rules give verdicts, and show in listings,
// before their transaction sends its messages. An empty batch waits for the lock that it holds until then.
func (m *Monitor) waitForTransaction() error {
	var batch []byte
	for _, messageType := range []uint16{unix.NFNL_MSG_BATCH_BEGIN, unix.NFNL_MSG_BATCH_END} {
		batch, _ = binary.Append(batch, binary.NativeEndian, unix.NlMsghdr{Len: unix.NLMSG_HDRLEN + messageHeaderSize, Type: messageType, Flags: unix.NLM_F_REQUEST}) // Its size is fixed.
		batch = append(batch, unix.AF_UNSPEC, unix.NFNETLINK_V0, 0, unix.NFNL_SUBSYS_NFTABLES)
	}
	if err := unix.Sendto(m.descriptor, batch, 0, &unix.SockaddrNetlink{Family: unix.AF_NETLINK}); err != nil {
		return err
	}
	return m.readVerdictsLocked()
}

// parseTrace returns the skb->mark of a trace message, and its rule if that has dropped the packet.
func parseTrace(data []byte) (socketMark uint32, rule Rule, isDrop bool) {
	if len(data) < messageHeaderSize {
		return 0, Rule{}, false
	}
	attributes := parseAttributes(data[messageHeaderSize:])
	verdict, hasVerdict := parseAttributes(attributes[unix.NFTA_TRACE_VERDICT])[unix.NFTA_VERDICT_CODE]
	rule = Rule{
		family: familyNames[data[0]], table: unix.ByteSliceToString(attributes[unix.NFTA_TRACE_TABLE]),
		chain: unix.ByteSliceToString(attributes[unix.NFTA_TRACE_CHAIN]), handle: decodeNumber(attributes[unix.NFTA_TRACE_RULE_HANDLE]),
	}
	if decodeNumber(attributes[unix.NFTA_TRACE_TYPE]) == unix.NFT_TRACETYPE_POLICY {
		verdict, hasVerdict = attributes[unix.NFTA_TRACE_POLICY]
		rule.handle = 0
	}
	return uint32(decodeNumber(attributes[unix.NFTA_TRACE_MARK])), rule, hasVerdict && decodeNumber(verdict) == dropVerdict
}

// parseTargetChain returns the chain to which the rule of a trace message jumps, or "". data has at least its header.
func parseTargetChain(data []byte) string {
	return unix.ByteSliceToString(parseAttributes(parseAttributes(data[messageHeaderSize:])[unix.NFTA_TRACE_VERDICT])[unix.NFTA_VERDICT_CHAIN])
}

// decodeNumber decodes a big-endian number of any size.
func decodeNumber(value []byte) (number uint64) {
	for _, digit := range value {
		number = number<<8 | uint64(digit)
	}
	return number
}

func parseAttributes(data []byte) map[uint16][]byte { return maps.Collect(iterateAttributes(data)) }

// iterateAttributes yields the type and the value of each netlink attribute in data.
func iterateAttributes(data []byte) iter.Seq2[uint16, []byte] {
	return func(yield func(uint16, []byte) bool) {
		for len(data) >= unix.NLA_HDRLEN {
			size := int(binary.NativeEndian.Uint16(data))
			if size < unix.NLA_HDRLEN || size > len(data) || !yield(binary.NativeEndian.Uint16(data[2:])&nl.NLA_TYPE_MASK, data[unix.NLA_HDRLEN:size]) {
				return
			}
			data = data[min(len(data), (size+unix.NLA_ALIGNTO-1)&^(unix.NLA_ALIGNTO-1)):]
		}
	}
}

// MayLackVerdict reports whether the verdict of a packet that arrived at arrivalTime may have been lost.
func (m *Monitor) MayLackVerdict(arrivalTime time.Time) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return arrivalTime.Before(m.lossTime)
}

// TakeDenial returns the denial of one copy of the packet with key, or nil if no verdict has been
// read since its arrivalTime. Its rule is unknown if that may have been deleted, or if several rules dropped copies.
func (m *Monitor) TakeDenial(ctx context.Context, key PacketKey, arrivalTime time.Time) *agent.Drop {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	traced := m.packets[key]
	if traced.dropCount == 0 || traced.readTime.Before(arrivalTime) {
		return nil
	}
	if traced.dropCount--; traced.dropCount == 0 {
		delete(m.packets, key)
	} else {
		m.packets[key] = traced
	}
	rule := traced.rule
	unknown := &agent.Drop{Reason: pb.DropReason_acl_deny, RuleGroup: rule.formatChain(), IsRuleUnknown: true}
	switch {
	case traced.hasMixedChains:
		return &agent.Drop{Reason: pb.DropReason_acl_deny, IsRuleUnknown: true}
	case traced.hasMixedRules:
		return unknown
	case rule.handle == 0:
		return &agent.Drop{Reason: pb.DropReason_acl_deny, RuleGroup: unknown.RuleGroup}
	case !m.isHandleValid(&traced):
		return unknown
	}
	described, err := m.describePathLocked(ctx, traced.path)
	if err != nil || !m.isHandleValid(&traced) {
		return unknown
	}
	return described
}

// describePathLocked returns the denial by path, after it has read the messages of each change that the result may show.
// It releases the mutex while it lists rules.
func (m *Monitor) describePathLocked(ctx context.Context, path rulePath) (*agent.Drop, error) {
	describe := func(usesRuleNumbers bool) *agent.Drop {
		m.mutex.Unlock()
		defer m.mutex.Lock()
		return describeDenial(ctx, path, usesRuleNumbers)
	}
	described, changeCount := m.descriptions[path], m.changeCount
	if described != nil {
		return described, m.waitForTransaction()
	}
	described = describe(true)
	if err := m.waitForTransaction(); err != nil {
		return nil, err
	}
	if m.changeCount != changeCount {
		// The number of a rule may have been another to iptables than to nft.
		described = describe(false)
		return described, m.waitForTransaction()
	}
	if len(m.descriptions) == maxCachedRuleCount {
		clear(m.descriptions)
	}
	m.descriptions[path] = described
	return described, nil
}
