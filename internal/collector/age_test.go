package collector

import (
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"
	"pgregory.net/rapid"

	"github.com/curiocloud/hoptrace/internal/collector/tracer"
	"github.com/curiocloud/hoptrace/internal/store"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func TestStoredAgeBoundsTheWallClock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for wallAge, expected := range map[time.Duration]time.Duration{14 * time.Second: 14 * time.Second, time.Hour: 25 * time.Second, -time.Hour: 5 * time.Second} {
			actual := estimateAge(&store.ActiveTrace{
				Plan:  &pb.TracePlan{SubmitTime: timestamppb.New(time.Now().Add(-wallAge)), Deadline: durationpb.New(5 * time.Minute)},
				State: &pb.TraceState{SwitchIds: []string{"host-1"}, Age: int64(5 * time.Second)},
			}, time.Now())
			if actual != expected {
				t.Errorf("age = %s with a wall clock age of %s, expected %s", actual, wallAge, expected)
			}
		}
	})
}

// A trace is not written while it waits for its hops, so a collector that starts cannot take an unwritten one for new.
func TestUnwrittenTraceIsNewOnlyIfItsCreationWasWatched(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for isFromSnapshot, expected := range map[bool]time.Duration{false: 0, true: 9 * time.Second} {
			actual := estimateAge(&store.ActiveTrace{
				Plan:           &pb.TracePlan{SubmitTime: timestamppb.New(time.Now().Add(-9 * time.Second)), Deadline: durationpb.New(5 * time.Minute)},
				IsFromSnapshot: isFromSnapshot,
			}, time.Now())
			if actual != expected {
				t.Errorf("age = %s with IsFromSnapshot = %t, expected %s", actual, isFromSnapshot, expected)
			}
		}
	})
}

func TestOnlyATraceWithoutGrantsGetsTimeBeyondItsDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for grantCount, expected := range []time.Duration{0, 13 * time.Second} {
			actual := estimateAge(&store.ActiveTrace{
				Plan:  &pb.TracePlan{SubmitTime: timestamppb.New(time.Now().Add(-13 * time.Second)), Deadline: durationpb.New(14 * time.Second)},
				State: &pb.TraceState{Grants: make([]*pb.Grant, grantCount)}, IsFromSnapshot: true,
			}, time.Now())
			if actual != expected {
				t.Errorf("age = %s with %d grants, expected %s", actual, grantCount, expected)
			}
		}
	})
}

// Each round is a collector that starts, estimates the age, and drives and writes the trace for a while. Every wall
// clock, the controller's included, is either right or has one common offset.
func TestRestartsDoNotAccumulateAWallClockError(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		drawSeconds := func(name string, minimum, maximum int) time.Duration {
			return time.Duration(rapid.IntRange(minimum, maximum).Draw(t, name)) * time.Second
		}
		offset := drawSeconds("offset", -70, 70) * time.Duration(rapid.SampledFrom([]int{0, 1, 1, 1, 100}).Draw(t, "factor"))
		drawOrigin := func() time.Time {
			return time.Unix(1e9, 0).Add(rapid.SampledFrom([]time.Duration{0, offset}).Draw(t, "clock offset"))
		}
		stored := &store.ActiveTrace{
			Plan: &pb.TracePlan{SubmitTime: timestamppb.New(drawOrigin()), Deadline: durationpb.New(time.Hour)}, IsFromSnapshot: true,
		}
		var trueAge time.Duration
		for range 12 {
			trueAge += drawSeconds("time since the write", 0, int(tracer.MaxWriteInterval/time.Second))
			origin := drawOrigin()
			ageError := estimateAge(stored, origin.Add(trueAge)) - trueAge
			if ageError > min(tracer.MaxWriteInterval, offset.Abs()) || offset == 0 && ageError != 0 {
				t.Fatalf("the age is wrong by %s with a clock offset of %s", ageError, offset)
			}
			trueAge += drawSeconds("time until the write", 0, 5)
			stored.State = &pb.TraceState{Age: int64(trueAge + ageError), Grants: []*pb.Grant{{}}}
			stampSubmitTime(stored.State, origin.Add(trueAge))
		}
	})
}

func TestRightClockFindsTheAgeAfterAWriterWithAWrongOne(t *testing.T) {
	submitTime := time.Unix(1e9, 0)
	for _, offset := range []time.Duration{-time.Hour, time.Hour} {
		for _, storedAge := range []time.Duration{10 * time.Second, 30 * time.Second} {
			stored := &store.ActiveTrace{
				Plan:  &pb.TracePlan{SubmitTime: timestamppb.New(submitTime)},
				State: &pb.TraceState{Age: int64(storedAge), Grants: []*pb.Grant{{}}}, IsFromSnapshot: true,
			}
			stampSubmitTime(stored.State, submitTime.Add(10*time.Second+offset))
			if actual := estimateAge(stored, submitTime.Add(25*time.Second)); actual != 25*time.Second {
				t.Errorf("age = %s with a stored age of %s and a writer's offset of %s, expected 25s", actual, storedAge, offset)
			}
		}
	}
}
