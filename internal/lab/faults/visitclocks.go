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

// noteClaims notes that request has reached the agent with clock.
func (v *visitClocks) noteClaims(request *pb.Subscribe, clock *skewedClock) {
	if len(request.GetClaims()) == 0 {
		return
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.byEpoch == nil {
		v.byEpoch = map[uint64]*skewedClock{}
	}
	if v.byEpoch[request.GetClaimEpoch()] == nil {
		v.byEpoch[request.GetClaimEpoch()] = clock
	}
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
