package layout

import (
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// KeyValue is one entry of the store.
type KeyValue struct{ Key, Value string }

// ListTraceValues returns what is stored for a trace from submission until it is archived.
func ListTraceValues(tag mark.Tag, trace *pb.StoredTrace) []KeyValue {
	values := []KeyValue{{FormatTagKey(TracePrefix, tag), EncodeMessage(trace)}}
	if hash := trace.GetIdempotencyHash(); hash != nil {
		values = append(values, KeyValue{IdempotencyPrefix + string(hash), EncodeUint64(uint64(tag))})
	}
	return values
}
