package ownership

import (
	"slices"
	"strings"
	"time"

	"github.com/curiocloud/hoptrace/internal/verdict/commit"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// assignmentOverheadBytes is about the size of an assignment without its plan and its state.
const assignmentOverheadBytes = 40

// Trace is one stored version of an active trace.
type Trace struct {
	Version int64
	WriteID uint64
	// EncodedPlan is a pb.TracePlan.
	EncodedPlan []byte
	State       commit.EncodedState
	// SubmitTime is on the controller's monotonic clock.
	SubmitTime time.Duration
}

// Subscription computes what a controller sends to one collector: the difference between the traces that it holds and
// those that it is to drive. A slow collector therefore skips versions, and its backlog is at most one entry a trace.
type Subscription struct {
	name  string
	table *Table
	// isStarved is set while the subscriber says that it has too little CPU time.
	isStarved bool
	held      map[mark.Tag]heldTrace
	// changedTags has the members of isChanged in the order of their first change.
	changedTags []mark.Tag
	isChanged   map[mark.Tag]bool
	// isReranked has the members of changedTags that were active before the subscription's ranking.
	isReranked map[mark.Tag]bool
}

type heldTrace struct {
	version int64
	writeID uint64
	// isCommitting is set while a commit on version is being applied.
	isCommitting bool
}

// NewSubscription starts from the traces that the collector called name holds. The caller then passes every active
// trace to NoteRanking. Its copy of the store must include every write that preceded request.
func NewSubscription(name string, liveNames []string, request *pb.AssignmentRequest) *Subscription {
	s := &Subscription{name: name, held: map[mark.Tag]heldTrace{}, isChanged: map[mark.Tag]bool{}, isReranked: map[mark.Tag]bool{}}
	s.SetLiveNames(liveNames)
	for _, trace := range request.GetTraces() {
		tag := mark.Tag(trace.GetTag())
		s.held[tag] = heldTrace{version: trace.GetVersion(), writeID: trace.GetWriteId()}
		s.NoteChange(tag, nil)
	}
	return s
}

// SetLiveNames takes the owners, and reports whether the ranking has changed. The caller must then pass every active
// trace to NoteRanking. The subscriber counts as an owner unless it is starved and there are others: one that has only missed
// some ticks keeps its tracers, and the records that they hold.
func (s *Subscription) SetLiveNames(liveNames []string) (hasChanged bool) {
	names := slices.Clone(liveNames)
	if !s.isStarved || len(names) == 0 {
		names = append(names, s.name)
	}
	slices.Sort(names)
	names = slices.Compact(names)
	if hasChanged = s.table == nil || !slices.Equal(s.table.names, names); hasChanged {
		s.table = NewTable(names)
	}
	return hasChanged
}

// SetStarved takes effect with the next call of SetLiveNames.
func (s *Subscription) SetStarved(isStarved bool) { s.isStarved = isStarved }

func (s *Subscription) isAssigned(tag mark.Tag, trace *Trace) bool {
	drivers := s.table.GetDrivers(tag)
	return trace != nil && (drivers[0] == s.name || (drivers[1] == s.name && trace.State.GetNeedsSecondDriver()) ||
		slices.Contains(trace.State.GetAddedDriverNames(), s.name))
}

// NoteChange takes the current version of a trace, which is nil if it is not active.
func (s *Subscription) NoteChange(tag mark.Tag, trace *Trace) {
	if (s.Holds(tag) || s.isAssigned(tag, trace)) && !s.isChanged[tag] {
		s.isChanged[tag], s.changedTags = true, append(s.changedTags, tag)
	}
}

// NoteRanking is NoteChange for a trace that may have had another owner until now.
func (s *Subscription) NoteRanking(tag mark.Tag, trace *Trace) {
	if !s.isChanged[tag] && s.isAssigned(tag, trace) {
		s.isReranked[tag] = true
	}
	s.NoteChange(tag, trace)
}

// HasChanges reports whether TakeChanges has work.
func (s *Subscription) HasChanges() bool { return len(s.changedTags) > 0 }

// TakeChanges adds assignments and removals to message, until the assignments have maxByteCount bytes. getTrace
// returns nil for a trace that is not active.
func (s *Subscription) TakeChanges(message *pb.ControllerMessage, maxByteCount int, getTrace func(mark.Tag) *Trace) {
	for byteCount := 0; len(s.changedTags) > 0 && byteCount < maxByteCount; s.changedTags = s.changedTags[1:] {
		tag := s.changedTags[0]
		isReranked := s.isReranked[tag]
		delete(s.isChanged, tag)
		delete(s.isReranked, tag)
		trace := getTrace(tag)
		switch held, isHeld := s.held[tag]; {
		case !s.isAssigned(tag, trace):
			if isHeld {
				delete(s.held, tag)
				message.Removals = append(message.Removals, &pb.Removal{Tag: uint64(tag), IsReassigned: trace != nil})
			}
		case !isHeld || held.version != trace.Version || held.writeID != trace.WriteID:
			assignment := &pb.Assignment{Tag: uint64(tag), Version: trace.Version, WriteId: trace.WriteID, State: trace.State.Decode(), SubmitTime: int64(trace.SubmitTime)}
			if !isHeld {
				assignment.Plan, assignment.IsTakeover = trace.EncodedPlan, isReranked || assignment.GetState().GetAge() > 0
			}
			s.held[tag] = heldTrace{version: trace.Version, writeID: trace.WriteID}
			message.Assignments = append(message.Assignments, assignment)
			byteCount += assignmentOverheadBytes + len(assignment.GetPlan()) + trace.State.GetSize()
		}
	}
}

// Holds reports whether the collector has been given the trace with tag, and not its removal.
func (s *Subscription) Holds(tag mark.Tag) bool {
	_, isHeld := s.held[tag]
	return isHeld
}

// BeginCommit reports whether to apply request to trace, the current version. If not, the collector is owed no
// refusal: the trace is not its own, or a newer version, a removal or the answer to an earlier commit is on its way.
func (s *Subscription) BeginCommit(request *pb.Commit, trace *Trace) bool {
	tag := mark.Tag(request.GetTag())
	held, isHeld := s.held[tag]
	if !isHeld || held.isCommitting || trace == nil || held.version != request.GetExpectedVersion() || held.version != trace.Version || held.writeID != trace.WriteID {
		return false
	}
	if !s.isAssigned(tag, trace) {
		// The removal is due. If the trace is assigned again first, its assignment is repeated, and so is the commit.
		s.held[tag] = heldTrace{}
		return false
	}
	held.isCommitting = true
	s.held[tag] = held
	return true
}

// RequestCommitAgain is the answer to a commit that BeginCommit has accepted, and that had to wait. The assignment of
// trace, the current version, is repeated, and so is the commit.
func (s *Subscription) RequestCommitAgain(request *pb.Commit, trace *Trace) {
	tag := mark.Tag(request.GetTag())
	if held, isHeld := s.held[tag]; isHeld && held.version == request.GetExpectedVersion() {
		s.held[tag] = heldTrace{}
		s.NoteChange(tag, trace)
	}
}

// RefuseCommit returns the answer to a commit that BeginCommit has accepted, and that is invalid.
func (s *Subscription) RefuseCommit(request *pb.Commit, cause error) *pb.Refusal {
	if held, isHeld := s.held[mark.Tag(request.GetTag())]; isHeld && held.version == request.GetExpectedVersion() {
		held.isCommitting = false
		s.held[mark.Tag(request.GetTag())] = held
	}
	return &pb.Refusal{Tag: request.GetTag(), ExpectedVersion: request.GetExpectedVersion(), Reason: strings.ToValidUTF8(cause.Error(), "?")}
}
