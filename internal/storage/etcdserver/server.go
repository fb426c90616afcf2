package etcdserver

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"go.etcd.io/etcd/client/pkg/v3/transport"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/etcdhttp"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3client"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3compactor"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3rpc"
	"go.etcd.io/etcd/server/v3/proxy/grpcproxy/adapter"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/keepalive"

	"github.com/curiocloud/hoptrace/internal/security/pki"
	"github.com/curiocloud/hoptrace/internal/util/contexttime"
)

// ErrRemoved is returned by Run when the member has been removed from the cluster.
var ErrRemoved = errors.New("this controller was removed from the cluster")

// runningMember exists from the time etcd starts.
type runningMember struct {
	etcd        *etcdserver.EtcdServer
	peerHandler http.Handler
	founding    *founding
	// ctx ends before etcd stops, which then waits for the holders of readMutex.
	ctx       context.Context
	readMutex sync.RWMutex
}

// Server is one member of the embedded cluster.
type Server struct {
	config Config
	// processID changes when the member starts again within Run.
	processID atomic.Pointer[string]
	peers     peerClient
	ready     chan struct{}
	// listenTime is when the peer listener opened.
	listenTime    time.Time
	callers       callerSet
	clients       clientSet
	diskProbe     *diskProbe
	health        peerHealth
	leaderHandler atomic.Pointer[leaderHandler]
	// isolatedID is the member whose Raft messages are being discarded, or 0.
	isolatedID atomic.Uint64
	// comparisonRequests has room for one.
	comparisonRequests chan struct{}

	// bootstrapRequestCount is the number of open requests of InitializeCluster.
	bootstrapRequestCount atomic.Int64

	waitReason      atomic.Pointer[string]
	isVouched       atomic.Bool
	isDefragmenting atomic.Bool
	// defragmentedRevision is the compacted revision at the last defragmentation.
	defragmentedRevision atomic.Int64

	diskMutex sync.RWMutex         // Held to read, and exclusively to change, the files of a stopped etcd.
	disk      atomic.Pointer[disk] // Obsolete once running is set.

	runningMutex sync.RWMutex // Guards running; held while etcd starts, so that no report misses the start.
	running      *runningMember
}

// New validates config. It opens no file for writing and no socket.
func New(config Config) (*Server, error) {
	if err := config.validate(); err != nil {
		return nil, err
	}
	peers, err := newPeerClient(config.Credentials, config.SourceAddress)
	if err != nil {
		return nil, err
	}
	server := &Server{config: config, peers: peers, diskProbe: newDiskProbe(), ready: make(chan struct{}), comparisonRequests: make(chan struct{}, 1)}
	server.processID.Store(new(rand.Text()))
	server.waitReason.Store(new("reading the disk"))
	return server, nil
}

// Ready is closed when the member votes and has applied everything committed before its start.
func (s *Server) Ready() <-chan struct{} { return s.ready }

// WaitReason says why Ready is not closed yet.
func (s *Server) WaitReason() string { return *s.waitReason.Load() }

// GetAdvertisedClientAddress returns the host:port at which collectors reach this member.
func (s *Server) GetAdvertisedClientAddress() string { return s.config.getAdvertisedClientAddress() }

// NewClient returns a client that calls this member without a socket. Ready must be closed.
func (s *Server) NewClient() *clientv3.Client {
	running := s.getRunning()
	client := v3client.New(running.etcd)
	client.Maintenance = guardedMaintenance{client.Maintenance, running}
	return client
}

// NewWatchClient is NewClient for the streams of watches.
func (s *Server) NewWatchClient() etcdserverpb.WatchClient {
	return adapter.WatchServerToWatchClient(v3rpc.NewWatchServer(s.getRunning().etcd))
}

// Run serves until ctx ends, when it returns nil, or until the member fails. A leader first hands
// its leadership to another member.
func (s *Server) Run(ctx context.Context) error {
	if err := os.MkdirAll(s.config.DataDirectory, 0o700); err != nil {
		return fmt.Errorf("create the data directory: %w", err)
	}
	lock, err := fileutil.TryLockFile(filepath.Join(s.config.DataDirectory, "lock"), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return fmt.Errorf("lock data directory %s: %w", s.config.DataDirectory, err)
	}
	defer lock.Close()
	s.loadDisk()
	s.countEarlierCorruption()
	stopPeerServer, err := s.startPeerServer()
	if err != nil {
		return err
	}
	defer stopPeerServer()
	defer s.peers.frequentClient.CloseIdleConnections()

	founding, err := s.runGuard(ctx)
	if err == nil {
		err = s.runEtcd(ctx, founding)
	}
	for errors.Is(err, ErrCorrupt) {
		if setAsideErr := s.setDatabaseAside(); setAsideErr != nil || s.hasBeenReady() {
			return errors.Join(err, setAsideErr)
		}
		// Nothing uses the member yet, so it is repaired without an exit.
		s.resetMember()
		if founding, err = s.runGuard(ctx); err == nil {
			err = s.runEtcd(ctx, founding)
		}
	}
	if ctx.Err() != nil && errors.Is(err, ctx.Err()) {
		return nil
	}
	return err
}

func (s *Server) hasBeenReady() bool {
	select {
	case <-s.ready:
		return true
	default:
		return false
	}
}

// resetMember gives s, whose etcd has stopped, the state of a new process.
func (s *Server) resetMember() {
	s.processID.Store(new(rand.Text()))
	s.isVouched.Store(false)
	s.loadDisk()
	s.runningMutex.Lock()
	defer s.runningMutex.Unlock()
	s.running = nil
}

// loadDisk treats unusable files as an empty disk.
func (s *Server) loadDisk() {
	current, err := readDisk(s.config.DataDirectory)
	if err != nil {
		s.config.Logger.Error("the disk is damaged, and is treated as empty", "error", err)
		current.state.IsDamaged = true
	}
	s.disk.Store(&current)
}

func (s *Server) startPeerServer() (stop func(), err error) {
	// Without a write timeout, a Raft stream to a lost peer blocks the stream that replaces it.
	listener, err := transport.NewTimeoutListener(s.config.PeerListenAddress, "http", nil, 0, peerIdleTimeout/2)
	if err != nil {
		return nil, fmt.Errorf("listen on the peer address: %w", err)
	}
	s.listenTime = time.Now()
	server := &http.Server{
		Handler:           s.newPeerHandler(),
		ReadHeaderTimeout: peerIdleTimeout,
		ReadTimeout:       5 * time.Minute,
		ErrorLog:          slog.NewLogLogger(s.config.Logger.Handler(), slog.LevelDebug),
	}
	var group errgroup.Group
	group.Go(func() error {
		return server.Serve(s.config.Credentials.NewListener(listener, s.config.Credentials.ServerConfig(pki.RoleController)))
	})
	return func() { _, _ = server.Close(), group.Wait() }, nil
}

func (s *Server) getRunning() *runningMember {
	s.runningMutex.RLock()
	defer s.runningMutex.RUnlock()
	return s.running
}

func (s *Server) setWaitReason(reason error) {
	if previous := s.waitReason.Swap(new(reason.Error())); *previous != reason.Error() {
		s.config.Logger.Info("the store member is waiting", "reason", reason)
	}
}

func (s *Server) startEtcd(ctx context.Context, founding *founding) (*etcdserver.EtcdServer, error) {
	s.diskMutex.Lock()
	defer s.diskMutex.Unlock()
	var clusterToken string
	if founding != nil {
		clusterToken = founding.ClusterToken
	}
	if err := s.correctDatabase(); err != nil {
		return nil, fmt.Errorf("check the database: %w", err)
	}
	etcd, err := etcdserver.NewServer(s.config.buildServerConfig(clusterToken))
	if err == nil {
		err = buildPeerTLSInfo(s.config.Credentials, s.config.SourceAddress).secureEtcd(etcd)
	}
	if err != nil {
		return nil, fmt.Errorf("start etcd: %w", err)
	}
	s.runningMutex.Lock()
	defer s.runningMutex.Unlock()
	etcd.Start()
	s.running = &runningMember{etcd: etcd, peerHandler: etcdhttp.NewPeerHandler(etcd.Logger(), etcd), founding: founding, ctx: ctx}
	return etcd, nil
}

func (s *Server) runEtcd(ctx context.Context, founding *founding) error {
	group, ctx := errgroup.WithContext(ctx)
	etcd, err := s.startEtcd(ctx, founding)
	if err != nil {
		return err
	}
	defer func(running *runningMember) {
		running.readMutex.Lock()
		defer running.readMutex.Unlock()
		stopEtcd(etcd)
	}(s.getRunning())
	// etcd would start its own compactor before the server can take a request.
	compactor, err := v3compactor.New(etcd.Logger(), v3compactor.ModePeriodic, s.config.HistoryRetention, etcd.KV(), leaderCompactor{etcd})
	if err != nil {
		return fmt.Errorf("start the compactor: %w", err)
	}
	compactor.Run()
	defer compactor.Stop()
	group.Go(func() error {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-etcd.StoppingNotify(): // etcd stops by itself only when it learns of its removal.
			return ErrRemoved
		}
	})
	group.Go(func() error { return s.runMaintenance(ctx, etcd) })
	group.Go(func() error {
		if err := s.waitUntilCurrent(ctx, etcd); err != nil {
			return err
		}
		if err := endFounding(s.config.DataDirectory); err != nil {
			return err
		}
		s.waitReason.Store(new("comparing the database with those of the other members"))
		if err := s.noteComparison(ctx, s.compareDatabase(ctx, etcd)); err != nil {
			return err
		}
		group.Go(func() error { return s.runComparisons(ctx, etcd) })
		group.Go(func() error { return s.watchAlarms(ctx, etcd) })
		group.Go(func() error { return s.diskProbe.run(ctx, s.config.DataDirectory) })
		group.Go(func() error { return s.runPeerProbes(ctx, etcd) })
		group.Go(func() error { return s.runLeaderChecks(ctx, etcd) })
		go runHashChecks(ctx, etcd) // A check can wait seconds for a peer, which must not delay the exit.
		return s.serveClients(ctx, etcd)
	})
	err = group.Wait()
	if errors.Is(context.Cause(ctx), ErrRemoved) {
		s.recordRemoval()
	}
	return err
}

// leaderCompactor leaves the periodic compactions to the leader.
type leaderCompactor struct{ etcd *etcdserver.EtcdServer }

func (c leaderCompactor) Compact(ctx context.Context, request *etcdserverpb.CompactionRequest) (*etcdserverpb.CompactionResponse, error) {
	if c.etcd.Leader() != c.etcd.MemberID() {
		return &etcdserverpb.CompactionResponse{}, nil
	}
	return c.etcd.Compact(ctx, request)
}

// stopEtcd bounds the transfer of leadership, for which EtcdServer.Stop allows 6 s.
func stopEtcd(etcd *etcdserver.EtcdServer) {
	timer := time.AfterFunc(2*electionTimeout, etcd.HardStop)
	defer timer.Stop()
	etcd.Stop()
}

// waitUntilCurrent returns when the member is a voter and has applied everything committed.
func (s *Server) waitUntilCurrent(ctx context.Context, etcd *etcdserver.EtcdServer) error {
	for {
		reason := errors.New("the disk is verified; waiting for a leader and for committed entries to be applied")
		if etcd.Leader() != 0 && etcd.LinearizableReadNotify(ctx) == nil {
			if self := etcd.Cluster().Member(etcd.MemberID()); self != nil && !self.IsLearner {
				return nil
			}
			reason = errors.New("waiting for the leader to promote this learner")
		}
		s.setWaitReason(reason)
		if !contexttime.Sleep(ctx, heartbeatInterval) {
			return ctx.Err()
		}
	}
}

// serveClients listens only now, so that until now a client is refused and tries another member.
func (s *Server) serveClients(ctx context.Context, etcd *etcdserver.EtcdServer) error {
	listener, err := net.Listen("tcp", s.config.ClientAddress)
	if err != nil {
		return fmt.Errorf("listen on the store address: %w", err)
	}
	server := v3rpc.Server(etcd, nil, nil,
		grpc.Creds(clientDispatcher{credentials.NewTLS(nil), s.config, ctx, s.admitClient}),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: time.Second, PermitWithoutStream: true}),
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: time.Minute, Timeout: 20 * time.Second}),
		grpc.WaitForHandlers(true),
	)
	defer server.Stop()
	defer context.AfterFunc(ctx, server.Stop)()
	s.config.Logger.Info("the store member is ready", "applied_index", etcd.AppliedIndex())
	close(s.ready)
	if err := server.Serve(listener); ctx.Err() == nil {
		return fmt.Errorf("serve the store address: %w", err)
	}
	return ctx.Err()
}
