package etcdserver

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"net/http"
	"slices"
	"sync"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver"
)

const (
	probeInterval = 500 * time.Millisecond
	probeTimeout  = 750 * time.Millisecond
)

// probePadding makes the request and the answer of a probe larger than a jumbo frame. It is white space, which JSON permits.
var probePadding = bytes.Repeat([]byte{' '}, 10<<10)

func (s *Server) serveProbe(writer http.ResponseWriter, request *http.Request) error {
	if _, err := io.Copy(io.Discard, io.LimitReader(request.Body, maxMessageBytes)); err != nil {
		return err
	}
	answer, err := json.Marshal(probeAnswer{DiskLatency: s.diskProbe.getLatency(), DegradedIDs: s.health.listDegradedPeers()})
	if err == nil {
		_, err = writer.Write(append(answer, probePadding...))
	}
	return err
}

func (c peerClient) sendProbe(ctx context.Context, address string) probeResult {
	result := probeResult{startTime: time.Now()}
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	answer, err := c.exchange(ctx, address, probePath, probePadding)
	if err == nil {
		err = json.Unmarshal(bytes.TrimRight(answer, " "), &result.answer)
	}
	result.isTimedOut, result.endTime = err != nil && ctx.Err() != nil, time.Now()
	return result
}

// listVoters includes this member, unless it is a learner.
func listVoters(etcd *etcdserver.EtcdServer) []Member {
	return slices.DeleteFunc(listConfiguredMembers(etcd), func(member Member) bool { return member.IsLearner })
}

// runPeerProbes probes each other voter on a goroutine of its own, so that a silent one delays no other. It ends with ctx.
func (s *Server) runPeerProbes(ctx context.Context, etcd *etcdserver.EtcdServer) error {
	var probers sync.WaitGroup
	defer probers.Wait()
	var probedIDs sync.Map
	for ticks := time.Tick(probeInterval); ; {
		for _, peer := range listVoters(etcd) {
			if _, isProbed := probedIDs.LoadOrStore(peer.ID, nil); !isProbed && peer.ID != uint64(etcd.MemberID()) {
				probers.Go(func() {
					defer probedIDs.Delete(peer.ID)
					s.probePeer(ctx, etcd, peer)
				})
			}
		}
		select {
		case <-ticks:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// probePeer returns when ctx ends or peer is no longer a voter.
func (s *Server) probePeer(ctx context.Context, etcd *etcdserver.EtcdServer, peer Member) {
	defer s.health.removePeer(peer.ID)
	for ticks := time.Tick(probeInterval); slices.Contains(listVoters(etcd), peer); {
		result := s.peers.sendProbe(ctx, peer.PeerAddress)
		s.health.addResult(peer.ID, result, s.diskProbe.getLatency())
		select {
		case <-ticks:
		case <-ctx.Done():
			return
		}
	}
}
