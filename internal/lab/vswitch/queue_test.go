package vswitch

import (
	"testing"
	"time"
)

func TestProbesUseOnlyTheCapacityThatTenantPacketsLeave(t *testing.T) {
	for tenantInterval, expectedProbeCount := range map[time.Duration]int{time.Hour: 1000, 40 * time.Millisecond: 750, 5 * time.Millisecond: 0} {
		limit := QueueLimit{Capacity: 4, PacketsPerSecond: 100}
		shared, reference, probeCount := queue{limit: limit}, queue{limit: limit}, 0
		for now := time.Duration(0); now < 10*time.Second; now += time.Millisecond {
			if now%tenantInterval == 0 {
				delay, isAdmitted := shared.admit(now, false)
				if expectedDelay, expectedAdmission := reference.admit(now, false); delay != expectedDelay || isAdmitted != expectedAdmission {
					t.Fatalf("a tenant packet at %s has the delay %s and isAdmitted %t, expected %s and %t", now, delay, isAdmitted, expectedDelay, expectedAdmission)
				}
			}
			if _, isAdmitted := shared.admit(now, true); isAdmitted {
				probeCount++
			}
		}
		if probeCount < expectedProbeCount || probeCount > expectedProbeCount+limit.Capacity {
			t.Errorf("%d probes passed with a tenant packet every %s, expected %d", probeCount, tenantInterval, expectedProbeCount)
		}
	}
}

func TestQueueThatIsNotServedStaysBounded(t *testing.T) {
	q := queue{limit: QueueLimit{Capacity: 4, PacketsPerSecond: 100}}
	var heldJobs []*job
	now := time.Duration(0)
	for ; now < time.Minute; now += time.Millisecond {
		j := &job{}
		if delay, _ := q.admitJobLocked(j, now); delay > 0 {
			heldJobs = append(heldJobs, j)
		}
	}
	if expectedCount := 2*q.limit.Capacity + maxOverdueCount; len(heldJobs) != expectedCount {
		t.Fatalf("the queue holds %d packets, expected %d", len(heldJobs), expectedCount)
	}
	heldJobs[0].leaveQueueLocked()
	if _, isAdmitted := q.admitJobLocked(&job{}, now); !isAdmitted {
		t.Error("the queue refuses a packet after one has left, expected it to be admitted")
	}
}
