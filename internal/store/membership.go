package store

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"
	"unicode/utf8"

	"github.com/cespare/xxhash/v2"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/curiocloud/hoptrace/internal/contexttime"
	"github.com/curiocloud/hoptrace/internal/store/kv"
	"github.com/curiocloud/hoptrace/internal/store/layout"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const (
	heartbeatInterval = 250 * time.Millisecond
	// A peer is dead, and later its key is removed, after this many of the observer's own heartbeats without one from it.
	deadHeartbeatCount    = 5
	removalHeartbeatCount = 240
	departureTimeout      = time.Second
)

// Member is a collector.
type Member struct {
	Name string
	// ProgressAddress is the host:port of the collector's CollectorService.
	ProgressAddress string
	// CountRunningTraces is called for each heartbeat. It may be nil.
	CountRunningTraces func() int
}

// RankCollectors returns names in the order in which they drive the trace with tag: the owner first. It is a
// rendezvous hash, so a collector that joins or leaves changes the owner of its own share only.
func RankCollectors(tag mark.Tag, names []string) []string {
	prefix := layout.EncodeUint64(uint64(tag))
	ranked := slices.Clone(names)
	slices.SortFunc(ranked, func(a, b string) int {
		return cmp.Or(cmp.Compare(xxhash.Sum64String(prefix+a), xxhash.Sum64String(prefix+b)), strings.Compare(a, b))
	})
	return ranked
}

// RunMembership announces self until ctx ends, and calls handle sequentially whenever the sorted names of the live
// collectors change. They always include self. Liveness is measured in the observer's own heartbeats as they come back
// from etcd, so neither an outage of etcd nor a pause of the observer makes a peer dead.
func (s *Store) RunMembership(ctx context.Context, self Member, handle func(liveNames []string)) error {
	if self.Name == "" || !utf8.ValidString(self.Name+" "+self.ProgressAddress) {
		return fmt.Errorf("collector name is %q with address %q, expected a name and UTF-8 text", self.Name, self.ProgressAddress)
	}
	ctx, cancel := context.WithCancel(ctx)
	var goroutines sync.WaitGroup
	defer goroutines.Wait()
	defer cancel()
	detector := &failureDetector{selfName: self.Name, runID: rand.Uint64(), peers: map[string]*peer{}}
	goroutines.Go(func() { s.sendHeartbeats(ctx, self, detector.runID) })

	var reportedNames []string
	report := func() {
		if names := detector.listLiveNames(); !slices.Equal(names, reportedNames) {
			reportedNames = names
			handle(slices.Clone(names))
		}
	}
	return s.Follow(ctx, kv.Follower{
		Keys: layout.NewPrefixRange(layout.CollectorPrefix),
		Replace: func(snapshot []*mvccpb.KeyValue) {
			detector.replacePeers(snapshot)
			report()
		},
		Apply: func(event *clientv3.Event) {
			for name, modRevision := range detector.applyEvent(event) {
				goroutines.Go(func() {
					key := layout.CollectorPrefix + name
					// After a failure, the detector reports the peer again.
					_, _ = s.WriteIf(ctx, kv.BulkWrite, []clientv3.Cmp{kv.CompareUnchanged(key, modRevision)}, []clientv3.Op{clientv3.OpDelete(key)})
				})
			}
			report()
		},
	})
}

func (s *Store) sendHeartbeats(ctx context.Context, self Member, runID uint64) {
	key := layout.CollectorPrefix + self.Name
	heartbeat := &pb.StoredHeartbeat{Status: &pb.CollectorStatus{Name: self.Name, Address: self.ProgressAddress}, RunId: runID}
	// A pause of at least half the interval follows each write, so that heartbeats never come in a burst after an outage.
	computePause := func() time.Duration {
		return time.Until(kv.AlignTime(time.Now().Add(heartbeatInterval*3/2), heartbeatInterval))
	}
	for running := true; running; running = contexttime.Sleep(ctx, computePause()) {
		heartbeat.Sequence++
		if self.CountRunningTraces != nil {
			heartbeat.Status.RunningTraceCount = uint64(self.CountRunningTraces())
		}
		value := layout.EncodeMessage(heartbeat)
		// The write is not batched, so that a backlog of verdicts cannot make a collector look dead.
		if _, err := s.Transact(ctx, kv.InteractiveWrite, clientv3.OpPut(key, value)); err != nil && ctx.Err() == nil {
			s.logger.Debug("heartbeat failed", "error", err)
		}
	}
	departureContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), departureTimeout)
	defer cancel()
	if _, err := s.Transact(departureContext, kv.InteractiveWrite, clientv3.OpDelete(key)); err != nil {
		s.logger.Warn("could not announce the collector's departure", "error", err)
	}
}

// failureDetector decides liveness from the order of heartbeats alone.
type failureDetector struct {
	selfName    string
	runID       uint64
	ownSequence uint64
	peers       map[string]*peer
}

type peer struct {
	heartbeat   *pb.StoredHeartbeat
	modRevision int64
	// idleModRevision is modRevision at the start of the current count towards removal.
	idleModRevision int64
	// missedCount is the number of own heartbeats since the peer's last new one.
	missedCount int
}

func parseCollectorName(key []byte) string { return string(key[len(layout.CollectorPrefix):]) }

// isNewHeartbeat reports whether heartbeat is not a copy of previous, which may be nil, or of one before it. A
// collector that can send but not receive repeats one heartbeat for ever, and must not count as live.
func isNewHeartbeat(heartbeat, previous *pb.StoredHeartbeat) bool {
	return heartbeat.GetRunId() != previous.GetRunId() || heartbeat.GetSequence() > previous.GetSequence()
}

func (d *failureDetector) replacePeers(snapshot []*mvccpb.KeyValue) {
	previous := d.peers
	d.peers = map[string]*peer{}
	for _, entry := range snapshot {
		var heartbeat pb.StoredHeartbeat
		if name := parseCollectorName(entry.Key); name != d.selfName && layout.DecodeMessage(entry.Value, &heartbeat) == nil {
			d.peers[name] = updatePeer(previous[name], &heartbeat, entry.ModRevision)
		}
	}
}

// updatePeer returns the state of a peer after heartbeat. known is nil for a new peer.
func updatePeer(known *peer, heartbeat *pb.StoredHeartbeat, modRevision int64) *peer {
	if known == nil || isNewHeartbeat(heartbeat, known.heartbeat) {
		return &peer{heartbeat: heartbeat, modRevision: modRevision}
	}
	known.modRevision = modRevision
	return known
}

// applyEvent returns the mod revision of each peer whose key should be removed.
func (d *failureDetector) applyEvent(event *clientv3.Event) map[string]int64 {
	name := parseCollectorName(event.Kv.Key)
	var heartbeat pb.StoredHeartbeat
	if event.Type == clientv3.EventTypeDelete || layout.DecodeMessage(event.Kv.Value, &heartbeat) != nil {
		delete(d.peers, name)
		return nil
	}
	if name != d.selfName {
		d.peers[name] = updatePeer(d.peers[name], &heartbeat, event.Kv.ModRevision)
		return nil
	}
	// Several copies of one heartbeat may be applied, in any order.
	if heartbeat.GetRunId() != d.runID || heartbeat.GetSequence() <= d.ownSequence {
		return nil
	}
	d.ownSequence = heartbeat.GetSequence()
	expired := map[string]int64{}
	for peerName, state := range d.peers {
		// A key that is still being repeated stays: after its removal the next copy would look like a new peer.
		if state.missedCount++; state.missedCount%removalHeartbeatCount == 0 {
			expired[peerName] = state.idleModRevision
		} else if state.missedCount%removalHeartbeatCount == 1 {
			state.idleModRevision = state.modRevision
		}
	}
	return expired
}

func (d *failureDetector) listLiveNames() []string {
	names := []string{d.selfName}
	for name, state := range d.peers {
		if state.missedCount < deadHeartbeatCount {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}
