package agentprocess

import (
	"fmt"
	"net/netip"
	"os"
	"strings"
	"unicode"
)

// ReadLines calls handle with the fields of each line of the file that flagName gives as path. Fields are separated by
// white space, a comma or a semicolon, and text from # on is a comment. An error of handle continues "FILE line N ".
func ReadLines(flagName, path string, handle func(fields []string) error) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return fmt.Errorf("read --%s: %w", flagName, err)
	}
	for index, line := range strings.Split(strings.TrimPrefix(string(content), "\uFEFF"), "\n") {
		line, _, _ = strings.Cut(line, "#")
		fields := strings.FieldsFunc(line, func(character rune) bool { return character == ',' || character == ';' || unicode.IsSpace(character) })
		if len(fields) == 0 {
			continue
		}
		if err := handle(fields); err != nil {
			return fmt.Errorf("%s line %d %w", path, index+1, err)
		}
	}
	return nil
}

// Peers has the switch ID of each tunnel address.
type Peers map[netip.Addr]string

// ReadPeers reads lines of a tunnel address and a switch ID.
func ReadPeers(path string) (Peers, error) {
	peers := Peers{}
	return peers, ReadLines("peers-file", path, func(fields []string) error {
		address, err := netip.ParseAddr(fields[0])
		if err != nil || len(fields) != 2 {
			return fmt.Errorf("is %.80q, expected an IP address and a switch ID", strings.Join(fields, " "))
		}
		if earlier, found := peers[address]; found && earlier != fields[1] {
			return fmt.Errorf("gives %s to %q, but an earlier line gives it to %q", address, fields[1], earlier)
		}
		peers[address] = fields[1]
		return nil
	})
}

// GetSwitchID returns the switch ID of address. An unlisted address stands for itself, and no verdict can rest on it.
func (p Peers) GetSwitchID(address netip.Addr) string {
	if switchID, found := p[address]; found {
		return switchID
	}
	return address.String()
}
