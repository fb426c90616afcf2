package ovntest

import (
	"errors"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/types/known/durationpb"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const (
	heartbeatInterval = 50 * time.Millisecond
	// A heartbeat that is minStallDuration late shows a stall of its CPU.
	minStallDuration = 50 * time.Millisecond
	marksPerSecond   = 5
)

type interval struct{ start, end time.Time }

// stallMonitor measures when the host did not run a CPU of the virtual machine. Its threads have real-time priority, so a
// process that is slow, blocked or waiting for other processes of the machine does not count as a stall.
type stallMonitor struct {
	mutex  sync.Mutex // Guards stalls.
	stalls []interval
}

// startStallMonitor runs one heartbeat on each CPU until the machine stops.
func startStallMonitor(t *testing.T) *stallMonitor {
	m, results := &stallMonitor{}, make(chan error)
	// A heartbeat must not wait for a goroutine of normal priority.
	runtime.GOMAXPROCS(runtime.NumCPU() + 64)
	for cpuIndex := range runtime.NumCPU() {
		go func() {
			runtime.LockOSThread()
			var cpus unix.CPUSet
			cpus.Set(cpuIndex)
			results <- errors.Join(unix.SchedSetaffinity(0, &cpus), unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_FIFO, Priority: 1}, 0))
			m.runHeartbeat()
		}()
		requireSuccess(t, <-results)
	}
	return m
}

func (m *stallMonitor) runHeartbeat() {
	// time.Sleep would depend on a thread of normal priority.
	delay := unix.NsecToTimespec(int64(heartbeatInterval))
	for beatTime := time.Now(); ; {
		_ = unix.Nanosleep(&delay, nil) // A signal only makes the heartbeat early.
		dueTime := beatTime.Add(heartbeatInterval)
		if beatTime = time.Now(); beatTime.Sub(dueTime) >= minStallDuration {
			m.mutex.Lock()
			m.stalls = append(m.stalls, interval{dueTime, beatTime})
			m.mutex.Unlock()
		}
	}
}

// measureStall returns for how much of period at least one CPU was stalled.
func (m *stallMonitor) measureStall(period interval) (total time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	slices.SortFunc(m.stalls, func(left, right interval) int { return left.start.Compare(right.start) })
	var coveredEnd time.Duration
	for _, stall := range m.stalls {
		start, end := max(coveredEnd, stall.start.Sub(period.start)), min(stall.end.Sub(period.start), period.end.Sub(period.start))
		if start < end {
			total, coveredEnd = total+end-start, end
		}
	}
	return total
}

// checkCause returns an error unless a measured stall explains the inconclusive direction of a healthy flow. The reason
// must be one that a stall causes, and the stall must cover at least half of the time that the reason declares lost.
func (m *stallMonitor) checkCause(submitTime time.Time, direction *pb.DirectionResult) error {
	cause, period := direction.GetCause(), direction.GetCause().GetPeriod()
	var markingDuration time.Duration
	switch reason := cause.GetReason(); {
	case reason == pb.InconclusiveReason_tracer_unavailable || reason == pb.InconclusiveReason_hop_stalled:
	case reason == pb.InconclusiveReason_sample_incomplete && strings.HasPrefix(cause.GetDetail(), "no packet could be marked"):
		// The flows are faster than the rate limit, so the rest of the period was a pause.
		period, markingDuration = direction.GetSamplePeriod(), time.Duration(direction.GetMarkedCount())*time.Second/marksPerSecond
	default:
		return fmt.Errorf("the cause is {%v}, which no stall explains", cause)
	}
	declared := interval{submitTime.Add(period.GetStart().AsDuration()), submitTime.Add(period.GetEnd().AsDuration())}
	lostDuration, stallDuration := declared.end.Sub(declared.start)-markingDuration, m.measureStall(declared)
	if lostDuration <= 0 || 2*stallDuration < lostDuration {
		return fmt.Errorf("the cause {%v} declares %v lost, but the machine stalled for %v of that period, expected at least half", cause, lostDuration, stallDuration)
	}
	return nil
}

func TestOnlyAMeasuredStallExplainsAnInconclusiveVerdict(t *testing.T) {
	submitTime := time.Now()
	makeStall := func(startSeconds, endSeconds int) interval {
		return interval{submitTime.Add(time.Duration(startSeconds) * time.Second), submitTime.Add(time.Duration(endSeconds) * time.Second)}
	}
	period := &pb.Period{Start: durationpb.New(10 * time.Second), End: durationpb.New(20 * time.Second)}
	outage := &pb.Uncertainty{Reason: pb.InconclusiveReason_tracer_unavailable, Period: period}
	pause := &pb.Uncertainty{Reason: pb.InconclusiveReason_sample_incomplete, Detail: "no packet could be marked for 60% of its period"}
	for name, test := range map[string]struct {
		cause       *pb.Uncertainty
		stalls      []interval
		isExplained bool
	}{
		"outage in a stall":           {outage, []interval{makeStall(17, 30), makeStall(5, 12)}, true},
		"outage without a stall":      {outage, nil, false},
		"outage between stalls":       {outage, []interval{makeStall(0, 11), makeStall(19, 30)}, false},
		"short stall of two CPUs":     {outage, []interval{makeStall(11, 14), makeStall(12, 15)}, false},
		"hop stall in a stall":        {&pb.Uncertainty{Reason: pb.InconclusiveReason_hop_stalled, Period: period}, []interval{makeStall(10, 20)}, true},
		"hop stall without a period":  {&pb.Uncertainty{Reason: pb.InconclusiveReason_hop_stalled}, []interval{makeStall(0, 30)}, false},
		"pause in a stall":            {pause, []interval{makeStall(12, 15)}, true},
		"pause longer than its stall": {pause, []interval{makeStall(12, 14)}, false},
		"sample without a pause":      {&pb.Uncertainty{Reason: pb.InconclusiveReason_sample_incomplete}, []interval{makeStall(0, 30)}, false},
		"another reason":              {&pb.Uncertainty{Reason: pb.InconclusiveReason_records_incomplete, Period: period}, []interval{makeStall(0, 30)}, false},
	} {
		m := &stallMonitor{stalls: test.stalls}
		if err := m.checkCause(submitTime, &pb.DirectionResult{Cause: test.cause, SamplePeriod: period, MarkedCount: 20}); (err == nil) != test.isExplained {
			t.Errorf("%s: the error is %v, expected an explanation: %t", name, err, test.isExplained)
		}
	}
}
