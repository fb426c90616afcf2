package etcdserver

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

// newReport describes member index of a cluster of voterCount, with a log that ends at term and lastIndex.
func newReport(index, voterCount int, term, lastIndex uint64) report {
	result := report{Name: fmt.Sprint("c", index), ProcessID: fmt.Sprint("process", index)}
	if term == 0 {
		return result
	}
	result.Disk = diskState{ClusterID: 7, MemberID: uint64(index + 1), Term: term, Last: logPosition{Term: term, Index: lastIndex}}
	for voter := range voterCount {
		name := fmt.Sprint("c", voter)
		result.Disk.Members = append(result.Disk.Members, Member{ID: uint64(voter + 1), Name: name, PeerAddress: name + ":1"})
	}
	return result
}

func (r report) withRunning(hasLeader, hasBarrier bool) report {
	r.IsRunning, r.HasLeader, r.HasBarrier = true, hasLeader, hasBarrier
	return r
}

func (r report) withTerm(term uint64) report {
	r.Disk.Term = term
	return r
}

func (r report) withFounders(processIDs ...string) report {
	r.Founding = &founding{ClusterToken: "token", ProcessIDs: processIDs}
	return r
}

func (r report) withCaller(name string) report {
	r.Callers = []caller{{Name: name, PeerAddress: name + ":1", ClusterID: 7}}
	return r
}

func (r report) withBootstrapRequest() report {
	r.IsBootstrapRequested, r.InitialCluster = true, map[string]string{"c0": "c0:1", "c1": "c1:1", "c2": "c2:1"}
	return r
}

func (r report) withRemoval() report {
	r.Disk.IsRemoved = true
	return r
}

func (r report) withRemovedCaller(name string) report {
	r = r.withCaller(name)
	r.Callers[0].IsRemoved = true
	return r
}

// newRunningWitnesses returns c1 to c3 of five members, which run in term without a leader.
func newRunningWitnesses(term uint64) (witnesses []report) {
	for index := 1; index <= 3; index++ {
		witnesses = append(witnesses, newReport(index, 5, 2, 9).withRunning(false, false).withTerm(term))
	}
	return witnesses
}

func describeDecision(decision admission, err error) string {
	switch {
	case err != nil:
		return err.Error()
	case decision.founding != nil:
		return "form the cluster"
	case decision.source == nil:
		return fmt.Sprintf("own log, term %d", decision.term)
	default:
		return fmt.Sprintf("log of %s, term %d", decision.source.Name, decision.term)
	}
}

// c4 may be a paused candidate of term 5 with a vote that c0 has forgotten, so no election may use that term again.
func TestTermPassesThatOfAbsentCandidate(t *testing.T) {
	decision, err := decideAdmission(observation{
		self: newReport(0, 5, 2, 9), peers: newRunningWitnesses(2), fenceTerm: 2,
		initialCluster: map[string]string{"c0": "c0:1", "c1": "c1:1"},
	})
	if err != nil || decision.term <= 5 {
		t.Errorf("the term is %d with error %v, expected one above 5", decision.term, err)
	}
}

func TestDecideAdmission(t *testing.T) {
	ofThree := func(index int, term, lastIndex uint64) report { return newReport(index, 3, term, lastIndex) }
	ofFive := func(index int, term, lastIndex uint64) report { return newReport(index, 5, term, lastIndex) }
	sole, ofFour := newReport(0, 1, 2, 9), newReport(3, 4, 2, 9)
	empty := func(index int) report { return newReport(index, 0, 0, 0) }
	requested := func(index int) report { return empty(index).withBootstrapRequest() }
	for _, test := range []struct {
		name       string
		reports    []report // The first is the deciding member's.
		fenceTerm  uint64
		isVouched  bool
		newestSeen report
		// isAlone makes the initial cluster c0 instead of c0 to c2.
		isAlone  bool
		expected string
	}{
		{name: "barrier beats a longer own log", reports: []report{ofThree(0, 2, 90), ofThree(1, 3, 50).withRunning(true, true)}, expected: "log of c1, term 3"},
		{name: "leader without a barrier", reports: []report{ofThree(0, 2, 9), ofThree(1, 2, 9).withRunning(true, false), ofThree(2, 2, 9)}, expected: "has not committed a barrier"},
		{name: "vouching does not override a leader", reports: []report{ofThree(0, 2, 9), ofThree(1, 2, 9).withRunning(true, false)}, isVouched: true, expected: "has not committed a barrier"},
		{name: "newest own log", reports: []report{ofThree(0, 3, 5), ofThree(1, 2, 9), ofThree(2, 2, 9)}, expected: "own log, term 4294967300"},
		{name: "a member that runs has not been rolled back", reports: []report{ofThree(0, 3, 5), ofThree(1, 2, 9).withRunning(false, false), ofThree(2, 2, 9)}, expected: "own log, term 4"},
		{name: "term outranks length", reports: []report{ofThree(0, 2, 9), ofThree(1, 3, 5), ofThree(2, 2, 90)}, expected: "log of c1, term 4294967300"},
		{name: "forgotten vote for a candidate", reports: []report{ofThree(0, 2, 9), ofThree(1, 2, 9).withTerm(8), ofThree(2, 2, 9)}, expected: "own log, term 4294967305"},
		{name: "one other of three", reports: []report{ofThree(0, 2, 9), ofThree(1, 2, 5)}, expected: "1 of the required 2"},
		{name: "an empty disk is no witness", reports: []report{ofThree(0, 2, 9), ofThree(1, 2, 9), empty(2)}, expected: "missing: [c2]"},
		{name: "old disk from a smaller cluster", reports: []report{ofThree(0, 2, 9), ofFive(1, 3, 20), ofFive(2, 3, 20)}, expected: "2 of the required 3"},
		{name: "three stopped others of five", reports: []report{empty(0), ofFive(1, 2, 9), ofFive(2, 2, 8), ofFive(3, 2, 8)}, expected: "[c4] may have the only copy"},
		{name: "three stopped others of five, vouched", reports: []report{empty(0), ofFive(1, 2, 9), ofFive(2, 2, 8), ofFive(3, 2, 8)}, isVouched: true, expected: "log of c1, term 281474977710659"},
		{name: "all others of five, one of them empty", reports: []report{empty(0), ofFive(1, 2, 9), ofFive(2, 2, 8), ofFive(3, 2, 8), empty(4)}, expected: "log of c1, term 4295967299"},
		{name: "running witness of an absent leader", reports: append([]report{ofFive(0, 2, 9)}, newRunningWitnesses(2)...), expected: "must enter term 1000003"},
		{name: "fenced witness", reports: append([]report{ofFive(0, 2, 9)}, newRunningWitnesses(1000003)...), fenceTerm: 1000003, expected: "own log, term 2000004"},
		{name: "all empty, no request", reports: []report{empty(0), empty(1), empty(2)}, expected: "run `hoptrace cluster init`"},
		{name: "all empty, vouched", reports: []report{empty(0), empty(1), empty(2)}, isVouched: true, expected: "run `hoptrace cluster init`"},
		{name: "all empty, first name", reports: []report{requested(0), empty(1), empty(2)}, expected: "form the cluster"},
		{name: "all empty, request at a peer", reports: []report{empty(0), empty(1), requested(2)}, expected: "form the cluster"},
		{name: "all empty, request outside the initial cluster", reports: []report{empty(0), empty(1), empty(2), requested(3)}, expected: "run `hoptrace cluster init`"},
		{name: "request while a member is absent", reports: []report{requested(0), empty(1)}, expected: "missing: [c2]"},
		{name: "request beside data", reports: []report{requested(0), empty(1), ofThree(2, 2, 9)}, expected: "1 of the required 2"},
		{name: "alone and empty", reports: []report{empty(0)}, isAlone: true, expected: "form the cluster"},
		{name: "alone in the configuration, but not on the disk", reports: []report{ofThree(0, 2, 9), ofThree(1, 2, 9), ofThree(2, 2, 9)}, isAlone: true, expected: "--initial-cluster c0=c0:1,c1=c1:1,c2=c2:1"},
		{name: "alone on the disk, but not in the configuration", reports: []report{sole, empty(1)}, expected: "names [c2], which do not answer"},
		{name: "alone on the disk, and the others are empty", reports: []report{sole, empty(1), empty(2)}, expected: "own log, term 4294967299"},
		{name: "all empty, later name", reports: []report{requested(1), empty(0), empty(2)}, expected: "waiting for c0"},
		{name: "vouching does not form a cluster", reports: []report{empty(0), empty(1)}, isVouched: true, expected: "missing: [c2]"},
		{name: "founding process", reports: []report{empty(1), ofThree(0, 1, 3).withFounders("process1"), empty(2)}, expected: "form the cluster"},
		{name: "erased after the founding", reports: []report{empty(1), ofThree(0, 2, 4).withFounders("earlier process"), empty(2)}, expected: "1 of the required 2"},
		{name: "erased before the first election", reports: []report{empty(1), ofThree(0, 1, 3).withFounders("earlier process"), empty(2)}, expected: "log of c0, term 2"},
		{name: "restarted before the first election", reports: []report{empty(1), ofThree(0, 1, 3), empty(2)}, expected: "log of c0, term 2"},
		{name: "no election yet, and a member is absent", reports: []report{empty(1), ofThree(0, 1, 3)}, expected: "1 of the required 2"},
		{name: "an absent member has called another", reports: []report{requested(0), empty(1).withCaller("c3"), empty(2)}, expected: "[c3] contacted"},
		{name: "a caller's disk has been emptied since", reports: []report{requested(0).withCaller("c1"), empty(1), empty(2)}, expected: "form the cluster"},
		{name: "sole disk", reports: []report{sole}, isAlone: true, expected: "own log, term 4294967299"},
		{name: "sole disk with an absent caller", reports: []report{sole.withCaller("c1")}, isAlone: true, expected: "[c1] contacted"},
		{name: "sole disk with an absent caller, vouched", reports: []report{sole.withCaller("c1")}, isAlone: true, isVouched: true, expected: "own log, term 281474976710659"},
		{name: "sole disk with an absent, removed caller", reports: []report{sole.withRemovedCaller("c1")}, isAlone: true, expected: "own log, term 4294967299"},
		{name: "sole disk, and a newer one has been emptied", reports: []report{sole, empty(1)}, isAlone: true, newestSeen: ofThree(1, 3, 20), expected: "older than the log that c1 had"},
		{name: "sole disk, and a removed controller has a newer one", reports: []report{sole, newReport(3, 4, 3, 20).withRemoval()}, expected: "1 of the required 2"},
		{name: "all empty beside a removed controller", reports: []report{requested(0).withRemovedCaller("c3"), empty(1), empty(2), ofFour.withRemoval()}, expected: "form the cluster"},
		{name: "all empty beside a controller that may be a member", reports: []report{empty(0), empty(1), empty(2), ofFour}, expected: "if c3 was removed"},
		{name: "a removed controller is not adopted", reports: []report{requested(1), empty(0), empty(2), ofFour.withRemoval()}, isVouched: true, expected: "waiting for c0"},
		{name: "a removed controller names an absent member", reports: []report{empty(0), empty(1), empty(2), ofFive(3, 2, 9).withRemoval()}, expected: "c3 names c4"},
		{name: "a removed controller is an initial member", reports: []report{empty(0), empty(1), ofThree(2, 2, 9).withRemoval()}, expected: "drop it from --initial-cluster"},
		{name: "own removal", reports: []report{ofThree(0, 2, 9).withRemoval(), empty(1), empty(2)}, isVouched: true, expected: "because it was removed"},
	} {
		initialCluster := map[string]string{"c0": "c0:1", "c1": "c1:1", "c2": "c2:1"}
		if test.isAlone {
			initialCluster = map[string]string{"c0": "c0:1"}
		}
		actual := describeDecision(decideAdmission(observation{
			self: test.reports[0], peers: test.reports[1:], fenceTerm: test.fenceTerm, isVouched: test.isVouched, newestSeen: test.newestSeen,
			initialCluster: initialCluster,
		}))
		if !strings.Contains(actual, test.expected) || strings.Contains(test.expected, ", term ") && actual != test.expected {
			t.Errorf("%s: decision is %q, expected %q", test.name, actual, test.expected)
		}
	}
}

func TestOnlyTheRequestedInitialClusterForms(t *testing.T) {
	original := map[string]string{"c1": "c1:1", "c2": "c2:1", "c3": "c3:1"}
	grown := map[string]string{"c0": "c0:1", "c1": "c1:1", "c2": "c2:1", "c3": "c3:1"}
	for expected, requestedIndexes := range map[string][]int{"c0 forms 4;": {0}, "c1 forms 3;": {2}, "": {0, 1}} {
		var reports []report
		for index, initialCluster := range []map[string]string{grown, original, original, original} {
			member := newReport(index, 0, 0, 0)
			member.InitialCluster, member.IsBootstrapRequested = initialCluster, slices.Contains(requestedIndexes, index)
			reports = append(reports, member)
		}
		var actual string
		for index, self := range reports {
			peers := slices.Delete(slices.Clone(reports), index, index+1)
			if decision, err := decideAdmission(observation{self: self, peers: peers, initialCluster: self.InitialCluster}); err == nil {
				actual += fmt.Sprintf("%s forms %d;", self.Name, len(decision.founding.InitialCluster))
			}
		}
		if actual != expected {
			t.Errorf("with requests at %v: %q, expected %q", requestedIndexes, actual, expected)
		}
	}
}
