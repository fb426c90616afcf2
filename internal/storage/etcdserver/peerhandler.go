package etcdserver

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"os"
	"strconv"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver"
	etcderrors "go.etcd.io/etcd/server/v3/etcdserver/errors"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protodelim"

	"github.com/curiocloud/hoptrace/internal/util/contexttime"
)

// barrierKey is never written. Deleting it commits a log entry, even when the quota is exhausted.
const barrierKey = "\x00barrier"

var errNotRunning = errors.New("etcd has not started on this member")

func (s *Server) newPeerHandler() http.Handler {
	mux := http.NewServeMux()
	handle := func(path string, serve func(http.ResponseWriter, *http.Request) error) {
		mux.HandleFunc("POST "+path, func(writer http.ResponseWriter, request *http.Request) {
			if err := serve(writer, request); errors.Is(err, errLogCompacted) {
				http.Error(writer, err.Error(), http.StatusGone)
			} else if err != nil {
				http.Error(writer, err.Error(), http.StatusServiceUnavailable)
			}
		})
	}
	handle(reportPath, s.serveReport)
	handle(logPath+"{afterIndex}", s.serveLog)
	handle(databasePath, s.serveDatabase)
	handle(vouchPath, s.serveVouch)
	handle(statusPath, s.serveStatus)
	handle(defragmentPath, s.serveDefragment)
	handle(digestPath, s.serveDigest)
	handle(valuePath, s.serveValue)
	handle(probePath, s.serveProbe)
	handle(relayPath, s.serveRelay)
	handle(bootstrapPath, s.serveBootstrap)
	if s.config.ArchiveHandler != nil {
		mux.Handle("/hoptrace/archive/", s.config.ArchiveHandler)
	}
	mux.HandleFunc("/", func(writer http.ResponseWriter, request *http.Request) {
		running, sender := s.getRunning(), parseRaftCaller(request)
		s.recordCaller(sender, running)
		switch {
		case running == nil:
			http.Error(writer, errNotRunning.Error(), http.StatusServiceUnavailable)
		case s.isFromIsolatedLeader(request, sender):
			http.Error(writer, "this member is electing another leader", http.StatusServiceUnavailable)
		default:
			running.peerHandler.ServeHTTP(writer, request)
		}
	})
	return mux
}

func (s *Server) getOfflineReport() report {
	// The callers are listed afterwards, so that they include those of the whole period.
	isDiscovering := time.Since(s.listenTime) < discoveryPeriod
	return report{
		Name: s.config.getName(), ProcessID: *s.processID.Load(), Disk: s.disk.Load().state,
		InitialCluster: s.config.InitialCluster, Callers: s.callers.list(), IsDiscovering: isDiscovering,
		IsBootstrapRequested: s.bootstrapRequestCount.Load() > 0,
	}
}

func (s *Server) serveReport(writer http.ResponseWriter, httpRequest *http.Request) error {
	var request reportRequest
	if err := decodeInto(&request)(httpRequest.Body); err != nil {
		return err
	}
	answer, running := s.getOfflineReport(), s.getRunning()
	s.recordCaller(request.caller, running)
	if running != nil {
		answer = report{Name: answer.Name, ProcessID: answer.ProcessID, IsRunning: true, Founding: running.founding}
		if err := s.completeReport(httpRequest.Context(), running.etcd, request, &answer); err != nil {
			return err
		}
	}
	return json.NewEncoder(writer).Encode(answer)
}

func (s *Server) completeReport(ctx context.Context, etcd *etcdserver.EtcdServer, request reportRequest, answer *report) error {
	leaderID := etcd.Leader()
	answer.HasLeader = leaderID != 0
	answer.IsCallerRemoved = request.ClusterID == uint64(etcd.Cluster().ID()) && etcd.IsIDRemoved(request.MemberID)
	// A proposal to a leader that is the restarting member itself would only time out.
	if leader := etcd.Cluster().Member(leaderID); leader != nil && leader.Name != request.Name {
		answer.HasBarrier = commitBarrier(ctx, etcd) == nil
	}
	appliedIndex := etcd.AppliedIndex()
	members := listConfiguredMembers(etcd)
	tail, err := s.readRunningLog(ctx, appliedIndex)
	if err != nil {
		return err
	}
	if tail.isTorn && !answer.HasLeader {
		return errors.New("the write-ahead log is being written")
	}
	if answer.Disk, err = buildDiskState(members, tail); err != nil {
		return err
	}
	if answer.HasLeader || answer.Disk.Term >= request.FenceTerm {
		return nil
	}
	// Any message with a higher term makes Raft enter that term. A later report shows it as durable.
	ownID := uint64(etcd.MemberID())
	return etcd.Process(ctx, &raftpb.Message{Type: raftpb.MsgHeartbeatResp.Enum(), From: &ownID, To: &ownID, Term: &request.FenceTerm})
}

// readRunningLog waits until the log reaches appliedIndex: etcd applies and saves concurrently.
func (s *Server) readRunningLog(ctx context.Context, appliedIndex uint64) (*logTail, error) {
	for {
		tail, err := readLogTail(datadir.ToWALDir(s.config.DataDirectory), appliedIndex)
		if err == nil && tail.last.Index >= appliedIndex {
			return tail, nil
		}
		if !contexttime.Sleep(ctx, guardRetryInterval) {
			return nil, errors.Join(ctx.Err(), err)
		}
	}
}

func commitBarrier(ctx context.Context, etcd *etcdserver.EtcdServer) error {
	ctx, cancel := context.WithTimeout(ctx, barrierTimeout)
	defer cancel()
	leaderID := etcd.Leader()
	result := make(chan error, 1)
	go func() {
		_, err := etcd.DeleteRange(ctx, &etcdserverpb.DeleteRangeRequest{Key: []byte(barrierKey)})
		if errors.Is(err, etcderrors.ErrCorrupt) { // The entry was committed, and then refused under the alarm.
			err = nil
		}
		result <- err
	}()
	// etcd announces a new leader but not the loss of one, after which the proposal only times out.
	for etcd.Leader() == leaderID {
		select {
		case err := <-result:
			return err
		case <-time.After(heartbeatInterval):
		}
	}
	return errors.New("the leader changed")
}

func (s *Server) serveLog(writer http.ResponseWriter, request *http.Request) error {
	afterIndex, err := strconv.ParseUint(request.PathValue("afterIndex"), 10, 64)
	if err != nil {
		return err
	}
	s.diskMutex.RLock()
	tail, err := readLogTail(datadir.ToWALDir(s.config.DataDirectory), afterIndex)
	s.diskMutex.RUnlock()
	if err != nil {
		return err
	}
	if !tail.isComplete() {
		return errLogCompacted
	}
	buffer := bufio.NewWriter(writer)
	_, err = protodelim.MarshalTo(buffer, tail.hardState)
	for index := 0; err == nil && index < len(tail.entries); index++ {
		_, err = protodelim.MarshalTo(buffer, tail.entries[index])
	}
	abortOnError(errors.Join(err, buffer.Flush()))
	return nil
}

func (s *Server) serveDatabase(writer http.ResponseWriter, _ *http.Request) error {
	s.diskMutex.RLock()
	defer s.diskMutex.RUnlock()
	if running := s.getRunning(); running != nil {
		snapshot := running.etcd.Backend().Snapshot()
		defer snapshot.Close()
		_, err := snapshot.WriteTo(writer)
		abortOnError(err)
		return nil
	}
	file, err := os.Open(s.disk.Load().database.path)
	if err != nil {
		return err
	}
	defer file.Close()
	_, err = io.Copy(writer, file)
	abortOnError(err)
	return nil
}

// abortOnError breaks the connection, so that the caller cannot take a partial body as complete.
func abortOnError(err error) {
	if err != nil {
		panic(http.ErrAbortHandler)
	}
}

func (s *Server) serveVouch(writer http.ResponseWriter, _ *http.Request) error {
	if s.getRunning() != nil {
		writer.WriteHeader(http.StatusConflict)
		return nil
	}
	s.config.Logger.Warn("an operator vouched that the answering members hold everything committed")
	s.isVouched.Store(true)
	return nil
}
