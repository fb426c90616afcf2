package controller

import (
	"math/rand/v2"
	"strconv"
	"testing"
	"time"
)

// fillLimiter returns the number of submissions that from gets at now.
func fillLimiter(limiter *submissionLimiter, now time.Time, from submitter, isHeavyTenant bool) (admittedCount int) {
	for ; limiter.acquire(now, from) == nil; admittedCount++ {
		if limiter.beginWrite(from, isHeavyTenant) != nil {
			limiter.release(from)
			break
		}
	}
	return admittedCount
}

func TestSubmissionLimitFollowsLatency(t *testing.T) {
	limiter, from := submissionLimiter{limit: maxSubmissionCount}, submitter{name: "caller"}
	var admittedCount int
	for roundIndex := range 60 {
		admittedCount = fillLimiter(&limiter, time.Now(), from, true)
		if roundIndex == 10 && admittedCount != minSubmissionCount {
			t.Errorf("a slow store got %d submissions at once, expected %d", admittedCount, minSubmissionCount)
		}
		latency := targetSubmissionLatency
		if roundIndex < 10 {
			latency *= 2
		}
		for range admittedCount {
			limiter.release(from)
			limiter.endWrite(time.Now(), from, latency)
		}
	}
	if admittedCount != maxSubmissionCount {
		t.Errorf("a recovered store got %d submissions at once, expected %d", admittedCount, maxSubmissionCount)
	}
}

func TestFloodOfSubmissionsDoesNotRefuseAnotherCaller(t *testing.T) {
	for _, test := range []struct {
		isFloodBatch  bool
		other         submitter
		expectedCount int
	}{
		{false, submitter{name: "other"}, lightCallerCount},
		{true, submitter{name: "other"}, maxSubmissionCount},
		{true, submitter{name: "flood"}, maxSubmissionCount},
		{true, submitter{name: "other", isBatch: true}, 0},
	} {
		limiter := submissionLimiter{limit: maxSubmissionCount}
		if count := fillLimiter(&limiter, time.Now(), submitter{"flood", test.isFloodBatch}, false); count != maxBurstCount {
			t.Errorf("%+v: the flood got %d submissions at once, expected %d", test, count, maxBurstCount)
		}
		if count := fillLimiter(&limiter, time.Now(), test.other, true); count != test.expectedCount {
			t.Errorf("%+v: the other caller got %d submissions at once", test, count)
		}
	}
}

func TestLastingOverloadHasOneBurst(t *testing.T) {
	limiter, from, startTime := submissionLimiter{limit: minSubmissionCount}, submitter{"flood", true}, time.Now()
	for _, step := range []struct{ second, expectedCount int }{
		{0, maxBurstCount}, {3, maxBurstCount}, {5, lightTenantFactor * minSubmissionCount}, {14, lightTenantFactor * minSubmissionCount}, {25, maxBurstCount},
	} {
		count := fillLimiter(&limiter, startTime.Add(time.Duration(step.second)*time.Second), from, false)
		if count != step.expectedCount {
			t.Errorf("second %d: %d submissions at once, expected %d", step.second, count, step.expectedCount)
		}
		for range count {
			limiter.release(from)
		}
	}
}

func TestTenantBelowOnePercentIsNeverHeavy(t *testing.T) {
	const seed, submissionCount = 1, 200000
	random, now := rand.New(rand.NewPCG(seed, seed)), time.Now()
	var load tenantLoad
	missedCount := 0
	for range submissionCount {
		now = now.Add(time.Millisecond)
		// Fifty tenants have 0.95% each, and one has the rest.
		index := min(50, int(random.Float64()/0.0095))
		switch isHeavy := load.addSubmission(now, strconv.Itoa(index)); {
		case isHeavy && index < 50:
			t.Fatalf("seed %d: tenant %d is heavy, expected light", seed, index)
		case !isHeavy && index == 50:
			missedCount++
		}
	}
	if missedCount > 10 {
		t.Errorf("seed %d: the heavy tenant was light for %d submissions, expected at most 10", seed, missedCount)
	}
}

func TestBatchLimitFallsWithQueueingAndNotWithASlowStore(t *testing.T) {
	for name, test := range map[string]struct {
		storeLatency, queueingTime time.Duration
		minCount, maxCount         int
	}{
		"saturated processor": {10 * time.Millisecond, 10 * time.Millisecond, minBatchCount, 20},
		"slow disk":           {400 * time.Millisecond, 0, maxSubmissionCount, maxSubmissionCount},
	} {
		var limit batchLimit
		limit.noteLatency(time.Now(), test.storeLatency, 1)
		for range 1000 {
			limit.noteLatency(time.Now(), test.storeLatency+time.Duration(limit.getCount())*test.queueingTime, limit.getCount())
		}
		if count := limit.getCount(); count < test.minCount || count > test.maxCount {
			t.Errorf("%s: limit = %d, expected %d to %d", name, count, test.minCount, test.maxCount)
		}
	}
}
