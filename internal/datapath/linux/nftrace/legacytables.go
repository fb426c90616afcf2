package nftrace

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"
)

// legacyFamily describes iptables-legacy for one IP version. The offsets are in struct ipt_entry or ip6t_entry.
type legacyFamily struct {
	program, namesFile        string
	domain, level             int
	targetOffset, matchOffset int
}

var legacyFamilies = []legacyFamily{
	{"iptables-legacy", "ip_tables_names", unix.AF_INET, unix.IPPROTO_IP, 88, 112},
	{"ip6tables-legacy", "ip6_tables_names", unix.AF_INET6, unix.IPPROTO_IPV6, 140, 168},
}

func (l legacyFamily) listTables() ([]string, error) {
	names, err := os.ReadFile("/proc/thread-self/net/" + l.namesFile)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("list the tables of %s: %w", l.program, err)
	}
	return strings.Fields(string(names)), nil
}

// DescribeLegacyTables returns the programs that have tables outside nftables, such as "iptables-legacy", or "" if none is found.
func DescribeLegacyTables() string {
	var programs []string
	for _, family := range legacyFamilies {
		if names, _ := family.listTables(); len(names) > 0 {
			programs = append(programs, family.program)
		}
	}
	return strings.Join(programs, " and ")
}

func (f *MarkReaderFinder) readLegacyTables() error {
	var uses []markUse
	for _, family := range legacyFamilies {
		// A request for a table that is not listed would create it.
		names, err := family.listTables()
		if err != nil {
			return err
		}
		for _, name := range names {
			entries, err := family.readEntries(name)
			if err != nil {
				return fmt.Errorf("read table %s of %s: %w", name, family.program, err)
			}
			rule := fmt.Sprintf("a rule in table %s of %s", name, family.program)
			for len(entries) >= family.matchOffset {
				size := max(family.matchOffset, int(binary.NativeEndian.Uint16(entries[family.targetOffset+2:])))
				uses, entries = appendUse(uses, rule, findMarkUse(family.parseEntry(entries[:size]), f.SocketMarkMask, nil)), entries[size:]
			}
		}
	}
	f.legacyUses = uses
	return nil
}

// readEntries returns the rules of the table with name.
func (l legacyFamily) readEntries(name string) ([]byte, error) {
	// These are IPT_SO_GET_INFO and IPT_SO_GET_ENTRIES, and the sizes of their structures.
	const getInfo, getEntries, nameSize, infoSize, entriesHeaderSize = 64, 65, 32, 84, 40
	socket, err := unix.Socket(l.domain, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	defer unix.Close(socket)
	query := func(option int, buffer []byte) error {
		copy(buffer[:nameSize], name)
		size := uint32(len(buffer))
		if _, _, errno := unix.Syscall6(unix.SYS_GETSOCKOPT, uintptr(socket), uintptr(l.level), uintptr(option), uintptr(unsafe.Pointer(&buffer[0])), uintptr(unsafe.Pointer(&size)), 0); errno != 0 {
			return errno
		}
		return nil
	}
	info := make([]byte, infoSize)
	if err := query(getInfo, info); err != nil {
		return nil, err
	}
	entries := make([]byte, entriesHeaderSize+binary.NativeEndian.Uint32(info[infoSize-4:]))
	copy(entries[nameSize:], info[infoSize-4:])
	return entries[entriesHeaderSize:], query(getEntries, entries)
}

// parseEntry returns the matches and the target of a rule, as iptables-nft would store them.
func (l legacyFamily) parseEntry(entry []byte) (expressions []expression) {
	// A match and a target begin with their size, their name and their revision.
	const headerSize = 32
	for offset := l.matchOffset; offset+headerSize <= len(entry); {
		extension := entry[offset:][:max(headerSize, binary.NativeEndian.Uint16(entry[offset:]))]
		name := "match"
		if offset == int(binary.NativeEndian.Uint16(entry[l.targetOffset:])) {
			name = "target"
		}
		expressions = append(expressions, expression{name, map[uint16][]byte{
			unix.NFTA_TARGET_NAME: extension[2 : headerSize-1], unix.NFTA_TARGET_REV: {0, 0, 0, extension[headerSize-1]}, unix.NFTA_TARGET_INFO: extension[headerSize:],
		}})
		offset += len(extension)
	}
	return expressions
}
