package controller

import "testing"

func TestSubmissionLimitFollowsLatency(t *testing.T) {
	limiter := submissionLimiter{limit: maxSubmissionCount}
	var admittedCount int
	for roundIndex := range 60 {
		for admittedCount = 0; limiter.acquire("caller") == nil; {
			admittedCount++
		}
		if roundIndex == 10 && admittedCount != minSubmissionCount {
			t.Errorf("a slow store got %d submissions at once, expected %d", admittedCount, minSubmissionCount)
		}
		latency := targetSubmissionLatency
		if roundIndex < 10 {
			latency *= 2
		}
		for range admittedCount {
			limiter.release("caller", latency)
		}
	}
	if admittedCount != maxSubmissionCount {
		t.Errorf("a recovered store got %d submissions at once, expected %d", admittedCount, maxSubmissionCount)
	}
}

func TestFloodOfSubmissionsDoesNotRefuseAnotherCaller(t *testing.T) {
	limiter := submissionLimiter{limit: maxSubmissionCount}
	for _, test := range []struct {
		caller        string
		expectedCount int
	}{{"flood", maxSubmissionCount}, {"other", lightCallerCount}} {
		admittedCount := 0
		for limiter.acquire(test.caller) == nil {
			admittedCount++
		}
		if admittedCount != test.expectedCount {
			t.Errorf("caller %s got %d submissions at once, expected %d", test.caller, admittedCount, test.expectedCount)
		}
	}
}
