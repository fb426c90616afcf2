package flowtext

import "testing"

func TestFirewallConnectionLogGivesTheInitiatorAsSource(t *testing.T) {
	for text, noticeCount := range map[string]int{
		"%ASA-6-302013: Built outbound TCP connection 123 for outside:10.0.2.9/443 (10.0.2.9/443) to inside:10.0.1.5/51514 (10.0.1.5/51514)":    0,
		"%ASA-6-302013: Built outbound TCP connection 123 for outside:10.0.2.9/443 (10.0.2.9/443) to inside:10.0.1.5/51514 (203.0.113.7/40001)": 1,
		"%ASA-6-302013: Built inbound TCP connection 123 for outside:10.0.1.5/51514 (10.0.1.5/51514) to inside:10.0.2.9/443 (10.0.2.9/443)":     0,
		"%ASA-6-302014: Teardown TCP connection 123 for outside:10.0.1.5/51514 to inside:10.0.2.9/443 duration 0:00:30 bytes 0 SYN Timeout":     1,
	} {
		if result, err := Parse(text); err != nil || result.Selector.String() != tcpFlow || len(result.Notices) != noticeCount {
			t.Errorf("%s gives %v, %v, expected %s with %d notices", text, result, err, tcpFlow, noticeCount)
		}
	}
}
