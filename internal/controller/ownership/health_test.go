package ownership

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func TestSwitchIsDownAfterAMinuteOfVerifiedFailures(t *testing.T) {
	// reportFailure is a collector whose attempts have failed since startSecond, and were verified since verifiedSecond.
	reportFailure := func(second, startSecond, verifiedSecond int) *pb.SwitchReport {
		return &pb.SwitchReport{Failed: []*pb.FailedSwitch{{
			SwitchId: "router-1", FirstAttemptAge: int64(second-startSecond) * 1e9, VerifiedDuration: int64(max(0, second-verifiedSecond)) * 1e9,
		}}}
	}
	reached := &pb.SwitchReport{Reached: []*pb.ReachedSwitch{{SwitchId: "router-1"}}}
	for _, test := range []struct {
		name       string
		getReports func(second int) map[string]*pb.SwitchReport
		// expectedSecond is when the switch is first down, or 0.
		expectedSecond int
	}{
		{"dead", func(second int) map[string]*pb.SwitchReport {
			return map[string]*pb.SwitchReport{"a": reportFailure(second, 0, 0)}
		}, 60},
		{"the collector is cut off from all switches at first", func(second int) map[string]*pb.SwitchReport {
			return map[string]*pb.SwitchReport{"a": reportFailure(second, 0, 100)}
		}, 160},
		{"another collector takes over", func(second int) map[string]*pb.SwitchReport {
			if second < 40 {
				return map[string]*pb.SwitchReport{"a": reportFailure(second, 0, 0)}
			} else if second < 47 {
				return nil
			}
			return map[string]*pb.SwitchReport{"b": reportFailure(second, 42, 42)}
		}, 60},
		{"another collector reaches it", func(second int) map[string]*pb.SwitchReport {
			if second%10 == 0 {
				return map[string]*pb.SwitchReport{"a": reportFailure(second, 0, 0), "b": reached}
			}
			return map[string]*pb.SwitchReport{"a": reportFailure(second, 0, 0)}
		}, 0},
		{"it answers once in between", func(second int) map[string]*pb.SwitchReport {
			if second < 50 {
				return map[string]*pb.SwitchReport{"a": reportFailure(second, 0, 0)}
			} else if second < 55 {
				return map[string]*pb.SwitchReport{"a": reached}
			}
			return map[string]*pb.SwitchReport{"a": reportFailure(second, 55, 55)}
		}, 115},
	} {
		health, downSecond := NewSwitchHealth(time.Minute), 0
		for second := 1; second < 200 && downSecond == 0; second++ {
			now, reports := time.Duration(second)*time.Second, test.getReports(second)
			for _, name := range slices.Sorted(maps.Keys(reports)) {
				health.AddReport(now, name, reports[name])
			}
			if outages := health.ListOutages(now); len(outages) > 0 && outages[0].GetIsDown() {
				downSecond = second
			}
		}
		if downSecond != test.expectedSecond {
			t.Errorf("%s: down at second %d, expected %d", test.name, downSecond, test.expectedSecond)
		}
	}
}

func TestOutageEndsWithAnAnswerAndIsForgotten(t *testing.T) {
	health := NewSwitchHealth(time.Minute)
	for name, tags := range map[string][]uint64{"a": {1, 2}, "b": {2, 3}} {
		health.AddReport(0, name, &pb.SwitchReport{Failed: []*pb.FailedSwitch{{SwitchId: "r", FirstAttemptAge: 70e9, VerifiedDuration: 70e9, WaitingTags: tags}}})
	}
	if tags := health.ListWaitingTraces(0, "r"); !slices.Equal(tags, []mark.Tag{3, 2, 1}) || !health.ListOutages(0)[0].GetIsDown() {
		t.Errorf("waiting traces = %v of %v, expected [3 2 1] of a switch that is down", tags, health.ListOutages(0))
	}
	health.AddReport(time.Second, "b", &pb.SwitchReport{Reached: []*pb.ReachedSwitch{{SwitchId: "r"}}})
	if outage := health.ListOutages(2 * time.Second)[0]; outage.GetIsDown() || outage.GetDuration() != 0 {
		t.Errorf("outage = %v after an answer, expected no duration", outage)
	}
	if outages := health.ListOutages(time.Minute); len(outages) > 0 {
		t.Errorf("outages = %v a minute after the last failure, expected none", outages)
	}
}

func TestSwitchIsNotListedWhileOneCollectorReachesIt(t *testing.T) {
	health := NewSwitchHealth(time.Minute)
	for now := time.Second; now <= 30*time.Second; now += time.Second {
		health.AddReport(now, "a", &pb.SwitchReport{Failed: []*pb.FailedSwitch{{SwitchId: "router-1", FirstAttemptAge: int64(now)}}})
		if now <= 20*time.Second {
			health.AddReport(now, "b", &pb.SwitchReport{Reached: []*pb.ReachedSwitch{{SwitchId: "router-1", AnswerAge: int64(time.Second / 2)}}})
		}
		outage, isReached := health.ListOutages(now)[0], now < 20*time.Second+maxAnswerAge
		if (outage.GetDuration() == 0) != isReached || slices.Equal(outage.GetReachingCollectorNames(), []string{"b"}) != isReached {
			t.Fatalf("at %s the outage is %v, expected isReached = %t", now, outage, isReached)
		}
	}
}

func TestOnlySwitchesWithRecentlyWaitingTracesAreAwaited(t *testing.T) {
	health := NewSwitchHealth(time.Minute)
	health.AddReport(0, "a", &pb.SwitchReport{Failed: []*pb.FailedSwitch{{SwitchId: "awaited", WaitingTags: []uint64{1}}, {SwitchId: "unused"}}})
	health.AddReport(time.Second, "b", &pb.SwitchReport{Failed: []*pb.FailedSwitch{{SwitchId: "awaited"}}})
	if outages := health.ListAwaitedOutages(maxWaitingAge); len(outages) != 1 || outages[0].GetSwitchId() != "awaited" {
		t.Errorf("outages = %v, expected only the awaited switch", outages)
	}
	if outages := health.ListAwaitedOutages(maxWaitingAge + 1); len(outages) > 0 {
		t.Errorf("outages = %v after maxWaitingAge, expected none", outages)
	}
}

// BenchmarkListOutages has a dead zone of 33,000 switches, of which traces wait for a fifth.
func BenchmarkListOutages(b *testing.B) {
	health, report := NewSwitchHealth(time.Minute), &pb.SwitchReport{}
	for index := range uint64(33_000) {
		report.Failed = append(report.Failed, &pb.FailedSwitch{SwitchId: fmt.Sprint("host-", index)})
		if index%5 == 0 {
			report.Failed[index].WaitingTags = []uint64{index}
		}
	}
	health.AddReport(0, "a", report)
	for name, list := range map[string]func(time.Duration) []*pb.SwitchOutage{"all": health.ListOutages, "awaited": health.ListAwaitedOutages} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				list(time.Second)
			}
		})
	}
}
