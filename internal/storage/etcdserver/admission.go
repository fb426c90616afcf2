package etcdserver

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
)

// A member adds one of these steps to its Raft term if all disks may be old. Every leader that it helps to elect has such a
// term, so the response to each later write shows that the store may have been rolled back.
const (
	// RestartTermStep is added when no member runs. No write is lost unless a majority of the disks were rolled back together.
	RestartTermStep = 1 << 32
	// VouchTermStep is added when the member is vouched for. It is a multiple of RestartTermStep.
	VouchTermStep = 1 << 48
)

// absentTermMargin puts the starting term above that of an absent candidate, which may hold a forgotten vote. To gain one
// term on every witness, a candidate needs an election timeout in which its pre-vote reaches one and its vote request none.
const absentTermMargin = 1_000_000

// report is a member's answer to the disk guard of another.
type report struct {
	Name string    `json:"name"`
	Disk diskState `json:"disk"`
	// ProcessID is random, and differs after each restart.
	ProcessID string `json:"process_id"`
	IsRunning bool   `json:"is_running"`
	HasLeader bool   `json:"has_leader"`
	// HasBarrier is set if the member committed an entry after it received the request. Disk.Last is
	// then at or after that entry.
	HasBarrier bool `json:"has_barrier"`
	// IsCallerRemoved is set if the member's cluster has removed the sender of the request.
	IsCallerRemoved bool `json:"is_caller_removed,omitempty"`
	// Founding is set by a process that formed the cluster.
	Founding *founding `json:"founding,omitempty"`
	// InitialCluster, Callers and IsDiscovering are set until etcd starts. IsDiscovering says that Callers may be incomplete.
	InitialCluster map[string]string `json:"initial_cluster,omitempty"`
	Callers        []caller          `json:"callers,omitempty"`
	IsDiscovering  bool              `json:"is_discovering,omitempty"`
	// IsBootstrapRequested is set while a request of InitializeCluster is open at the member.
	IsBootstrapRequested bool `json:"is_bootstrap_requested,omitempty"`

	address string // The peer address that answered.
}

// observation is the input of decideAdmission.
type observation struct {
	self           report
	peers          []report
	initialCluster map[string]string
	// newestSeen is the answer with the newest log of self's cluster in all rounds, or the zero value.
	newestSeen report
	// fenceTerm is the term that the peers were asked to enter, or 0.
	fenceTerm uint64
	// isVouched is the operator's statement that the answering members hold everything committed.
	isVouched bool
}

// admission is what a member must do before its etcd starts.
type admission struct {
	// founding, if set, forms the cluster, and the other fields are unused.
	founding *founding
	// source has the log to adopt; it is nil if the member's own log is the newest.
	source    *report
	clusterID uint64
	member    Member
	// term is the minimum term to start in. The member never votes in the term that it starts in.
	term uint64
}

// fenceError asks the caller to repeat the observation with fenceTerm set to term.
type fenceError struct{ term uint64 }

func (e fenceError) Error() string {
	return fmt.Sprintf("the running members must enter term %d, so that an absent leader cannot commit", e.term)
}

// decideAdmission returns how a member may start, or an error that says why it must wait.
//
// The member may have forgotten any entry, term or vote. Its log is complete after adopting either
//   - the log of a peer that has just committed an entry (a barrier) without this member, or
//   - if there is no leader, the newest log among all peers, or among so many current ones that every quorum includes one.
func decideAdmission(seen observation) (admission, error) {
	seen.peers = discardRemovedDisks(seen)
	newest := seen.self
	for _, peer := range seen.peers {
		if peer.Disk.isEmpty() {
			continue
		}
		if !newest.Disk.isEmpty() && peer.Disk.ClusterID != newest.Disk.ClusterID {
			return admission{}, fmt.Errorf("the disk of %s belongs to cluster %x and the disk of %s to cluster %x; empty the data directory that is wrong",
				newest.Name, newest.Disk.ClusterID, peer.Name, peer.Disk.ClusterID)
		}
		if newest.Disk.isEmpty() || !newest.HasBarrier && (peer.HasBarrier || peer.Disk.Last.compare(newest.Disk.Last) > 0) {
			newest = peer
		}
	}
	if newest.Disk.isEmpty() {
		return decideFounding(seen)
	}
	if seen.self.Disk.isEmpty() && !newest.HasBarrier {
		for _, peer := range seen.peers {
			if peer.Founding != nil && slices.Contains(peer.Founding.ProcessIDs, seen.self.ProcessID) {
				return admission{founding: peer.Founding}, nil
			}
		}
	}
	member, err := findOwnMember(seen, newest)
	if err != nil {
		return admission{}, err
	}
	if err := checkInitialCluster(seen.initialCluster, newest.Disk.Members); err != nil {
		return admission{}, err
	}
	result := admission{clusterID: newest.Disk.ClusterID, member: member, term: max(newest.Disk.Term, seen.self.Disk.Term)}
	if newest.Name != seen.self.Name {
		result.source = &newest
	}
	if newest.HasBarrier {
		return result, nil
	}
	for _, peer := range seen.peers {
		result.term = max(result.term, peer.Disk.Term)
	}
	result.term++
	// A founding was interrupted before a quorum had its files.
	if checkNoDataExists(seen) == nil {
		return result, nil
	}
	if seen.isVouched {
		result.term += VouchTermStep
	} else if !slices.ContainsFunc(seen.peers, func(peer report) bool { return peer.IsRunning }) {
		result.term += RestartTermStep
	}
	// No other member can tell that a disk is from before the cluster grew.
	if !hasOtherVoter(newest.Disk.Members, member.ID) {
		if err := checkSoleVoter(seen, newest); err != nil {
			return admission{}, err
		}
	}
	if slices.ContainsFunc(newest.Disk.Members, func(other Member) bool { return isAbsentVoter(seen, other) }) {
		result.term += absentTermMargin
	}
	return result, checkWitnesses(seen, newest, result.term)
}

func hasOtherVoter(members []Member, ownID uint64) bool {
	return slices.ContainsFunc(members, func(other Member) bool { return other.ID != ownID && !other.IsLearner })
}

// checkSoleVoter returns an error if this process has seen a sign that the cluster grew after the log of newest.
func checkSoleVoter(seen observation, newest report) error {
	if seen.self.IsDiscovering {
		return errDiscovering
	}
	if seen.isVouched {
		return nil
	}
	if names := listAbsentClaimants(seen); len(names) > 0 {
		return fmt.Errorf("the disk has no other voter, but %v contacted this controller as members of its cluster and do not answer, so the disk may be old; "+
			"start them, or restart this controller if they were removed", names)
	}
	if names := seen.listUnanswered(slices.Collect(maps.Keys(seen.initialCluster))); len(names) > 0 {
		return fmt.Errorf("the disk has no other voter, but --initial-cluster names %v, which do not answer, so the disk may be from before they were added; "+
			"start them, or drop them from --initial-cluster if they were removed", names)
	}
	if seen.newestSeen.Disk.Last.compare(newest.Disk.Last) > 0 {
		return fmt.Errorf("the disk is older than the log that %s had; start the other members, or run `hoptrace member vouch` to continue without their writes", seen.newestSeen.Name)
	}
	return nil
}

// hasAnswered is also true for the observing member.
func (o observation) hasAnswered(name string) bool {
	return name == o.self.Name || slices.ContainsFunc(o.peers, func(peer report) bool { return peer.Name == name })
}

// listUnanswered returns those of names that have not answered, sorted and without duplicates.
func (o observation) listUnanswered(names []string) []string {
	return slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(names))), o.hasAnswered)
}

// listAbsentClaimants returns the sorted names of the controllers that have claimed an answering one as a member, and do not answer.
func listAbsentClaimants(seen observation) (names []string) {
	for _, member := range append([]report{seen.self}, seen.peers...) {
		for _, sender := range member.Callers {
			if sender.ClusterID != 0 && !sender.IsRemoved {
				names = append(names, sender.Name)
			}
		}
	}
	return seen.listUnanswered(names)
}

func isAbsentVoter(seen observation, member Member) bool {
	return !member.IsLearner && member.Name != seen.self.Name && !slices.ContainsFunc(seen.peers, func(peer report) bool { return peer.Disk.MemberID == member.ID })
}

func findOwnMember(seen observation, newest report) (Member, error) {
	name := seen.self.Name
	index := slices.IndexFunc(newest.Disk.Members, func(member Member) bool { return member.Name == name })
	if seen.self.Disk.IsRemoved && (index < 0 || newest.Disk.Members[index].ID == seen.self.Disk.MemberID) {
		return Member{}, fmt.Errorf("%s is not a member, because it was removed; stop it, or add it with `hoptrace member add %s %s`", name, name, seen.initialCluster[name])
	}
	if index < 0 {
		return Member{}, fmt.Errorf("%s is not a member; add it with `hoptrace member add %s %s`", name, name, seen.initialCluster[name])
	}
	member := newest.Disk.Members[index]
	if member.PeerAddress != seen.initialCluster[name] {
		return Member{}, fmt.Errorf("the peer address of %s is %s, but the cluster knows it as %s; correct it, or remove and add the member",
			name, seen.initialCluster[name], member.PeerAddress)
	}
	return member, nil
}

// checkWitnesses returns nil if every quorum that could have included this member also includes a
// peer that answered from a disk that is not empty. Disks that were rolled back together equal those after a power
// loss, so only running peers replace a voter that does not answer.
func checkWitnesses(seen observation, newest report, nextTerm uint64) error {
	var voterCount, witnessCount, runningCount int
	var absentNames, unansweredNames []string
	isFenced := true
	for _, member := range newest.Disk.Members {
		if member.IsLearner {
			continue
		}
		voterCount++
		if member.Name == seen.self.Name {
			continue
		}
		index := slices.IndexFunc(seen.peers, func(peer report) bool { return peer.Disk.MemberID == member.ID })
		if index < 0 {
			if absentNames = append(absentNames, member.Name); !seen.hasAnswered(member.Name) {
				unansweredNames = append(unansweredNames, member.Name)
			}
			continue
		}
		witness := seen.peers[index]
		// A leader may still commit entries on the strength of acknowledgements from before the restart.
		if witness.HasLeader {
			return fmt.Errorf("%s has a leader but has not committed a barrier entry yet", witness.Name)
		}
		if witnessCount++; witness.IsRunning {
			runningCount++
		}
		isFenced = isFenced && (!witness.IsRunning || seen.fenceTerm != 0 && witness.Disk.Term >= seen.fenceTerm)
	}
	quorum := voterCount/2 + 1
	requiredCount := min(voterCount-quorum+1, witnessCount+len(absentNames))
	if witnessCount < requiredCount && !seen.isVouched {
		slices.Sort(absentNames)
		advice := "start the missing members, or run `hoptrace member vouch`"
		if _, isInitial := seen.initialCluster[newest.Name]; !isInitial && seen.self.Disk.isEmpty() {
			advice = fmt.Sprintf("if %s was removed or its cluster is abandoned, stop it and restart the empty controllers; otherwise %s to adopt its disk", newest.Name, advice)
		}
		return fmt.Errorf("there is no leader, and %d of the required %d other members answered with data (missing: %v), so an old disk cannot be told from an intact one; %s",
			witnessCount, requiredCount, absentNames, advice)
	}
	if len(unansweredNames) > 0 && runningCount < requiredCount && !seen.isVouched {
		return fmt.Errorf("there is no leader, and the disks of the waiting controllers may be old, so %v may have the only copy of a write; "+
			"start the missing members, or run `hoptrace member vouch`", slices.Sorted(slices.Values(unansweredNames)))
	}
	if len(absentNames) > 0 && !isFenced {
		return fenceError{term: cmp.Or(seen.fenceTerm, nextTerm)}
	}
	return nil
}
