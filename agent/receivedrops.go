package agent

import (
	"slices"
	"sync"
	"time"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const (
	// Discards at most maxReceiveDropGap apart form one period. The latest maxReceiveDropPeriodCount periods are kept.
	maxReceiveDropGap         = 3 * time.Second
	maxReceiveDropPeriodCount = 8
)

// receiveDropLog records when the NIC discarded packets. It has its own mutex, so that the datapath waits for no trace.
type receiveDropLog struct {
	mutex   sync.Mutex // Guards the fields below.
	count   uint64
	periods []receiveDropPeriod
}

type receiveDropPeriod struct {
	startTime, endTime time.Duration
	// endCount is the log's count at endTime.
	endCount uint64
}

func (l *receiveDropLog) addDrops(now time.Duration, count uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if length := len(l.periods); length == 0 || now-l.periods[length-1].endTime > maxReceiveDropGap {
		l.periods = append(slices.Delete(l.periods, 0, max(0, length+1-maxReceiveDropPeriodCount)), receiveDropPeriod{startTime: now, endTime: now})
	}
	l.count += count
	last := &l.periods[len(l.periods)-1]
	last.endTime, last.endCount = max(last.endTime, now), l.count
}

func (l *receiveDropLog) getCount() uint64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.count
}

// describeDrops adds the discards after the first initialCount to watermark.
func (l *receiveDropLog) describeDrops(watermark *pb.Watermark, initialCount uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	watermark.ReceiveDropCount = l.count - initialCount
	for _, period := range l.periods {
		if watermark.LastReceiveDropTime = int64(period.endTime); period.endCount > initialCount {
			watermark.ReceiveDropPeriods = append(watermark.ReceiveDropPeriods, &pb.Interval{Start: int64(period.startTime), End: int64(period.endTime)})
		}
	}
}
