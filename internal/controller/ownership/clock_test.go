package ownership

import (
	"fmt"
	"testing"
	"time"
)

func TestClusterClockOutvotesOneWrongClock(t *testing.T) {
	const now, unheard = time.Minute, time.Duration(-1)
	trueTime := time.Unix(1_800_000_000, 0)
	for _, test := range []struct {
		name            string
		ownError        time.Duration
		peerErrors      []time.Duration
		expectedError   time.Duration
		expectedSettled bool
	}{
		{"alone", time.Hour, nil, time.Hour, true},
		{"own clock ahead", time.Hour, []time.Duration{0, 0}, 0, true},
		{"own clock behind", -time.Hour, []time.Duration{0, 0}, 0, true},
		{"one peer wrong", 0, []time.Duration{0, -time.Hour}, 0, true},
		{"two of five wrong", time.Hour, []time.Duration{0, time.Hour, 0, 0}, 0, true},
		{"one peer agrees", 0, []time.Duration{0, unheard}, 0, true},
		{"one peer disagrees", time.Hour, []time.Duration{0, unheard}, time.Hour, false},
		{"no peer heard", 0, []time.Duration{unheard, unheard}, 0, false},
	} {
		var clock ClusterClock
		for index, peerError := range test.peerErrors {
			if name := fmt.Sprint(index); peerError == unheard {
				clock.ExpectPeer(name)
			} else {
				clock.AddReading(name, 0, trueTime.Add(peerError-now))
			}
		}
		if actual, isSettled := clock.GetTime(now, trueTime.Add(test.ownError)); actual.Sub(trueTime) != test.expectedError || isSettled != test.expectedSettled {
			t.Errorf("%s: error = %s, settled = %t, expected %s and %t", test.name, actual.Sub(trueTime), isSettled, test.expectedError, test.expectedSettled)
		}
	}
}

func TestRemovedControllersLoseTheirVotes(t *testing.T) {
	trueTime := time.Unix(1_800_000_000, 0)
	for _, test := range []struct {
		name          string
		now           time.Duration
		memberNames   []string
		expectedError time.Duration
	}{
		{"stopped members", time.Minute, []string{"own", "old-1", "old-2"}, time.Hour},
		{"removed members", time.Minute, []string{"own"}, 0},
		{"stopped with an external store", time.Minute, nil, time.Hour},
		{"long gone with an external store", 2 * time.Hour, nil, 0},
	} {
		var clock ClusterClock
		clock.AddReading("old-1", 0, trueTime.Add(time.Hour-test.now))
		clock.AddReading("old-2", 0, trueTime.Add(time.Hour-test.now))
		clock.RetainPeers(test.now, test.memberNames)
		if actual, _ := clock.GetTime(test.now, trueTime); actual.Sub(trueTime) != test.expectedError {
			t.Errorf("%s: error = %s, expected %s", test.name, actual.Sub(trueTime), test.expectedError)
		}
	}
}
