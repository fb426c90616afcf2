package commit_test

import (
	"math"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/curiocloud/hoptrace/internal/verdict"
	"github.com/curiocloud/hoptrace/internal/verdict/commit"
	"github.com/curiocloud/hoptrace/internal/verdict/fact"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

var testPlan = &pb.TracePlan{
	Tag: 7, PacketCap: 300, TransitBound: durationpb.New(time.Second), Origins: []*pb.Origin{{Direction: pb.Direction_forward, SwitchId: "host-1"}},
}

func newGrant(epoch uint64, first, count uint32) *pb.Grant {
	return &pb.Grant{Epoch: epoch, PacketIds: &pb.Range{First: first, Count: count}}
}

func newState(grants ...*pb.Grant) *pb.TraceState { return &pb.TraceState{Grants: grants} }

func TestApplyEnforcesTheCapAndWhatIsFinal(t *testing.T) {
	stored, reply := newGrant(1, 0, 100), &pb.Origin{Direction: pb.Direction_reply, SwitchId: "host-2"}
	running, decided := newState(stored), &pb.TraceState{Grants: []*pb.Grant{stored}, Decided: true}
	restored := &pb.TraceState{Grants: []*pb.Grant{stored}, RequestedEnd: pb.EndCause_restored_from_backup}
	for _, test := range []struct {
		name           string
		previous, next *pb.TraceState
		expectedError  string
	}{
		{"grant up to the cap", running, newState(stored, newGrant(1, 100, 200)), ""},
		{"freed IDs granted again", running, newState(newGrant(1, 0, 10), newGrant(2, 10, 290)), ""},
		{"grant freed entirely", running, newState(newGrant(1, 0, 0), newGrant(2, 0, 300)), ""},
		{"gap filled", newState(newGrant(1, 0, 10), newGrant(1, 100, 50)), newState(newGrant(1, 0, 10), newGrant(1, 100, 50), newGrant(2, 10, 90)), ""},
		{"ID at the cap", running, newState(stored, newGrant(1, 300, 1)), "less than packet_cap 300"},
		{"count that overflows", running, newState(stored, newGrant(1, 100, math.MaxUint32)), "less than packet_cap 300"},
		{"overlap", running, newState(stored, newGrant(2, 99, 2)), "packet ID 99 is in two grants"},
		{"grant removed", running, newState(), "missing, moved or grown"},
		{"grant grown", running, newState(newGrant(1, 0, 101)), "missing, moved or grown"},
		{"grant moved", running, newState(newGrant(1, 1, 99)), "missing, moved or grown"},
		{"grant given to another epoch", running, newState(newGrant(2, 0, 100)), "missing, moved or grown"},
		{"grant declared as discovery later", running, newState(&pb.Grant{Epoch: 1, PacketIds: stored.GetPacketIds(), IsDiscovery: true}), "missing, moved or grown"},
		{"grant without an origin", running, newState(stored, &pb.Grant{OriginIndex: 1}), "origin_index 1"},
		{"grant after the verdict", decided, newState(stored, newGrant(1, 100, 1)), "after the verdict"},
		{"grant after a restore", restored, &pb.TraceState{Grants: []*pb.Grant{stored, newGrant(1, 100, 1)}, RequestedEnd: restored.RequestedEnd}, "or a restore"},
		{"requested_end cleared", restored, running, "requested_end"},
		{"requested_end set by a collector", running, restored, "requested_end"},
		{"origin removed", &pb.TraceState{AddedOrigins: []*pb.Origin{reply}}, newState(), "added_origins"},
		{"decided without a verdict", running, decided, "has no verdict"},
	} {
		_, err := commit.Apply(testPlan, test.previous, &pb.TraceUpdate{State: test.next})
		if (err == nil) != (test.expectedError == "") || err != nil && !strings.Contains(err.Error(), test.expectedError) {
			t.Errorf("%s: error = %v, expected %q", test.name, err, test.expectedError)
		}
	}
	update := &pb.TraceUpdate{State: newState(stored)}
	if next, err := commit.Apply(testPlan, decided, update); !next.GetDecided() || update.State.GetDecided() {
		t.Errorf("state = %v and error = %v after %v, expected decided in a copy", next, err, update)
	}
}

func TestCheckTiesTheVerdictToItsEvidenceAndTrace(t *testing.T) {
	previous := newState(newGrant(1, 0, 100))
	newUpdate := func(change func(*pb.Evidence)) *pb.TraceUpdate {
		evidence := &pb.Evidence{
			FormatVersion: fact.FormatVersion, Tag: 7, PacketCap: 300, TransitBound: int64(time.Second),
			EndCause: pb.EndCause_deadline_reached, Origins: testPlan.GetOrigins(), Grants: []*pb.Grant{newGrant(1, 0, 100)},
		}
		change(evidence)
		return &pb.TraceUpdate{Verdict: verdict.Decide(evidence), Evidence: evidence}
	}
	valid := newUpdate(func(*pb.Evidence) {})
	if next, err := commit.Check(testPlan, previous, valid); !next.GetDecided() || err != nil {
		t.Fatalf("state = %v, error = %v, expected a decided state", next, err)
	}
	for expectedError, update := range map[string]*pb.TraceUpdate{
		"does not support":       {Verdict: &pb.Verdict{Outcome: pb.Outcome_dropped}, Evidence: valid.GetEvidence()},
		"has tag 0":              {Verdict: valid.GetVerdict()},
		"has tag 8":              newUpdate(func(evidence *pb.Evidence) { evidence.Tag = 8 }),
		"has packet_cap 301":     newUpdate(func(evidence *pb.Evidence) { evidence.PacketCap = 301 }),
		"transit_bound 1ms":      newUpdate(func(evidence *pb.Evidence) { evidence.TransitBound = int64(time.Millisecond) }),
		"has probe true":         newUpdate(func(evidence *pb.Evidence) { evidence.Probe = true }),
		"grants of the evidence": newUpdate(func(evidence *pb.Evidence) { evidence.Grants[0].PacketIds.Count = 101 }),
		"differ from the stored": newUpdate(func(evidence *pb.Evidence) { evidence.Grants[0].PacketIds.Count = 50 }),
	} {
		if _, err := commit.Check(testPlan, previous, update); err == nil || !strings.Contains(err.Error(), expectedError) {
			t.Errorf("error = %v, expected %q", err, expectedError)
		}
	}
}

// FuzzCheck requires that no accepted update lets the grants exceed the cap or takes a verdict back.
func FuzzCheck(f *testing.F) {
	seed, _ := proto.Marshal(&pb.TraceUpdate{State: newState(newGrant(1, 0, 10), newGrant(2, 10, 290))})
	f.Add(seed, false)
	f.Fuzz(func(t *testing.T, encoded []byte, isDecided bool) {
		update, previous := &pb.TraceUpdate{}, &pb.TraceState{Grants: []*pb.Grant{newGrant(1, 0, 100)}, Decided: isDecided}
		if proto.Unmarshal(encoded, update) != nil {
			return
		}
		next, err := commit.Check(testPlan, previous, update)
		grantedCount := uint64(0)
		for _, grant := range next.GetGrants() {
			grantedCount += uint64(grant.GetPacketIds().GetCount())
		}
		if err == nil && (grantedCount > 300 || !commit.CanFollow(next, previous)) {
			t.Errorf("accepted %v after %v", next, previous)
		}
	})
}

func TestGrantIsLoweredOnlyByWhatEvidenceProvesUnused(t *testing.T) {
	previous := newState(newGrant(1, 0, 100))
	newEvidence := func(samplerState pb.SamplerState) *pb.Evidence {
		return &pb.Evidence{
			FormatVersion: fact.FormatVersion, Tag: 7, PacketCap: 300, TransitBound: int64(time.Second), Origins: testPlan.GetOrigins(), Grants: previous.GetGrants(),
			Hops: []*pb.HopEvidence{{SwitchId: "host-1", State: pb.ArmState_armed, CurrentEpoch: 1}},
			Epochs: []*pb.EpochEvidence{{SwitchId: "host-1", Epoch: 1, Watermark: &pb.Watermark{
				Samplers: []*pb.SamplerStatus{{State: samplerState, MarkedCount: 40}},
			}}},
		}
	}
	stopped := newEvidence(pb.SamplerState_sampler_stopped)
	for _, test := range []struct {
		name          string
		keptCount     uint32
		update        *pb.TraceUpdate
		expectedError string
	}{
		{"the IDs after the last mark", 40, &pb.TraceUpdate{Evidence: stopped}, ""},
		{"a marked ID", 39, &pb.TraceUpdate{Evidence: stopped}, "lowered by 61 packet IDs, expected at most the 60"},
		{"an open sampler", 40, &pb.TraceUpdate{Evidence: newEvidence(pb.SamplerState_sampler_open)}, "expected at most the 0"},
		{"no evidence", 40, &pb.TraceUpdate{}, "without evidence"},
		{"with the verdict", 40, &pb.TraceUpdate{Evidence: stopped, Verdict: verdict.Decide(stopped)}, "with or after the verdict"},
	} {
		test.update.State = newState(newGrant(1, 0, test.keptCount), newGrant(2, test.keptCount, 300-test.keptCount))
		_, err := commit.Check(testPlan, previous, test.update)
		if (err == nil) != (test.expectedError == "") || err != nil && !strings.Contains(err.Error(), test.expectedError) {
			t.Errorf("%s: error = %v, expected %q", test.name, err, test.expectedError)
		}
	}
}
