package faults

import (
	"sync"
	"time"

	"github.com/curiocloud/hoptrace/agent/wire"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// visitClocks has the clock of each epoch with a claim. A later agent, with another clock, may hand its records over.
type visitClocks struct {
	mutex   sync.Mutex // Guards byEpoch.
	byEpoch map[uint64]*skewedClock
}

// noteClaims notes that the agent with clock has issued status, which precedes the records of its claims.
func (v *visitClocks) noteClaims(status *pb.HopStatus, clock *skewedClock) {
	if len(status.GetClaims()) == 0 {
		return
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.byEpoch == nil {
		v.byEpoch = map[uint64]*skewedClock{}
	}
	v.byEpoch[status.GetEpoch()] = clock
}

// convertVisitTimes returns the lab time of each record of batch that has a visit number.
func (v *visitClocks) convertVisitTimes(batch *pb.RecordBatch) (labTimes []time.Duration) {
	v.mutex.Lock()
	clock := v.byEpoch[batch.GetEpoch()]
	v.mutex.Unlock()
	if clock == nil {
		return nil
	}
	for record := range wire.Records(batch) {
		if record.PacketID.IsVisitNumber() {
			labTimes = append(labTimes, clock.convertToLabTime(int64(record.Time)))
		}
	}
	return labTimes
}
