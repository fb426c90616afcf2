package table

import (
	"context"
	"maps"
	"slices"
)

// SplitChange divides change, which v already shows, into steps with the same result. The step at entryIndex changes all entries. The
// earlier ones add records to addressTable and the later ones remove some, each with about maxBytes. Readers verify those
// records, so a surplus changes no answer, and the update stays atomic.
func (v *View) SplitChange(ctx context.Context, change Change, maxBytes int) (steps []Change, entryIndex int, err error) {
	entries := Change{Buckets: maps.Clone(change.Buckets), Counts: change.Counts, Subjects: change.Subjects}
	maps.DeleteFunc(entries.Buckets, func(id BucketID, _ []byte) bool { return isAddressBucket(id) })
	addressIDs := slices.DeleteFunc(slices.Sorted(maps.Keys(change.Buckets)), func(id BucketID) bool { return !isAddressBucket(id) })
	stored, err := v.source.ReadBuckets(ctx, addressIDs...)
	if err != nil {
		return nil, 0, err
	}
	additions, removals := stepList{maxBytes: maxBytes}, stepList{maxBytes: maxBytes}
	for index, id := range addressIDs {
		removed := subtractAddressRecords(stored[index], change.Buckets[id])
		if united := slices.Concat(change.Buckets[id], removed); len(united) > len(stored[index]) {
			additions.addBucket(id, united)
		}
		if len(removed) > 0 {
			removals.addBucket(id, change.Buckets[id])
		}
	}
	return slices.Concat(additions.steps, []Change{entries}, removals.steps), len(additions.steps), nil
}

func isAddressBucket(id BucketID) bool {
	return id >= addressTable.firstBucket && id < vmTable.firstBucket
}

// subtractAddressRecords returns the records of bucket beyond those of other. Equal records count separately.
func subtractAddressRecords(bucket, other []byte) (surplus []byte) {
	counts := map[[addressRecordBytes]byte]int{}
	for record := range slices.Chunk(other, addressRecordBytes) {
		counts[[addressRecordBytes]byte(record)]++
	}
	for record := range slices.Chunk(bucket, addressRecordBytes) {
		key := [addressRecordBytes]byte(record)
		if counts[key]--; counts[key] < 0 {
			surplus = append(surplus, record...)
		}
	}
	return surplus
}

// stepList fills each step with up to maxBytes, and at least one bucket.
type stepList struct {
	steps               []Change
	lastBytes, maxBytes int
}

func (l *stepList) addBucket(id BucketID, bucket []byte) {
	if len(l.steps) == 0 || l.lastBytes+len(bucket) > l.maxBytes {
		l.steps, l.lastBytes = append(l.steps, Change{Buckets: map[BucketID][]byte{}}), 0
	}
	l.steps[len(l.steps)-1].Buckets[id], l.lastBytes = bucket, l.lastBytes+len(bucket)
}
