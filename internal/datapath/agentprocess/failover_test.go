package agentprocess

import (
	"net/netip"
	"slices"
	"strings"
	"testing"

	"github.com/curiocloud/hoptrace/internal/datapath/agentprocess/echo"
)

func TestReadFailoverFile(t *testing.T) {
	expected := []echo.Member{{SwitchID: "gw-1", SharedAddress: netip.MustParseAddr("192.0.2.1"), OwnAddress: netip.MustParseAddr("192.0.2.11")}}
	if members, err := readFailoverFile(writePeersFile(t, "# Gateways\r\ngw-1,192.0.2.1,192.0.2.11\r\ngw-1 192.0.2.1 192.0.2.11")); err != nil || !slices.Equal(members, expected) {
		t.Errorf("members = %v with the error %v, expected %v", members, err, expected)
	}
	for content, expectedText := range map[string]string{
		"gw-1 192.0.2.1":           "line 1 is",
		"gw-1 192.0.2.1 gw-1":      "invalid address",
		"gw-1 192.0.2.1 192.0.2.1": "two different ones",
		"gw-1 192.0.2.1 fd00::1":   "one family",
		"gw-1 192.0.2.1 192.0.2.11\ngw-1 192.0.2.1 192.0.2.12": "line 2 describes",
	} {
		if _, err := readFailoverFile(writePeersFile(t, content)); err == nil || !strings.Contains(err.Error(), expectedText) {
			t.Errorf("readFailoverFile(%q) returned the error %v, expected %q in it", content, err, expectedText)
		}
	}
}
