package etcdserver

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/curiocloud/hoptrace/internal/security/pki"
	"github.com/curiocloud/hoptrace/internal/util/contexttime"
)

// Empty disks do not show whether a cluster is new, or has lost its initial members while added ones are down. A cluster
// therefore forms only while an operator's InitializeCluster request is open.
//
// The exception is a controller whose InitialCluster names only itself. Invariant: such a controller is never a member
// of a larger cluster, so no other disk can have its data. AddMember and checkInitialCluster enforce that.

// bootstrapHoldTime is how long a controller keeps one request of InitializeCluster open. It covers a round of the disk guard.
const bootstrapHoldTime = reportTimeout + time.Second

var errBootstrapNotRequested = errors.New("no answering controller has data; if a cluster exists, start its other members; " +
	"to form a new, empty cluster, run `hoptrace cluster init`")

// bootstrapStatus is the answer to a request of InitializeCluster.
type bootstrapStatus struct {
	// IsNew is set if the controller became a member of a new cluster during the request.
	IsNew bool `json:"is_new"`
	// IsMember is set if the controller votes in a cluster. Otherwise WaitReason says why not.
	IsMember   bool   `json:"is_member"`
	WaitReason string `json:"wait_reason"`
}

// InitializeCluster lets the controller at peerAddress and the others of its initial cluster form a cluster, unless one
// that answers has data. It returns when that controller is a member; isNew is false if it already was. If ctx ends
// first, the error says what the controller waits for. credentials must be a controller's.
func InitializeCluster(ctx context.Context, credentials *pki.Credentials, peerAddress string) (isNew bool, err error) {
	client, err := newPeerClient(credentials, "")
	if err != nil {
		return false, err
	}
	defer client.client.CloseIdleConnections()
	var lastError error
	for {
		var status bootstrapStatus
		err := client.call(ctx, peerAddress, bootstrapPath, nil, decodeInto(&status))
		switch {
		case err == nil && status.IsMember:
			return status.IsNew, nil
		case err == nil:
			lastError = errors.New(status.WaitReason)
		case ctx.Err() == nil || lastError == nil:
			lastError = err
		}
		if !contexttime.Sleep(ctx, guardRetryInterval) {
			return false, fmt.Errorf("the controller at %s has not become a member of a cluster: %w", peerAddress, lastError)
		}
	}
}

func (s *Server) serveBootstrap(writer http.ResponseWriter, request *http.Request) error {
	wasMember := s.hasBeenReady()
	s.bootstrapRequestCount.Add(1)
	defer s.bootstrapRequestCount.Add(-1)
	select {
	case <-s.ready:
		isNew := !wasMember && s.getRunning().founding != nil
		return json.NewEncoder(writer).Encode(bootstrapStatus{IsMember: true, IsNew: isNew})
	case <-time.After(bootstrapHoldTime):
		return json.NewEncoder(writer).Encode(bootstrapStatus{WaitReason: s.WaitReason()})
	case <-request.Context().Done():
		return request.Context().Err()
	}
}

// findRequestedCluster returns the members of the cluster that may form if no controller has data: the InitialCluster of the one
// that has the operator's request. The controllers' lists can differ, and each would otherwise form its own.
func findRequestedCluster(seen observation) (requested map[string]string, err error) {
	if len(seen.initialCluster) == 1 {
		return seen.initialCluster, nil
	}
	seen.self.InitialCluster = seen.initialCluster
	for _, member := range append([]report{seen.self}, seen.peers...) {
		if _, isInitial := member.InitialCluster[member.Name]; !member.IsBootstrapRequested || !isInitial {
			continue
		}
		if requested != nil && !maps.Equal(requested, member.InitialCluster) {
			return nil, errors.New("`hoptrace cluster init` runs at controllers whose --initial-cluster differs; run it at one of them")
		}
		requested = member.InitialCluster
	}
	if _, isInitial := requested[seen.self.Name]; !isInitial {
		return nil, errBootstrapNotRequested
	}
	return requested, nil
}

// checkInitialCluster returns an error if a controller with initialCluster would form a second cluster beside members
// after the loss of its disk.
func checkInitialCluster(initialCluster map[string]string, members []Member) error {
	if len(initialCluster) > 1 || len(members) <= 1 {
		return nil
	}
	var pairs []string
	for _, member := range members {
		pairs = append(pairs, member.Name+"="+member.PeerAddress)
	}
	slices.Sort(pairs)
	name := slices.Collect(maps.Keys(initialCluster))[0]
	return fmt.Errorf("the --initial-cluster of %s names only itself, so it would form a second cluster after the loss of its disk; "+
		"restart it with --initial-cluster %s, and start those controllers", name, strings.Join(pairs, ","))
}
