package etcdserver

import (
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver"
)

const (
	// discoveryPeriod is how long a member listens before it concludes that its configuration names every other member.
	// A running member dials a missing one every 100 ms, a waiting one every redialInterval, and TCP repeats a lost SYN after 1 s.
	discoveryPeriod = 2 * time.Second
	redialInterval  = 250 * time.Millisecond
	// splitTimeout is how long a request from another cluster counts. It exceeds a round of the disk guard.
	splitTimeout = reportTimeout + time.Second
)

// caller is a controller that has sent a request to the peer listener.
type caller struct {
	Name        string `json:"name"`
	PeerAddress string `json:"peer_address"`
	// ClusterID is the cluster in which, by the caller's disk, the called controller is a member. It is 0 if there is none.
	ClusterID uint64 `json:"cluster_id"`
	MemberID  uint64 `json:"member_id"`
	// IsRemoved is set if the caller knows that ClusterID has removed it.
	IsRemoved bool `json:"is_removed,omitempty"`

	isRunning bool // The request is from the caller's etcd, not from its disk guard.
}

// parseRaftCaller returns the sender of a request of etcd's transport. Its PeerAddress is empty for other requests.
func parseRaftCaller(request *http.Request) caller {
	clusterID, _ := types.IDFromString(request.Header.Get("X-Etcd-Cluster-ID")) // It is 0 without the header.
	memberID, _ := types.IDFromString(request.Header.Get("X-Server-From"))
	return caller{
		Name:        request.TLS.PeerCertificates[0].Subject.CommonName,
		PeerAddress: strings.TrimPrefix(request.Header.Get("X-PeerURLs"), "https://"),
		ClusterID:   uint64(clusterID),
		MemberID:    uint64(memberID),
		isRunning:   true,
	}
}

// callerSet has the members that --initial-cluster and an empty or old disk do not name. It is safe for concurrent use.
type callerSet struct {
	mutex   sync.Mutex // Guards callers and guardCallTimes.
	callers map[string]caller
	// guardCallTimes has the last request from the disk guard of each controller that is not known to be removed.
	guardCallTimes map[string]time.Time
	// split lasts for splitTimeout after each request, and provenSplit until the process ends.
	split, provenSplit atomic.Pointer[splitError]
	// isRestored is the argument of Server.SetRestoreCheck.
	isRestored atomic.Pointer[func() bool]
}

// splitError says that two clusters have this controller as a member.
type splitError struct {
	caller      caller
	clusterID   uint64
	receiveTime time.Time
}

func (e *splitError) Error() string {
	if e.clusterID == e.caller.ClusterID {
		return fmt.Sprintf("this controller runs cluster %x alone, but %s at %s has it as a member of that cluster with other members, so its disk is old; stop this controller, and empty its data directory",
			e.clusterID, e.caller.Name, e.caller.PeerAddress)
	}
	advice := "stop " + e.caller.Name
	if e.caller.isRunning {
		advice += " and restart this controller"
	}
	return fmt.Sprintf("this controller runs cluster %x, but %s at %s has it as a member of a cluster with other members, %x; "+
		"if %[2]s was removed or its cluster is abandoned, %[5]s; otherwise stop the controllers of cluster %[1]x, and empty their data directories",
		e.clusterID, e.caller.Name, e.caller.PeerAddress, e.caller.ClusterID, advice)
}

func (c *callerSet) add(sender caller) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.callers == nil {
		c.callers = map[string]caller{}
	}
	c.callers[sender.Name] = sender
}

func (c *callerSet) list() []caller {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Collect(maps.Values(c.callers))
}

func (c *callerSet) recordGuardCall(name string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.guardCallTimes == nil {
		c.guardCallTimes = map[string]time.Time{}
	}
	c.guardCallTimes[name] = time.Now()
}

// ListJoiningControllers returns the sorted names of the learners, and of the controllers that wait to be added. Ready must be closed.
func (s *Server) ListJoiningControllers() (names []string) {
	s.callers.mutex.Lock()
	defer s.callers.mutex.Unlock()
	for name, callTime := range s.callers.guardCallTimes {
		if time.Since(callTime) < splitTimeout {
			names = append(names, name)
		}
	}
	for _, member := range listConfiguredMembers(s.getRunning().etcd) {
		if names = slices.DeleteFunc(names, func(name string) bool { return name == member.Name }); member.IsLearner {
			names = append(names, member.Name)
		}
	}
	slices.Sort(names)
	return names
}

// recordCaller takes the running etcd, or nil.
func (s *Server) recordCaller(sender caller, running *runningMember) {
	hasCurrentMembers := s.hasBeenReady()
	if !sender.isRunning && !sender.IsRemoved {
		s.callers.recordGuardCall(sender.Name)
	}
	switch {
	case sender.PeerAddress == "":
	case running == nil:
		s.callers.add(sender)
	case isOfAnotherCluster(sender, running.etcd) && !s.isOfAbandonedCluster(sender, uint64(running.etcd.Cluster().ID())):
		split := &splitError{caller: sender, clusterID: uint64(running.etcd.Cluster().ID()), receiveTime: time.Now()}
		if s.CheckSplit() == nil {
			s.config.Logger.Error("two clusters have this controller as a member", "error", split)
		}
		s.callers.split.Store(split)
		// The other cluster has newer writes, or takes them, also while it cannot reach this controller.
		if hasCurrentMembers && (sender.isRunning || sender.ClusterID == split.clusterID) {
			s.callers.provenSplit.Store(split)
		}
		s.clients.closeAll()
	}
}

// SetRestoreCheck takes a function that reports whether an operator has restored a backup into this cluster. It must not block.
func (s *Server) SetRestoreCheck(isRestored func() bool) { s.callers.isRestored.Store(&isRestored) }

// isOfAbandonedCluster is true for a waiting controller of another cluster than ownClusterID, if a restore has replaced that one.
func (s *Server) isOfAbandonedCluster(sender caller, ownClusterID uint64) bool {
	isRestored := s.callers.isRestored.Load()
	return sender.ClusterID != ownClusterID && !sender.isRunning && isRestored != nil && (*isRestored)()
}

// isOfAnotherCluster is false for a member of etcd's cluster that has returned with a disk of an earlier one: the disk guard holds it back.
func isOfAnotherCluster(sender caller, etcd *etcdserver.EtcdServer) bool {
	cluster := etcd.Cluster()
	if sender.ClusterID == 0 || slices.ContainsFunc(listConfiguredMembers(etcd), func(member Member) bool { return member.Name == sender.Name }) {
		return false
	}
	if sender.ClusterID != uint64(cluster.ID()) {
		return !sender.IsRemoved // A removed controller cannot tell whether its cluster still exists.
	}
	// A disk from before the cluster grew has its ID. Only a sole member can run without those that were added.
	isSoleMember := len(cluster.Members()) == 1 && etcd.Leader() == etcd.MemberID()
	return isSoleMember && !etcd.IsIDRemoved(sender.MemberID)
}

// CheckSplit returns an error while a controller outside this cluster claims this one for another cluster, as when
// this cluster was formed while all the others were down. The data may then be in either, so this one must not answer.
// The error lasts until a restart if the other cluster was running, or is this one with a newer log.
func (s *Server) CheckSplit() error {
	if split := s.callers.provenSplit.Load(); split != nil {
		return split
	}
	if split := s.callers.split.Load(); split != nil && time.Since(split.receiveTime) < splitTimeout && !s.isOfAbandonedCluster(split.caller, split.clusterID) {
		return split
	}
	return nil
}
