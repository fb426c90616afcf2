package store

import (
	"context"
	"slices"
	"strings"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/curiocloud/hoptrace/internal/store/kv"
	"github.com/curiocloud/hoptrace/internal/store/layout"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// rosterTimeout is how long a Roster lists a collector after its last heartbeat.
const rosterTimeout = (deadHeartbeatCount + 1) * heartbeatInterval

// Roster follows the collectors for a process that sends no heartbeats. It judges liveness by its monotonic clock,
// which is enough for status and progress; it decides no ownership.
type Roster struct {
	store *Store

	mutex   sync.Mutex // Guards entries.
	entries map[string]rosterEntry
}

type rosterEntry struct {
	heartbeat   *pb.StoredHeartbeat
	receiveTime time.Time
}

// NewRoster returns a Roster that is empty until Run is called.
func (s *Store) NewRoster() *Roster { return &Roster{store: s, entries: map[string]rosterEntry{}} }

// Run follows the store until ctx ends. A collector is listed from its next heartbeat: a stored one may be old.
func (r *Roster) Run(ctx context.Context) error {
	return r.store.Follow(ctx, kv.Follower{
		Keys: layout.NewPrefixRange(layout.CollectorPrefix),
		Replace: func([]*mvccpb.KeyValue) {
			r.mutex.Lock()
			defer r.mutex.Unlock()
			clear(r.entries)
		},
		Apply: func(event *clientv3.Event) {
			r.mutex.Lock()
			defer r.mutex.Unlock()
			name := parseCollectorName(event.Kv.Key)
			var heartbeat pb.StoredHeartbeat
			if event.Type == clientv3.EventTypeDelete || layout.DecodeMessage(event.Kv.Value, &heartbeat) != nil {
				delete(r.entries, name)
			} else if isNewHeartbeat(&heartbeat, r.entries[name].heartbeat) {
				r.entries[name] = rosterEntry{&heartbeat, time.Now()}
			}
		},
	})
}

// ListCollectors returns the live collectors, ordered by name. The caller must not modify them.
func (r *Roster) ListCollectors() []*pb.CollectorStatus {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	var collectors []*pb.CollectorStatus
	for _, entry := range r.entries {
		if time.Since(entry.receiveTime) < rosterTimeout {
			collectors = append(collectors, entry.heartbeat.GetStatus())
		}
	}
	slices.SortFunc(collectors, func(a, b *pb.CollectorStatus) int { return strings.Compare(a.GetName(), b.GetName()) })
	return collectors
}
