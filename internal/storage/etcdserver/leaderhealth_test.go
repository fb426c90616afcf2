package etcdserver

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"
)

func TestFindSuccessor(t *testing.T) {
	const ownID, leaderID, otherID = 2, 9, 1
	const fastDisk, slowDisk = time.Millisecond, 200 * time.Millisecond
	timedOut := probeResult{isTimedOut: true}
	newResult := func(diskLatency time.Duration, degradedIDs ...uint64) probeResult {
		return probeResult{answer: probeAnswer{DiskLatency: diskLatency, DegradedIDs: degradedIDs}}
	}
	slow, agreeing := newResult(slowDisk), newResult(fastDisk, leaderID)
	for _, test := range []struct {
		name           string
		ownDiskLatency time.Duration
		leaderResults  []probeResult
		otherResult    probeResult
		voterCount     int
		expectedID     uint64
	}{
		{"slow disk", fastDisk, []probeResult{slow, slow}, agreeing, 3, otherID},
		{"black hole", slowDisk, []probeResult{timedOut, timedOut}, newResult(slowDisk, leaderID), 3, otherID},
		{"one failed probe", fastDisk, []probeResult{timedOut}, agreeing, 3, 0},
		{"intermittent fault", fastDisk, []probeResult{slow, slow, newResult(fastDisk), slow}, agreeing, 3, 0},
		{"disk below the threshold", fastDisk, []probeResult{newResult(slowDiskLatency), newResult(slowDiskLatency)}, agreeing, 3, 0},
		{"all disks are slow", slowDisk / 2, []probeResult{slow, slow}, agreeing, 3, 0},
		{"own disk is unknown", 0, []probeResult{slow, slow}, agreeing, 3, 0},
		{"the other follower disagrees", fastDisk, []probeResult{timedOut, timedOut}, newResult(fastDisk), 3, 0},
		{"the other follower is slow too", fastDisk, []probeResult{timedOut, timedOut}, newResult(slowDisk, leaderID), 3, 0},
		{"all paths lose large packets", fastDisk, []probeResult{timedOut, timedOut}, timedOut, 3, 0},
		{"two of five agree", fastDisk, []probeResult{slow, slow}, agreeing, 5, 0},
	} {
		var health peerHealth
		var now time.Time
		for _, result := range test.leaderResults {
			result.startTime, result.endTime = now, now.Add(probeTimeout)
			now = result.endTime
			health.addResult(leaderID, result, test.ownDiskLatency)
		}
		health.addResult(otherID, test.otherResult, test.ownDiskLatency)
		if actualID := health.findSuccessor(ownID, leaderID, test.voterCount); actualID != test.expectedID {
			t.Errorf("%s: successor = %d, expected %d", test.name, actualID, test.expectedID)
		}
	}
}

func TestLeaderWithASlowDiskIsReplaced(t *testing.T) {
	cluster, members := startTestCluster(t, 3)
	cluster.writeKeys(members[0], 3)
	leader := waitForLeader(t, members)
	leader.diskDelay.Store(int64(200 * time.Millisecond))
	others := slices.DeleteFunc(slices.Clone(members), func(member *testMember) bool { return member == leader })
	waitForLeader(t, others)
	cluster.writeKeys(leader, 3)
	cluster.expectAllKeys(members...)
}

func waitForLeader(t *testing.T, candidates []*testMember) (leader *testMember) {
	retryRequest(t, func(context.Context) error {
		index := slices.IndexFunc(candidates, (*testMember).isLeader)
		if index < 0 {
			return errors.New("none of the candidates is the leader")
		}
		leader = candidates[index]
		return nil
	})
	return leader
}
