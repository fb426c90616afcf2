package simulation

import (
	"strings"
	"testing"

	"github.com/curiocloud/hoptrace/internal/verdict"
	"github.com/curiocloud/hoptrace/internal/verdict/explain"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func TestLossyLinkHasTheOuterHeaderOfEachPacket(t *testing.T) {
	const (
		wildcard  = " source_port_count=8"
		trace     = "trace tag=1 submit_time=1s packet_cap=100 marks_per_second=20 window=30s deadline=1m\n"
		lossyLink = "network-fault id=lossy kind=drop switch_id=m on_link probability=0.3\n"
	)
	compactRoute := strings.ReplaceAll(busyFlowRoute, "switch_ids=a", "switch_ids=a link=vxlan")
	for name, script := range map[string]string{
		"Geneve":               wildcard + busyFlowRoute + trace + lossyLink,
		"compact mark":         wildcard + strings.ReplaceAll(compactRoute, "switch_ids=m", "switch_ids=m link=vxlan") + trace + lossyLink,
		"offloading datapath":  wildcard + busyFlowRoute + trace + lossyLink + "tracer-fault id=offload kind=use_offload\n",
		"only unmarked losses": busyFlowRoute + sparseTrace + rareLinkLoss,
	} {
		final := runForTrace(t, "settings seed=1 arm_ahead\n"+busyFlow+script)
		forward := final.GetVerdict().GetDirections()[0]
		if len(forward.GetLossSites()) != 1 || verdict.Verify(final.GetVerdict(), final.GetEvidence()) != nil {
			t.Fatalf("%s: %s; expected one verified site", name, final.GetSummary())
		}
		site := forward.GetLossSites()[0]
		var lostCount, arrivedCount uint32
		for _, path := range site.GetUnderlay().GetPaths() {
			lostCount, arrivedCount = lostCount+path.GetLostCount(), arrivedCount+path.GetArrivedCount()
		}
		if lostCount != site.GetPacketCount() || arrivedCount != forward.GetDeliveredCount()+forward.GetDiscoveryCount() {
			t.Errorf("%s: underlay = %v, expected %d lost and %d delivered packets", name, site.GetUnderlay(), site.GetPacketCount(), forward.GetDeliveredCount())
		}
		if text := explain.FormatText(final, explain.Style{}); !strings.Contains(text, "does not show that the loss follows") || !strings.Contains(text, "sent by interface eth") {
			t.Errorf("%s: the text lacks an interface, or has a pattern:\n%s", name, text)
		}
	}
}

func TestHealthyTraceStoresNoOuterHeader(t *testing.T) {
	final := runForTrace(t, "settings seed=1 arm_ahead\n"+busyFlow+busyFlowRoute+sparseTrace)
	evidence := final.GetEvidence()
	if final.GetVerdict().GetOutcome() != pb.Outcome_no_loss || len(evidence.GetLinkHeaders()) > 0 || len(evidence.GetEvents()) != 6 || strings.Contains(evidence.String(), "interface_name") {
		t.Errorf("%s; events = %v and link_headers = %v, expected 6 events and no header", final.GetSummary(), evidence.GetEvents(), evidence.GetLinkHeaders())
	}
}
