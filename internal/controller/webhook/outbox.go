package webhook

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// A refusal can judge the event, or the signature of every event. So a refused event is repeated while later ones go on, and
// is skipped only if the destination has accepted another one between two of its refusals. See journal/webhooks.md.
const (
	// minRefusalCount refusals take about a minute.
	minRefusalCount = 8
	// Beyond maxRefusedCount, a refused event is not kept in memory. It is read again from the cursor.
	maxRefusedCount = 4096
	maxRefusalDelay = time.Minute
)

var errRefusedEventsNotKept = errors.New("the destination has refused more events than are kept in memory; they are read again")

type refusedEvent struct {
	event
	refusalCount int
	// acceptedCount is that of the sender after the first refusal.
	acceptedCount uint64
	retryTime     time.Time
}

// eventBatch is the events before cursor, and after the cursor of the previous batch.
type eventBatch struct {
	cursor         []byte
	acceptedHashes []uint64
	refused        []*refusedEvent
	// hasOverflow is set if the batch has refused events that are not in refused.
	hasOverflow bool
}

// outbox moves the cursor of a lease past the events that are accepted or skipped.
type outbox struct {
	sender *sender
	held   *lease
	// inheritedHashes has the events after the first cursor that earlier holders have delivered.
	inheritedHashes map[uint64]bool
	// batches starts with the first that has a refused event.
	batches    []*eventBatch
	hasStarted bool
}

func newOutbox(sender *sender, held *lease) *outbox {
	o := &outbox{sender: sender, held: held, inheritedHashes: map[uint64]bool{}}
	for _, hash := range held.initial.AcceptedHashes {
		o.inheritedHashes[hash] = true
	}
	return o
}

// deliver sends events, which lead up to cursor, and repeats the refused events that are due. A full outbox still sends events, because
// only an accepted one lets it skip others.
func (o *outbox) deliver(ctx context.Context, cursor []byte, events []event) error {
	if len(o.batches) == 0 || len(o.batches[len(o.batches)-1].refused) > 0 {
		o.batches = append(o.batches, &eventBatch{})
	}
	batch, isFull := o.batches[len(o.batches)-1], o.countRefused() >= maxRefusedCount
	batch.cursor, o.hasStarted = cursor, true
	if err := o.sendFirstTime(ctx, batch, events); err != nil {
		return err
	}
	if len(batch.refused) > 0 && (isFull || batch.hasOverflow) {
		batch.refused, batch.hasOverflow = nil, true
	}
	if err := o.repeatRefused(ctx); err != nil {
		return err
	}
	if o.advanceCursor(); len(o.batches) > 0 && o.batches[0].hasOverflow {
		return errRefusedEventsNotKept
	}
	return nil
}

func (o *outbox) sendFirstTime(ctx context.Context, batch *eventBatch, events []event) error {
	events = slices.DeleteFunc(slices.Clone(events), func(candidate event) bool { return o.inheritedHashes[candidate.hashID()] })
	isAccepted, err := o.sender.sendEvents(ctx, events, o.held.addAccepted)
	if err != nil {
		return err
	}
	for index, sent := range events {
		if isAccepted[index] {
			batch.addAccepted(sent)
		} else {
			batch.refused = append(batch.refused, &refusedEvent{sent, 1, o.sender.acceptedCount.Load(), time.Now().Add(firstRetryDelay)})
		}
	}
	return nil
}

func (b *eventBatch) addAccepted(accepted event) {
	if len(b.acceptedHashes) < maxAcceptedHashCount {
		b.acceptedHashes = append(b.acceptedHashes, accepted.hashID())
	}
}

func (o *outbox) countRefused() (count int) {
	for _, batch := range o.batches {
		count += len(batch.refused)
	}
	return count
}

func (o *outbox) repeatRefused(ctx context.Context) error {
	isFull := o.countRefused() >= maxRefusedCount
	for _, batch := range o.batches {
		skippedIDs, err := o.repeatBatch(ctx, batch, isFull)
		if err == nil && len(skippedIDs) > 0 {
			err = o.sendFirstTime(ctx, batch, []event{newOmission(fmt.Sprint(skippedIDs), new(uint64(len(skippedIDs))))})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// repeatBatch returns the IDs of the verdicts that it has skipped. If isFull, an event needs only two refusals for that.
func (o *outbox) repeatBatch(ctx context.Context, batch *eventBatch, isFull bool) (skippedIDs []string, err error) {
	var due, remaining []*refusedEvent
	var events []event
	acceptedCount := o.sender.acceptedCount.Load()
	for _, refused := range batch.refused {
		if time.Now().Before(refused.retryTime) && (!isFull || refused.acceptedCount == acceptedCount) {
			remaining = append(remaining, refused)
		} else {
			due, events = append(due, refused), append(events, refused.event)
		}
	}
	isAccepted, err := o.sender.sendEvents(ctx, events, o.held.addAccepted)
	if err != nil {
		return nil, err
	}
	for index, refused := range due {
		switch refused.refusalCount++; {
		case isAccepted[index]:
			batch.addAccepted(refused.event)
		case refused.acceptedCount < acceptedCount && (isFull || refused.refusalCount >= minRefusalCount):
			o.sender.metrics.refusedCount.Inc()
			o.sender.logger.Error("a webhook keeps refusing an event while it accepts others; the event is not sent again", "event_id", refused.id)
			if refused.body.GetType() == verdictEvent {
				skippedIDs = append(skippedIDs, refused.id)
			}
		default:
			refused.retryTime = time.Now().Add(min(firstRetryDelay<<min(refused.refusalCount-1, minRefusalCount), maxRefusalDelay))
			remaining = append(remaining, refused)
		}
	}
	batch.refused = remaining
	return skippedIDs, nil
}

func (o *outbox) advanceCursor() {
	var cursor []byte
	for len(o.batches) > 0 && len(o.batches[0].refused) == 0 && !o.batches[0].hasOverflow {
		cursor, o.batches = o.batches[0].cursor, o.batches[1:]
	}
	if cursor == nil {
		return
	}
	var laterHashes []uint64
	for _, batch := range o.batches {
		laterHashes = append(laterHashes, batch.acceptedHashes...)
	}
	o.held.setValue(cursor, laterHashes)
}

// newOmission returns an event whose ID depends only on subject. omittedCount is nil if it is unknown.
func newOmission(subject string, omittedCount *uint64) event {
	return event{fmt.Sprintf("omitted_%016x", xxhash.Sum64String(subject)), &pb.WebhookEvent{Type: omissionEvent, OmittedTraceCount: omittedCount}}
}
