package tracelog

import (
	"encoding/binary"
	"slices"
	"strings"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/curiocloud/hoptrace/internal/storage/store/layout"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// LoadKey takes layout.CheckpointKey and the keys under layout.ClosedPrefix, layout.TracePrefix and layout.ActivePrefix, those of
// a trace in this order. After an error, the Table may differ from those of other controllers.
func (t *Table) LoadKey(stored *mvccpb.KeyValue) (err error) {
	switch prefix, tag := layout.SplitTagKey(stored.Key); {
	case prefix == layout.TracePrefix:
		var request pb.StoredTrace
		err, t.traces[tag] = layout.DecodeMessage(stored.Value, &request), &Trace{HasKeys: true}
		t.setHash(tag, t.traces[tag], request.GetIdempotencyHash())
	case prefix == layout.ActivePrefix && t.traces[tag] != nil:
		trace, value := t.traces[tag], layout.ActiveValue(stored.Value)
		var active *pb.StoredActiveTrace
		var loaded *ActiveTrace
		if active, err = value.Decode(); err == nil {
			loaded, err = newActiveTrace(active, value.GetVersion(), value.GetWriteID(), layout.DecodeMessage)
		}
		if err != nil { // Other members may have it intact, so it must not count as finished.
			loaded, _ = newActiveTrace(&pb.StoredActiveTrace{}, value.GetVersion(), 0, layout.DecodeMessage)
		}
		t.setActive(trace, loaded)
		trace.storedVersion, trace.WriteID = trace.Active.Version, trace.Active.WriteID
	case string(stored.Key) == layout.CheckpointKey:
		var checkpoint pb.StoredCheckpoint
		err, t.checkpointModRevision = layout.DecodeMessage(stored.Value, &checkpoint), stored.ModRevision
		t.replayRevision = checkpoint.GetRevision()
		for _, rejections := range checkpoint.GetRejections() {
			t.replayRejections[rejections.GetRevision()] = rejections.GetBitmap()
		}
	case strings.HasPrefix(string(stored.Key), layout.ClosedPrefix) && len(stored.Value) == 8:
		t.closures[string(stored.Key)] = closure{time: binary.BigEndian.Uint64(stored.Value), hasKey: true, isStored: true}
	}
	return err
}

// NoteCheckpointWrite takes a put or a deletion of any key but a new entry, and reports whether a checkpoint writes such keys.
func (t *Table) NoteCheckpointWrite(stored *mvccpb.KeyValue, isDeleted bool) bool {
	prefix, tag := layout.SplitTagKey(stored.Key)
	switch trace := t.traces[tag]; {
	case prefix == "":
		return t.noteOtherWrite(stored, isDeleted)
	case trace == nil: // It may have been removed while the checkpoint was on its way.
		if prefix == layout.TracePrefix && isDeleted {
			t.removedTags.Delete(tag)
		} else if prefix == layout.TracePrefix {
			t.removedTags.Insert(tag)
		}
	case prefix == layout.ActivePrefix:
		trace.storedVersion = layout.ActiveValue(stored.Value).GetVersion()
	case !isDeleted:
		trace.HasKeys = true
		if index := trace.FindValue(stored.Key); index >= 0 { // Copies of the trace share the slice.
			trace.Values = slices.Concat(trace.Values[:index], trace.Values[index+1:])
		}
	}
	return true
}

func (t *Table) noteOtherWrite(stored *mvccpb.KeyValue, isDeleted bool) bool {
	switch key := string(stored.Key); {
	case key == layout.CheckpointKey:
		t.checkpointModRevision = stored.ModRevision
	case strings.HasPrefix(key, layout.LogPrefix):
		if len(t.entries) > 0 && t.entries[0].key == key { // A checkpoint deletes them in order.
			t.logBytes, t.rejectionBytes = t.logBytes-t.entries[0].byteCount, t.rejectionBytes-t.entries[0].countRejectionBytes()
			t.entries[0], t.entries = nil, t.entries[1:]
		}
	case !strings.HasPrefix(key, layout.ClosedPrefix):
		return false
	default:
		// The submission may have been closed again, or have expired, while the checkpoint was on its way.
		if closed, isClosed := t.closures[key]; isClosed {
			t.closures[key] = closure{time: closed.time, hasKey: !isDeleted, isStored: string(stored.Value) == layout.EncodeUint64(closed.time)}
		} else if t.expiredKeys[key] = true; isDeleted {
			delete(t.expiredKeys, key)
		}
	}
	return true
}
