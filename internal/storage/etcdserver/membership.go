package etcdserver

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	etcderrors "go.etcd.io/etcd/server/v3/etcdserver/errors"
)

const (
	statusTimeout     = 500 * time.Millisecond
	acceptanceTimeout = 2 * time.Second
)

// ErrInvalidChange is wrapped by the errors of membership changes that a retry cannot fix.
var ErrInvalidChange = errors.New("invalid membership change")

// MemberStatus is a member as this member sees it.
type MemberStatus struct {
	Member
	IsLeader bool
	// IsReachable is set if the member's etcd is running and answered within 500 ms.
	IsReachable bool
	storage     storageStatus
}

func listConfiguredMembers(etcd *etcdserver.EtcdServer) []Member {
	var members []Member
	for _, member := range etcd.Cluster().Members() {
		members = append(members, convertMember(member))
	}
	slices.SortFunc(members, func(a, b Member) int { return strings.Compare(a.Name, b.Name) })
	return members
}

// ListMemberNames returns the names of all members, from memory. Ready must be closed.
func (s *Server) ListMemberNames() (names []string) {
	for _, member := range listConfiguredMembers(s.getRunning().etcd) {
		names = append(names, member.Name)
	}
	return names
}

// ListOtherVoters returns the peer addresses of the other members that vote. Ready must be closed.
func (s *Server) ListOtherVoters() (addresses []string) {
	for _, member := range listConfiguredMembers(s.getRunning().etcd) {
		if !member.IsLearner && member.Name != s.config.getName() {
			addresses = append(addresses, member.PeerAddress)
		}
	}
	return addresses
}

// ListMembers returns the members, sorted by name. Ready must be closed.
func (s *Server) ListMembers(ctx context.Context) []MemberStatus {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	etcd := s.getRunning().etcd
	members := listConfiguredMembers(etcd)
	statuses := make([]MemberStatus, len(members))
	var group sync.WaitGroup
	for index, member := range members {
		status := &statuses[index]
		*status = MemberStatus{Member: member, IsLeader: member.ID == etcd.Lead()}
		if member.ID == uint64(etcd.MemberID()) {
			status.IsReachable, status.storage = true, s.getStorageStatus(etcd)
			continue
		}
		group.Go(func() {
			status.IsReachable = s.peers.call(ctx, member.PeerAddress, statusPath, nil, decodeInto(&status.storage)) == nil
		})
	}
	group.Wait()
	return statuses
}

// CheckAccepted returns an error if there are other voters and none accepts a connection from this member. The store can
// still work through the connections that the others open, but etcd takes them all as unhealthy. Ready must be closed.
func (s *Server) CheckAccepted(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, acceptanceTimeout)
	defer cancel()
	addresses := s.ListOtherVoters()
	results := make(chan error, len(addresses))
	for _, address := range addresses {
		go func() { results <- s.peers.call(ctx, address, statusPath, nil, ignoreBody) }()
	}
	var err error
	for range addresses {
		callError := <-results
		if callError == nil {
			return nil
		}
		err = fmt.Errorf("no other controller accepts a connection from %s, whose certificate may be revoked or expired; use another controller: %w", s.config.getName(), callError)
	}
	return err
}

// AddMember adds a learner, which the leader promotes once it has started and caught up. Repeating
// a call that succeeded does nothing. Ready must be closed.
func (s *Server) AddMember(ctx context.Context, name, peerAddress string) error {
	if err := validateMember(name, peerAddress); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidChange, err)
	}
	return s.changeMembership(ctx, func(etcd *etcdserver.EtcdServer, members []Member) error {
		for _, member := range members {
			if member.Name == name && member.PeerAddress == peerAddress {
				return nil
			}
			if member.Name == name || member.PeerAddress == peerAddress {
				return fmt.Errorf("%w: member %s already exists with peer address %s; remove it first", ErrInvalidChange, member.Name, member.PeerAddress)
			}
		}
		if err := checkInitialCluster(s.config.InitialCluster, append(members, Member{Name: name, PeerAddress: peerAddress})); err != nil {
			return fmt.Errorf("%w: %w", ErrInvalidChange, err)
		}
		// The random string gives the member an ID that no removed member has had.
		_, err := etcd.AddMember(ctx, *membership.NewMemberAsLearner(name, buildURLs(peerAddress), rand.Text(), nil))
		return err
	})
}

// RemoveMember removes the member with the given name, unless that would break the quorum, or
// check, which precedes each attempt, returns an error. Ready must be closed.
func (s *Server) RemoveMember(ctx context.Context, name string, check func() error) error {
	return s.changeMembership(ctx, func(etcd *etcdserver.EtcdServer, members []Member) error {
		index := slices.IndexFunc(members, func(member Member) bool { return member.Name == name })
		if index < 0 {
			return fmt.Errorf("%w: no member has name %q", ErrInvalidChange, name)
		}
		if err := check(); err != nil {
			return fmt.Errorf("%w: %w", ErrInvalidChange, err)
		}
		_, err := etcd.RemoveMember(ctx, members[index].ID)
		// A member can learn of its own removal from the others, and stop, before it has applied the change.
		if running := s.getRunning(); errors.Is(err, etcderrors.ErrStopped) && name == s.config.getName() {
			if <-running.ctx.Done(); errors.Is(context.Cause(running.ctx), ErrRemoved) {
				return nil
			}
		}
		return err
	})
}

// changeMembership calls change with the committed members. etcd refuses changes until its peer
// connections are 5 s old, so that refusal is retried for a little longer than 5 s.
func (s *Server) changeMembership(ctx context.Context, change func(*etcdserver.EtcdServer, []Member) error) error {
	etcd := s.getRunning().etcd
	deadline := time.Now().Add(etcdserver.HealthInterval + time.Second)
	for {
		// An election fails the reads that wait for it, as when the member to remove was the leader and has just died.
		err := etcd.LinearizableReadNotify(ctx)
		if errors.Is(err, etcderrors.ErrLeaderChanged) {
			continue
		}
		if err != nil {
			return err
		}
		err = change(etcd, listConfiguredMembers(etcd))
		isUnhealthy := errors.Is(err, etcderrors.ErrUnhealthy)
		if isUnhealthy {
			if err := s.CheckAccepted(ctx); err != nil {
				return err
			}
		}
		if !isUnhealthy || time.Now().After(deadline) {
			if isUnhealthy || errors.Is(err, etcderrors.ErrNotEnoughStartedMembers) || errors.Is(err, membership.ErrTooManyLearners) {
				return fmt.Errorf("%w: it would endanger the quorum; start or remove unreachable members first: %w", ErrInvalidChange, err)
			}
			return err
		}
		time.Sleep(electionTimeout)
	}
}
