package agent

import (
	"time"

	"github.com/curiocloud/hoptrace/mark"
)

// expiredRetention is how long the records of an unreleased trace outlive its lease, unless a running trace needs
// their memory.
const expiredRetention = 24 * time.Hour

// finalWatermarkLead is how long before the end of its lease a trace drains the datapath for a watermark that is retained.
const finalWatermarkLead = 2 * time.Second

// retainRecords turns the log of t, which has been stopped, into an ended epoch for the collector that returns.
func (a *Agent) retainRecords(t *trace, armedSince time.Duration) {
	if t.log.nextSequence > 0 && len(a.endedEpochs[t.tag]) < maxEndedEpochCount {
		ended := &endedEpoch{epoch: t.epoch, log: t.log, receipt: a.newExpiryReceipt(t), watermark: t.finalWatermark, armedSince: armedSince, unarmedSince: t.absentSince}
		a.endedEpochs[t.tag], t.log = append(a.endedEpochs[t.tag], ended), recordLog{}
	}
	a.freeLog(&t.log)
	a.retainEndedEpochs(t.tag)
}

// retainEndedEpochs keeps those of tag for expiredRetention, or until their memory is needed.
func (a *Agent) retainEndedEpochs(tag mark.Tag) {
	if len(a.endedEpochs[tag]) == 0 {
		return
	}
	element := a.retainedTags.PushBack(tag)
	a.schedule(expiredRetention, func() {
		a.retainedTags.Remove(element)
		a.removeRetainedRecords(tag)
	})
}

// evictRetainedRecords frees the oldest records that have outlived their lease, and returns false if none is left.
func (a *Agent) evictRetainedRecords() bool {
	oldest := a.retainedTags.Front()
	if oldest != nil {
		a.removeRetainedRecords(a.retainedTags.Remove(oldest).(mark.Tag))
	}
	return oldest != nil
}

// removeRetainedRecords spares a trace that has a new epoch, with which its ended ones are removed.
func (a *Agent) removeRetainedRecords(tag mark.Tag) {
	if a.traces[tag] == nil {
		a.removeEndedEpochs(tag)
	}
}
