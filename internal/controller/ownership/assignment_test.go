package ownership

import (
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/curiocloud/hoptrace/internal/verdict/commit"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func TestTableMovesOnlyTheShareOfTheCollectorThatLeft(t *testing.T) {
	all, remaining := NewTable([]string{"a", "b", "c"}), NewTable([]string{"c", "a"})
	ownedCounts := map[string]int{}
	for index := range mark.Tag(9000) {
		tag := 1<<50 + index*256 // The first tag of each block, as under a light load.
		drivers := all.GetDrivers(tag)
		ownedCounts[drivers[0]]++
		expected := drivers[0]
		if expected == "b" {
			expected = drivers[1]
		}
		if actual := remaining.GetDrivers(tag)[0]; actual != expected || drivers[0] == drivers[1] {
			t.Fatalf("tag %d with drivers %v: the owner becomes %s, expected %s", tag, drivers, actual, expected)
		}
	}
	for _, name := range []string{"a", "b", "c"} {
		if count := ownedCounts[name]; count < 2700 || count > 3300 {
			t.Errorf("%s owns %d of 9000 traces, expected about 3000", name, count)
		}
	}
}

// TestSubscriptionConverges changes traces, collectors and the controller at random, and delivers in small messages.
func TestSubscriptionConverges(t *testing.T) {
	for seed := range uint64(30) {
		random := rand.New(rand.NewPCG(seed, 0))
		stored, held, liveNames := map[mark.Tag]*Trace{}, map[mark.Tag]int64{}, []string{"b"}
		subscription := NewSubscription("a", liveNames, nil)
		noteAll := func() {
			for _, tag := range slices.Sorted(maps.Keys(stored)) {
				subscription.NoteChange(tag, stored[tag])
			}
		}
		deliver := func() {
			message := &pb.ControllerMessage{}
			subscription.TakeChanges(message, 40, func(tag mark.Tag) *Trace { return stored[tag] })
			for _, assignment := range message.GetAssignments() {
				tag := mark.Tag(assignment.GetTag())
				if assignment.GetVersion() <= held[tag] || (held[tag] == 0) != (len(assignment.GetPlan()) > 0) {
					t.Fatalf("seed %d: %v follows version %d", seed, assignment, held[tag])
				}
				held[tag] = assignment.GetVersion()
			}
			for _, removal := range message.GetRemovals() {
				tag := mark.Tag(removal.GetTag())
				if delete(held, tag); removal.GetIsReassigned() != (stored[tag] != nil) {
					t.Fatalf("seed %d: %v of the stored trace %v", seed, removal, stored[tag])
				}
			}
		}
		for version := range int64(300) {
			switch tag := mark.Tag(1 + random.IntN(30)); random.IntN(10) {
			case 0:
				liveNames = []string{"a", "b", "c"}[random.IntN(3):]
				if subscription.SetLiveNames(liveNames) {
					noteAll()
				}
			case 1:
				request := &pb.AssignmentRequest{}
				for _, tag := range slices.Sorted(maps.Keys(held)) {
					request.Traces = append(request.Traces, &pb.HeldTrace{Tag: uint64(tag), Version: held[tag]})
				}
				subscription = NewSubscription("a", liveNames, request)
				noteAll()
			case 2:
				delete(stored, tag)
				subscription.NoteChange(tag, nil)
			case 3, 4, 5:
				deliver()
			default:
				stored[tag] = &Trace{Version: version + 1, EncodedPlan: []byte{1}, State: commit.EncodeState(&pb.TraceState{NeedsSecondDriver: random.IntN(4) == 0})}
				subscription.NoteChange(tag, stored[tag])
			}
		}
		for subscription.HasChanges() {
			deliver()
		}
		expected, table := map[mark.Tag]int64{}, NewTable(append(liveNames, "a"))
		for tag, trace := range stored {
			if drivers := table.GetDrivers(tag); drivers[0] == "a" || drivers[1] == "a" && trace.State.GetNeedsSecondDriver() {
				expected[tag] = trace.Version
			}
		}
		if !maps.Equal(held, expected) {
			t.Fatalf("seed %d: the collector holds %v, expected %v", seed, held, expected)
		}
	}
}

func TestSubscriptionAcceptsOneCommitOnTheCurrentVersionOfAnOwnTrace(t *testing.T) {
	table, trace := NewTable([]string{"a", "b"}), &Trace{Version: 2}
	tags, request := map[string]uint64{}, &pb.AssignmentRequest{}
	for tag := uint64(1); len(tags) < 2; tag++ {
		tags[table.GetDrivers(mark.Tag(tag))[0]] = tag
		request.Traces = append(request.Traces, &pb.HeldTrace{Tag: tag, Version: 2})
	}
	subscription := NewSubscription("a", []string{"b"}, request)
	own := &pb.Commit{Tag: tags["a"], ExpectedVersion: 2}
	actual := []bool{
		subscription.BeginCommit(&pb.Commit{Tag: tags["b"], ExpectedVersion: 2}, trace), // It only claims to hold this one.
		subscription.BeginCommit(&pb.Commit{Tag: tags["a"], ExpectedVersion: 1}, trace),
		subscription.BeginCommit(own, nil),
		subscription.BeginCommit(own, &Trace{Version: 2, WriteID: 1}), // The same version in another history.
		subscription.BeginCommit(own, trace),
		subscription.BeginCommit(own, trace),
		subscription.RefuseCommit(own, errors.New("invalid")) != nil && subscription.BeginCommit(own, trace),
	}
	if expected := []bool{false, false, false, false, true, false, true}; !slices.Equal(actual, expected) {
		t.Errorf("accepted = %v, expected %v", actual, expected)
	}
}

func TestMembershipCountsDistinctOwnHeartbeats(t *testing.T) {
	membership := NewMembership(1)
	receive := func(runID, sequence uint64, names ...string) {
		heartbeat := &pb.ControllerHeartbeat{RunId: runID, Sequence: sequence}
		for _, name := range names {
			heartbeat.Collectors = append(heartbeat.Collectors, &pb.CollectorStatus{Name: name})
		}
		membership.AddHeartbeat(heartbeat)
	}
	for sequence := uint64(1); sequence <= removalHeartbeatCount; sequence++ {
		receive(2, 1, "both", "remote") // A controller that can write but not read.
		receive(1, sequence, "both")
		receive(1, sequence, "both")             // A second copy.
		receive(1, sequence-1, "both", "former") // A delayed copy.
		var names []string
		for _, collector := range membership.ListCollectors() {
			names = append(names, collector.GetName())
		}
		expected := []string{"both", "remote"}
		if sequence >= 5 {
			expected = expected[:1]
		}
		if !slices.Equal(names, expected) {
			t.Fatalf("after %d own heartbeats the collectors are %v, expected %v", sequence, names, expected)
		}
		if expired := membership.TakeExpiredRuns(); slices.Equal(expired, []uint64{2}) != (sequence == removalHeartbeatCount) {
			t.Fatalf("after %d own heartbeats the expired runs are %v", sequence, expired)
		}
	}
}
