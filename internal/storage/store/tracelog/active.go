package tracelog

import (
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/curiocloud/hoptrace/internal/storage/store/layout"
	"github.com/curiocloud/hoptrace/internal/util/protofield"
	"github.com/curiocloud/hoptrace/internal/verdict/commit"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// ActiveTrace is one version of a trace whose attachment has not finished. It is never modified. Its plan and its state
// stay encoded, because only the controller that takes the trace's commits reads most of them. See journal/controller-heap.md.
type ActiveTrace struct {
	// EncodedPlan is a valid pb.TracePlan with SubmitTime and Deadline.
	EncodedPlan []byte
	SubmitTime  time.Time
	Deadline    time.Duration
	// Tenant, Submitter and the counts are as in pb.StoredActiveTrace.
	Tenant, Submitter                string
	LateRecordCount, AttachmentCount uint32
	State                            commit.EncodedState
	// Version grows with each update, and is replaced by a restore. It is positive.
	Version int64
	// WriteID identifies the write of this version.
	WriteID uint64
	// cachedPlan is shared by the versions before the verdict, and is nil in later ones.
	cachedPlan *atomic.Pointer[pb.TracePlan]
}

var planTimeNumbers = protofield.GetNumbers((*pb.TracePlan)(nil), "submit_time", "deadline")

// decodePlanTimes is for a plan in the log, whose entries have two checksums. A key of an early release may have none.
func decodePlanTimes(encoded []byte, plan proto.Message) error {
	return protofield.UnmarshalSelected(encoded, plan, planTimeNumbers)
}

func newActiveTrace(stored *pb.StoredActiveTrace, version int64, writeID uint64, decodePlan func([]byte, proto.Message) error) (*ActiveTrace, error) {
	if stored == nil {
		return nil, errors.New("the active trace is missing")
	}
	var plan pb.TracePlan
	if err := decodePlan(stored.GetPlan(), &plan); err != nil {
		return nil, err
	}
	trace := &ActiveTrace{
		EncodedPlan: stored.GetPlan(), SubmitTime: plan.GetSubmitTime().AsTime(), Deadline: plan.GetDeadline().AsDuration(),
		Tenant: stored.GetTenant(), Submitter: stored.GetSubmitter(), LateRecordCount: stored.GetLateRecordCount(), AttachmentCount: stored.GetAttachmentCount(),
		State: commit.EncodeState(stored.GetState()), Version: version, WriteID: writeID,
	}
	if !trace.State.GetDecided() {
		trace.cachedPlan = &atomic.Pointer[pb.TracePlan]{}
	}
	return trace, nil
}

// buildNextVersion returns the trace after update, which has state.
func (a *ActiveTrace) buildNextVersion(update *pb.StoredUpdate, state commit.EncodedState) *ActiveTrace {
	next := *a
	next.State, next.Version, next.WriteID = state, update.GetExpectedVersion()+1, update.GetWriteId()
	next.LateRecordCount, next.AttachmentCount = update.GetLateRecordCount(), update.GetAttachmentCount()
	if state.GetDecided() {
		next.cachedPlan = nil
	}
	return &next
}

// GetPlan decodes the whole plan.
func (a *ActiveTrace) GetPlan() *pb.TracePlan {
	plan := &pb.TracePlan{}
	_ = layout.DecodeMessage(a.EncodedPlan, plan) // It is valid.
	return plan
}

var planHintNumbers = protofield.GetNumbers((*pb.TracePlan)(nil), "hint_switch_ids", "failover_groups", "exit_groups", "predicted_reply_origins")

// GetPlanWithoutHints returns the plan without the fields that only a tracer reads, which are most of its objects. The caller must not
// modify it. After the verdict, each call decodes it.
func (a *ActiveTrace) GetPlanWithoutHints() *pb.TracePlan {
	if a.cachedPlan == nil {
		return a.decodePlanWithoutHints()
	}
	if a.cachedPlan.Load() == nil {
		a.cachedPlan.Store(a.decodePlanWithoutHints())
	}
	return a.cachedPlan.Load()
}

func (a *ActiveTrace) decodePlanWithoutHints() *pb.TracePlan {
	plan, selected := &pb.TracePlan{}, make([]byte, 0, 512)
	_ = protofield.Visit(a.EncodedPlan, func(number protowire.Number, field, _ []byte) error { // It is valid.
		if !slices.Contains(planHintNumbers, number) {
			selected = append(selected, field...)
		}
		return nil
	})
	_ = layout.DecodeMessage(selected, plan)
	return plan
}

// Encode returns the value of the trace's key under layout.ActivePrefix.
func (a *ActiveTrace) Encode() []byte {
	value, _ := layout.EncodeActiveValueWithID(a.Version, a.WriteID, &pb.StoredActiveTrace{ // It has been decoded, so its strings are UTF-8.
		Plan: a.EncodedPlan, State: a.State.Decode(), Tenant: a.Tenant, Submitter: a.Submitter, LateRecordCount: a.LateRecordCount, AttachmentCount: a.AttachmentCount,
	})
	return value
}
