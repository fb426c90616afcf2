// Package admin serves AdminService: the set of controllers, backup and restore.
package admin

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/curiocloud/hoptrace/internal/security/auth"
	"github.com/curiocloud/hoptrace/internal/security/rpclimit"
	"github.com/curiocloud/hoptrace/internal/storage/archive"
	"github.com/curiocloud/hoptrace/internal/storage/etcdserver"
	"github.com/curiocloud/hoptrace/internal/storage/store"
	"github.com/curiocloud/hoptrace/internal/storage/store/kv"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
	"github.com/curiocloud/hoptrace/proto/hoptrace/v1/hoptracev1connect"
)

const (
	maxChunkBytes     = 256 << 10
	membershipTimeout = 15 * time.Second
	// restoreTimeout lets a backup of 1 TiB arrive at 6 MiB a second.
	restoreTimeout = 48 * time.Hour
)

// Service implements AdminService.
type Service struct {
	archive *archive.Archive
	member  *etcdserver.Server
	logger  *slog.Logger
}

// NewService returns the service. member is ready, or nil if the store is an external etcd.
func NewService(archive *archive.Archive, member *etcdserver.Server, logger *slog.Logger) *Service {
	return &Service{archive: archive, member: member, logger: logger}
}

// Handler serves callers whose identity, in the request's context, has the admin role.
func (s *Service) Handler(audit *auth.AuditLog) http.Handler {
	_, handler := hoptracev1connect.NewAdminServiceHandler(s, connect.WithInterceptors(auth.StreamInterceptor{}), rpclimit.NewHandlerOptions(4*maxChunkBytes, 8*maxChunkBytes))
	return auth.RequireRole(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path != hoptracev1connect.AdminServiceListMembersProcedure {
			// The entry precedes the request, which may take hours or end with this controller's removal.
			audit.Record(request.Context(), auth.EventAdministered, slog.String("procedure", request.URL.Path))
		}
		if request.URL.Path == hoptracev1connect.AdminServiceRestoreProcedure {
			if err := http.NewResponseController(writer).SetReadDeadline(time.Now().Add(restoreTimeout)); err != nil {
				s.logger.Warn("cannot extend the read deadline of the restore", "error", err)
			}
		}
		handler.ServeHTTP(writer, request)
	}), auth.RoleAdmin, audit)
}

// ListControllers returns the members of the embedded store, or none if the store is external.
func (s *Service) ListControllers(ctx context.Context) []*pb.ControllerStatus {
	if s.member == nil {
		return nil
	}
	var controllers []*pb.ControllerStatus
	for _, member := range s.member.ListMembers(ctx) {
		controllers = append(controllers, &pb.ControllerStatus{
			Name: member.Name, Address: member.PeerAddress, Reachable: member.IsReachable, Leader: member.IsLeader, Learner: member.IsLearner,
		})
	}
	return controllers
}

// callMember converts the result of call, which uses s.member, to a Connect error.
func (s *Service) callMember(ctx context.Context, call func(context.Context) error) error {
	if s.member == nil {
		return connect.NewError(connect.CodeFailedPrecondition, errors.New("the store is an external etcd; manage its members with etcdctl"))
	}
	ctx, cancel := context.WithTimeout(ctx, membershipTimeout)
	defer cancel()
	switch err := call(ctx); {
	case err == nil:
		return nil
	case errors.Is(err, etcdserver.ErrInvalidChange):
		return connect.NewError(connect.CodeFailedPrecondition, err)
	default:
		return connect.NewError(connect.CodeUnavailable, err)
	}
}

// ListMembers implements AdminService.
func (s *Service) ListMembers(ctx context.Context, request *connect.Request[pb.ListMembersRequest]) (*connect.Response[pb.ListMembersResponse], error) {
	if request.Msg.GetRequiresQuorum() {
		if err := s.checkQuorumUnlessRefused(ctx); err != nil {
			return nil, convertStoreError(err)
		}
	}
	response := &pb.ListMembersResponse{}
	return connect.NewResponse(response), s.callMember(ctx, func(ctx context.Context) error {
		if request.Msg.GetRequiresQuorum() {
			if err := s.member.CheckAccepted(ctx); err != nil {
				return err
			}
		}
		response.Members = s.ListControllers(ctx)
		return nil
	})
}

// checkQuorumUnlessRefused is checkQuorum that returns at once, with that cause, if the other members refuse this one's certificate.
func (s *Service) checkQuorumUnlessRefused(ctx context.Context) error {
	ctx, cancel := context.WithCancelCause(ctx)
	var probe sync.WaitGroup
	defer probe.Wait()
	defer cancel(nil)
	if s.member != nil {
		probe.Go(func() {
			err := s.member.CheckAccepted(ctx)
			if alert, isNetworkError := errors.AsType[*net.OpError](err); isNetworkError && alert.Op == "remote error" {
				cancel(fmt.Errorf("%w: %w", store.ErrUnavailable, err))
			}
		})
	}
	err := s.checkQuorum(ctx, kv.OutageTimeout)
	if cause := context.Cause(ctx); errors.Is(cause, store.ErrUnavailable) {
		return cause
	}
	return err
}

// AddMember implements AdminService.
func (s *Service) AddMember(ctx context.Context, request *connect.Request[pb.AddMemberRequest]) (*connect.Response[pb.AddMemberResponse], error) {
	err := s.callMember(ctx, func(ctx context.Context) error {
		return s.member.AddMember(ctx, request.Msg.GetName(), request.Msg.GetPeerAddress())
	})
	if err != nil {
		return nil, err
	}
	return connect.NewResponse(&pb.AddMemberResponse{Members: s.ListControllers(ctx)}), nil
}

// RemoveMember implements AdminService.
func (s *Service) RemoveMember(ctx context.Context, request *connect.Request[pb.RemoveMemberRequest]) (*connect.Response[pb.RemoveMemberResponse], error) {
	return connect.NewResponse(&pb.RemoveMemberResponse{}), s.callMember(ctx, func(ctx context.Context) error {
		return s.member.RemoveMember(ctx, request.Msg.GetName(), func() error { return s.checkRemoval(ctx, request.Msg.GetName()) })
	})
}

func (s *Service) checkRemoval(ctx context.Context, name string) error {
	var reachableNames []string
	for _, member := range s.ListControllers(ctx) {
		if member.GetReachable() {
			reachableNames = append(reachableNames, member.GetName())
		}
	}
	// The reports of a controller that has just failed still count as live, but no one can fetch its segments.
	if !slices.Contains(reachableNames, name) {
		return nil
	}
	return s.archive.CheckRemoval(ctx, name, reachableNames...)
}

// Backup implements AdminService.
func (s *Service) Backup(ctx context.Context, _ *connect.Request[pb.BackupRequest], stream *connect.ServerStream[pb.BackupResponse]) error {
	return s.runTransfer(ctx, func(ctx context.Context, noteProgress func()) error {
		return s.archive.Backup(ctx, ChunkWriter(func(chunk []byte) error {
			noteProgress()
			return stream.Send(&pb.BackupResponse{Chunk: chunk})
		}))
	})
}

// Restore implements AdminService.
func (s *Service) Restore(ctx context.Context, stream *connect.ClientStream[pb.RestoreRequest]) (*connect.Response[pb.RestoreResponse], error) {
	var response *pb.RestoreResponse
	if s.member != nil {
		if names := s.member.ListJoiningControllers(); len(names) > 0 {
			return nil, connect.NewError(connect.CodeFailedPrecondition, fmt.Errorf("the controllers %v are not voting members, so the restore could not read their surviving segments; "+
				"add them with `hoptrace member add` and wait until they vote, or stop and remove them", names))
		}
	}
	err := s.runTransfer(ctx, func(ctx context.Context, _ func()) (err error) {
		response, err = s.archive.Restore(ctx, &chunkReader{stream: stream})
		return err
	})
	return connect.NewResponse(response), err
}

func convertStoreError(err error) error {
	switch {
	case errors.Is(err, archive.ErrInvalidBackup):
		return connect.NewError(connect.CodeInvalidArgument, err)
	case errors.Is(err, archive.ErrIncompleteBackup):
		return connect.NewError(connect.CodeDataLoss, err)
	case errors.Is(err, archive.ErrNotEmpty), errors.Is(err, store.ErrRestoreIncomplete), errors.Is(err, store.ErrNoSpace):
		return connect.NewError(connect.CodeFailedPrecondition, err)
	case errors.Is(err, store.ErrUnavailable):
		return connect.NewError(connect.CodeUnavailable, err)
	default:
		return err
	}
}

// ChunkWriter is an io.Writer that passes its input on in chunks that fit one message.
type ChunkWriter func(chunk []byte) error

func (send ChunkWriter) Write(content []byte) (int, error) {
	byteCount := 0
	for chunk := range slices.Chunk(content, maxChunkBytes) {
		if err := send(chunk); err != nil {
			return byteCount, err
		}
		byteCount += len(chunk)
	}
	return byteCount, nil
}

type chunkReader struct {
	stream *connect.ClientStream[pb.RestoreRequest]
	unread []byte
}

func (r *chunkReader) Read(buffer []byte) (int, error) {
	for len(r.unread) == 0 {
		if !r.stream.Receive() {
			if err := r.stream.Err(); err != nil {
				return 0, err
			}
			return 0, io.EOF
		}
		r.unread = r.stream.Msg().GetChunk()
	}
	byteCount := copy(buffer, r.unread)
	r.unread = r.unread[byteCount:]
	return byteCount, nil
}
