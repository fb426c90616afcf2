package drawing

import (
	"slices"
	"testing"
	"time"

	"github.com/curiocloud/hoptrace/internal/verdict/explain"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func TestGridAxisGivesTheWholePeriodOfAColumn(t *testing.T) {
	start := time.Date(2027, 1, 8, 2, 0, 0, 0, time.UTC)
	ticks := sortByTime([]int{0, 1, 2, 3}, &explain.Timeline{Periods: []explain.Period{
		{Start: start, End: start.Add(3 * time.Second), PacketIDs: []*pb.Range{{Count: 3}}},
		{Start: start.Add(3 * time.Second), End: start.Add(3500 * time.Millisecond), PacketIDs: []*pb.Range{{First: 3, Count: 1}}},
	}})
	if expected := []string{"02:00:00–02:00:03", "02:00:03"}; !slices.Equal(slices.Compact(ticks), expected) {
		t.Errorf("ticks = %q, expected %q", ticks, expected)
	}
}

func TestTimelineBarsAreProportionalToTheirScale(t *testing.T) {
	start := time.Date(2027, 1, 8, 2, 0, 0, 0, time.UTC)
	path := explain.Path{Timeline: &explain.Timeline{Losses: make([]explain.Remark, 1), Periods: []explain.Period{
		{Start: start, End: start, LossRate: 0.2}, {Start: start, End: start, LossRate: 0.1},
	}}}
	if timeline := NewTimeline(path); !timeline.HasScale || timeline.MaxPercentage != 20 || timeline.Bars[0].Path != "M0 40h1v-40H0z" || timeline.Bars[1].Path != "M0 40h1v-20H0z" {
		t.Errorf("timeline = %+v, expected bars of full and half height on a scale to 20%%", timeline)
	}
	if path.Result = (&pb.DirectionResult{IsLossRateUnknown: true}); NewTimeline(path).HasScale {
		t.Error("the timeline has a scale, expected none for an unknown loss rate")
	}
}
