package netns

import (
	"fmt"
	"net/netip"
	"os"
	"strings"
)

// WritePeersFile writes the tunnel address of each switch ID to path, for the agent of a namespace.
func WritePeersFile(path string, peers map[string]netip.Addr) error {
	var lines strings.Builder
	for switchID, address := range peers {
		fmt.Fprintln(&lines, address, switchID)
	}
	return os.WriteFile(path, []byte(lines.String()), 0o600)
}
