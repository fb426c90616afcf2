package agent_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/curiocloud/hoptrace/agent"
)

func TestGapLacksOnlyOutcomesUnlessAnArriveMayBeLost(t *testing.T) {
	declareOutcome := func(f *fixture, visit agent.Visit) { f.DeclareUnknownOutcome(visit, 0, 0) }
	declareRecords := func(f *fixture, _ agent.Visit) { f.DeclareLostRecords(testTag, 0, 0) }
	discardArrive := func(f *fixture, _ agent.Visit) { f.receiveMarked(1) }
	for name, test := range map[string]struct {
		first, second          func(*fixture, agent.Visit)
		expected, isUnobserved bool
	}{
		"two outcomes":                  {declareOutcome, declareOutcome, true, true},
		"an outcome, then lost records": {declareOutcome, declareRecords, false, true},
		"lost records, then an outcome": {declareRecords, declareOutcome, false, true},
		"an outcome, then a full log":   {declareOutcome, discardArrive, false, false},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := newFixture(t, agent.Config{MaxTraceRecordCount: 1}, &fakeDatapath{})
				f.subscribe(testTag)
				f.advance(0)
				visit := f.receiveMarked(0)
				test.first(f, visit)
				test.second(f, visit)
				f.fetch()
				f.advance(time.Second)
				if gaps := f.batches[0].GetGaps(); len(gaps) != 1 || gaps[0].GetRecordCount() != 2 || gaps[0].GetLacksOnlyOutcomes() != test.expected {
					t.Errorf("gaps = %v, expected one of 2 records with lacks_only_outcomes %t", gaps, test.expected)
				} else if gaps[0].GetIsUnobserved() != test.isUnobserved {
					t.Errorf("gap = %v, expected is_unobserved %t", gaps[0], test.isUnobserved)
				}
			})
		})
	}
}
