package etcdserver

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/cespare/xxhash/v2"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"golang.org/x/time/rate"
	"google.golang.org/protobuf/proto"

	"github.com/curiocloud/hoptrace/internal/util/contexttime"
)

const (
	// digestWindowSize is the number of revisions that a digest reads at a time.
	digestWindowSize = 4096
	// comparisonInterval is the least time between two comparisons, each of which reads every member's database.
	comparisonInterval = 30 * time.Second
)

var errUndecided = errors.New("no other member has confirmed this database, and no majority agrees on another")

// readRequest selects the state of a member at Revision, or one key of it.
type readRequest struct {
	Revision int64  `json:"revision"`
	Key      []byte `json:"key,omitempty"`
}

// computeDigest hashes the keys that exist at revision. Unlike etcd's own hash, it does not depend on compactions, and
// blocks no write. It calls keepAlive after each window of revisions.
func computeDigest(ctx context.Context, etcd *etcdserver.EtcdServer, revision int64, keepAlive func()) (digest uint64, err error) {
	transaction := etcd.Backend().ConcurrentReadTx()
	transaction.RLock()
	defer transaction.RUnlock()
	if compactedRevision, _ := mvcc.UnsafeReadScheduledCompact(transaction); compactedRevision > revision {
		return 0, mvcc.ErrCompacted
	}
	hashesByKey := map[uint64]uint64{}
	encode := func(revision int64) []byte { return mvcc.RevToBytes(mvcc.Revision{Main: revision}, mvcc.NewRevBytes()) }
	for start := int64(0); start <= revision; start += digestWindowSize {
		// The result is the committed records and then the buffered ones, which may repeat the last of those. A limit would
		// leave a gap between the two.
		revisions, records := transaction.UnsafeRange(schema.Key, encode(start), encode(min(start+digestWindowSize, revision+1)), 0)
		for index, record := range records {
			var entry mvccpb.KeyValue
			_ = proto.Unmarshal(record, &entry) // A record that cannot be decoded changes the digest like any other damage.
			if keyHash := xxhash.Sum64(entry.Key); mvcc.IsTombstone(revisions[index]) {
				delete(hashesByKey, keyHash)
			} else {
				hashesByKey[keyHash] = xxhash.Sum64(record) ^ xxhash.Sum64(revisions[index])
			}
		}
		if keepAlive(); ctx.Err() != nil {
			return 0, ctx.Err()
		}
	}
	for _, hash := range hashesByKey {
		digest += hash
	}
	return digest, nil
}

// serveRead answers a readRequest with the result of read, once this member has applied everything committed.
func (s *Server) serveRead(
	writer http.ResponseWriter, httpRequest *http.Request, read func(context.Context, *etcdserver.EtcdServer, readRequest) (any, error),
) error {
	var request readRequest
	if err := json.NewDecoder(io.LimitReader(httpRequest.Body, maxMessageBytes)).Decode(&request); err != nil {
		return err
	}
	running := s.getRunning()
	if running == nil {
		return errNotRunning
	}
	ctx, cancel := context.WithCancel(httpRequest.Context())
	defer cancel()
	if running.etcd.KV().Rev() < request.Revision {
		waitContext, cancelWait := context.WithTimeout(ctx, barrierTimeout)
		defer cancelWait()
		if err := running.etcd.LinearizableReadNotify(waitContext); err != nil {
			return err
		}
	}
	// A read of the database must end before etcd closes it.
	running.readMutex.RLock()
	defer running.readMutex.RUnlock()
	if running.ctx.Err() != nil {
		return errNotRunning
	}
	defer context.AfterFunc(running.ctx, cancel)()
	result, err := read(ctx, running.etcd, request)
	if err != nil {
		return err
	}
	return json.NewEncoder(writer).Encode(result)
}

func (s *Server) serveDigest(writer http.ResponseWriter, request *http.Request) error {
	return s.serveRead(writer, request, func(ctx context.Context, etcd *etcdserver.EtcdServer, request readRequest) (any, error) {
		// White space before the result keeps the connection from reaching peerIdleTimeout.
		pacer := rate.NewLimiter(rate.Every(time.Second), 1)
		pacer.Allow()
		return computeDigest(ctx, etcd, request.Revision, func() {
			if pacer.Allow() {
				_, _ = io.WriteString(writer, " ") // A broken connection ends ctx.
				_ = http.NewResponseController(writer).Flush()
			}
		})
	})
}

func (s *Server) serveValue(writer http.ResponseWriter, request *http.Request) error {
	return s.serveRead(writer, request, func(ctx context.Context, etcd *etcdserver.EtcdServer, request readRequest) (any, error) {
		result, err := etcd.KV().Range(ctx, request.Key, nil, mvcc.RangeOptions{Rev: request.Revision})
		if err != nil || len(result.KVs) == 0 {
			return nil, err
		}
		return result.KVs[0], nil
	})
}

type peerResult[T any] struct {
	value T
	err   error
}

// readFromPeers sends request to each of addresses. The channel receives one result for each.
func readFromPeers[T any](ctx context.Context, peers peerClient, addresses []string, path string, request readRequest) <-chan peerResult[T] {
	body, _ := json.Marshal(request) // It has only an integer and bytes.
	results := make(chan peerResult[T], len(addresses))
	for _, address := range addresses {
		go func() {
			var result peerResult[T]
			result.err = peers.call(ctx, address, path, body, func(response io.Reader) error { return json.NewDecoder(response).Decode(&result.value) })
			results <- result
		}()
	}
	return results
}

// ReadCopies returns key as each other voter that answers has it at revision, with nil for one that lacks it. The error is
// that of the voters that do not answer. Ready must be closed.
func (s *Server) ReadCopies(ctx context.Context, key []byte, revision int64) (copies []*mvccpb.KeyValue, err error) {
	addresses := s.ListOtherVoters()
	results := readFromPeers[*mvccpb.KeyValue](ctx, s.peers, addresses, valuePath, readRequest{Revision: revision, Key: key})
	for range addresses {
		if result := <-results; result.err == nil {
			copies = append(copies, result.value)
		} else {
			err = errors.Join(err, result.err)
		}
	}
	return copies, err
}

// ReportDamage makes the member compare its database with the others. Run returns ErrCorrupt if a majority has another.
func (s *Server) ReportDamage() {
	select {
	case s.comparisonRequests <- struct{}{}:
	default:
	}
}

// compareDatabase returns nil once another voter has the same keys, or if there is none, and ErrCorrupt if a majority of
// the voters agrees on other keys.
func (s *Server) compareDatabase(ctx context.Context, etcd *etcdserver.EtcdServer) error {
	addresses, revision := s.ListOtherVoters(), etcd.KV().Rev()
	if len(addresses) == 0 {
		return nil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := readFromPeers[uint64](ctx, s.peers, addresses, digestPath, readRequest{Revision: revision})
	ownDigest, err := computeDigest(ctx, etcd, revision, func() {})
	if err != nil {
		return err
	}
	voteCounts, peerErr := map[uint64]int{}, errUndecided
	for range addresses {
		result := <-results
		if result.err != nil {
			peerErr = fmt.Errorf("%w: %w", peerErr, result.err)
			continue
		}
		if result.value == ownDigest {
			return nil
		}
		if voteCounts[result.value]++; 2*voteCounts[result.value] > len(addresses)+1 {
			corruptionCounter.Inc()
			s.config.Logger.Error("the stored data is damaged: this member's database differs from that of the majority", "revision", revision)
			return ErrCorrupt
		}
	}
	return peerErr
}

// noteComparison returns err if it is ErrCorrupt. After any other error it requests another comparison.
func (s *Server) noteComparison(ctx context.Context, err error) error {
	if err == nil || errors.Is(err, ErrCorrupt) || ctx.Err() != nil {
		return err
	}
	s.config.Logger.Warn("the comparison of the database with the other members has no result, and will be repeated", "error", err)
	s.ReportDamage()
	return nil
}

// runComparisons serves ReportDamage until ctx ends.
func (s *Server) runComparisons(ctx context.Context, etcd *etcdserver.EtcdServer) error {
	for {
		select {
		case <-s.comparisonRequests:
		case <-ctx.Done():
			return ctx.Err()
		}
		if err := s.noteComparison(ctx, s.compareDatabase(ctx, etcd)); err != nil {
			return err
		}
		contexttime.Sleep(ctx, comparisonInterval)
	}
}
