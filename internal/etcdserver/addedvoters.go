package etcdserver

import (
	"bufio"
	"context"
	"fmt"
	"maps"
	"net"
	"slices"
	"sync"

	"google.golang.org/protobuf/encoding/protodelim"

	"github.com/curiocloud/hoptrace/internal/commit"
	"github.com/curiocloud/hoptrace/internal/contexttime"
	"github.com/curiocloud/hoptrace/internal/pki"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const (
	// maxReportedVoterCount bounds the addresses that collectors can make the disk guard dial.
	maxReportedVoterCount = 16
	maxFirstReportBytes   = 16 << 10
)

// ListAddedVoters returns the peer addresses, by name, of the voters that Config.InitialCluster omits. This member forgets
// them with its disk, so each collector keeps a copy for it. The second result has all voters. Ready must be closed.
func (s *Server) ListAddedVoters() (added, all map[string]string) {
	added, all = map[string]string{}, map[string]string{}
	for _, member := range listConfiguredMembers(s.getRunning().etcd) {
		if member.IsLearner {
			continue
		}
		all[member.Name] = member.PeerAddress
		if _, isInitial := s.config.InitialCluster[member.Name]; !isInitial {
			added[member.Name] = member.PeerAddress
		}
	}
	return added, all
}

// voterSet has the results of ListAddedVoters that collectors have returned. It is safe for concurrent use.
type voterSet struct {
	mutex     sync.Mutex // Guards addresses.
	addresses map[string]string
}

func (v *voterSet) add(addresses map[string]string) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.addresses == nil {
		v.addresses = map[string]string{}
	}
	for name, address := range addresses {
		if len(v.addresses) < maxReportedVoterCount {
			v.addresses[name] = address
		}
	}
}

func (v *voterSet) list() map[string]string {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return maps.Clone(v.addresses)
}

// listenForCollectors reads the first report of each collector that connects to the store address, until stop is called.
func (s *Server) listenForCollectors(ctx context.Context) (stop func(), err error) {
	listener, err := net.Listen("tcp", s.config.ClientAddress)
	if err != nil {
		return nil, fmt.Errorf("listen on the store address: %w", err)
	}
	ctx, cancel := context.WithCancel(ctx)
	var goroutines sync.WaitGroup
	goroutines.Go(func() {
		for {
			if connection, err := listener.Accept(); err == nil {
				goroutines.Go(func() { s.readFirstReport(ctx, connection) })
			} else if !contexttime.Sleep(ctx, guardRetryInterval) {
				return
			}
		}
	})
	return func() {
		cancel()
		_ = listener.Close() // It interrupts Accept.
		goroutines.Wait()
	}, nil
}

// readFirstReport closes rawConnection. It ignores an error, because the collector connects again.
func (s *Server) readFirstReport(ctx context.Context, rawConnection net.Conn) {
	config := s.config.Credentials.ServerConfig(pki.RoleCollector)
	config.NextProtos = commit.ListAcceptedProtocols()
	connection := s.config.Credentials.NewServerConnection(rawConnection, config)
	defer connection.Close()
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = rawConnection.Close() }) // It interrupts the read.
	var first pb.CollectorReport
	if (protodelim.UnmarshalOptions{MaxSize: maxFirstReportBytes}).UnmarshalFrom(bufio.NewReader(connection), &first) != nil {
		return
	}
	s.reportedVoters.add(first.GetAddedVoters())
	if position := first.GetStorePosition(); position.GetClusterId() == s.disk.Load().state.ClusterID {
		s.reportedPosition.recordPosition(logPosition{Term: position.GetTerm(), Index: position.GetIndex()})
	}
}

// checkAddedVoters returns an error if a voter that a collector has reported to an answering controller does not answer.
func checkAddedVoters(seen observation) error {
	var names []string
	for _, member := range append([]report{seen.self}, seen.peers...) {
		names = slices.AppendSeq(names, maps.Keys(member.AddedVoters))
	}
	if names = seen.listUnanswered(names); len(names) > 0 {
		return fmt.Errorf("collectors know %v as members of this controller's cluster, and they do not answer but may have the data; "+
			"start them, or if they are gone, restart the collectors and then the waiting controllers", names)
	}
	return nil
}
