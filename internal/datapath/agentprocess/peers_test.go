package agentprocess

import (
	"maps"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func writePeersFile(t *testing.T, content string) string {
	path := filepath.Join(t.TempDir(), "peers")
	if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestReadPeers(t *testing.T) {
	expected := Peers{netip.MustParseAddr("192.0.2.1"): "hv-1", netip.MustParseAddr("fd00::2"): "hv-2"}
	for _, content := range []string{"192.0.2.1 hv-1\nfd00::2 hv-2\n", "\uFEFF# peers\r\n\r\n192.0.2.1,hv-1\r\nFD00::2;\thv-2 # rack 2\r\n192.0.2.1 hv-1"} {
		if peers, err := ReadPeers(writePeersFile(t, content)); err != nil || !maps.Equal(peers, expected) {
			t.Errorf("ReadPeers(%q) = %v, %v; expected %v", content, peers, err, expected)
		}
	}
	for content, expectedText := range map[string]string{
		"\nhv-1 192.0.2.1": `line 2 is "hv-1 192.0.2.1"`, "192.0.2.1": "line 1", "192.0.2.1 a\n192.0.2.1 b": `gives it to "a"`,
	} {
		if _, err := ReadPeers(writePeersFile(t, content)); err == nil || !strings.Contains(err.Error(), expectedText) {
			t.Errorf("ReadPeers(%q) returned the error %v, expected %q in it", content, err, expectedText)
		}
	}
}
