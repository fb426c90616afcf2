package verdict_test

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/curiocloud/hoptrace/internal/verdict"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func TestVerdictTellsOfATranslationAtTheRefusingSwitch(t *testing.T) {
	for _, translated := range []string{"", "100.64.0.9"} {
		s := newScript()
		s.armAll()
		s.b.discard(s.mark(s.a), denial)
		s.finish(s.a, s.b)
		stored := s.buildEvidence(t, s.reports)
		stored.Origins[0].Selector.DestinationAddress = "0.0.0.0/0"
		if steps := stored.Trails[0].GetSteps(); translated != "" {
			steps[len(steps)-1].FlowIndex, stored.Flows = uint32(len(stored.Flows)), append(stored.Flows, testTuple.Proto())
			stored.Flows[len(stored.Flows)-1].Flow.DestinationAddress = translated
		}
		forward := verdict.Decide(stored).GetDirections()[0]
		expected := &pb.RefusedPacket{EntryPort: "vm/eth0", Flow: testTuple.Proto().GetFlow(), TranslatedDestinationAddress: translated}
		if !proto.Equal(forward.GetLossSites()[0].GetRefusedPacket(), expected) || forward.GetKeepsDestinationAddresses() != (translated == "") {
			t.Errorf("forward = {%v}, expected refused_packet {%v} and keeps_destination_addresses = %t", forward, expected, translated == "")
		}
	}
}
