package etcdserver

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/peer"

	"github.com/curiocloud/hoptrace/internal/pki"
)

// collectorMethods are the methods that a collector may call. Only Txn can write.
var collectorMethods = map[string]bool{
	etcdserverpb.KV_Txn_FullMethodName:             true,
	etcdserverpb.KV_Range_FullMethodName:           true,
	etcdserverpb.Watch_Watch_FullMethodName:        true,
	etcdserverpb.Cluster_MemberList_FullMethodName: true,
	etcdserverpb.Maintenance_Status_FullMethodName: true,
}

// clientAuthenticator makes the handshakes of the store address. etcd's own users and roles were rejected: they are
// bound to one common name each, so every new collector would need an account, and they apply on every member.
type clientAuthenticator struct {
	credentials.TransportCredentials
	node   *pki.Credentials
	logger *slog.Logger
}

// clientInfo is the credentials.AuthInfo of a connection to the store address.
type clientInfo struct{ pki.Identity }

func (clientInfo) AuthType() string { return "tls" }

func (a clientAuthenticator) ServerHandshake(rawConnection net.Conn) (net.Conn, credentials.AuthInfo, error) {
	config := a.node.ServerConfig(pki.RoleController, pki.RoleCollector)
	config.NextProtos = []string{"h2"}
	connection := a.node.NewServerConnection(rawConnection, config)
	if err := connection.Handshake(); err != nil { // gRPC sets a deadline.
		_ = connection.Close()       // The connection is being discarded.
		if !errors.Is(err, io.EOF) { // A check of the port is no failure.
			a.logger.Warn("a TLS handshake at the store address failed", "client_address", rawConnection.RemoteAddr().String(), "error", err)
		}
		return nil, nil, err
	}
	identity, err := pki.ParseIdentity(connection.ConnectionState().PeerCertificates[0])
	return connection, clientInfo{identity}, err // The handshake has parsed it before, so err is nil.
}

// authorizeCall lets a controller call every method. txn is nil unless method is Txn.
func (s *Server) authorizeCall(ctx context.Context, method string, txn *etcdserverpb.TxnRequest) error {
	caller, _ := peer.FromContext(ctx)
	client := caller.AuthInfo.(clientInfo)
	var err error
	switch {
	case client.Role == pki.RoleController:
	case !collectorMethods[method]:
		err = errors.New("a collector may not call this method")
	case txn != nil:
		err = s.config.AuthorizeCollectorTxn(txn)
	}
	if err == nil {
		return nil
	}
	s.config.Logger.Warn("refused a request to the store", "client", client.String(), "method", method, "error", err)
	return rpctypes.ErrGRPCPermissionDenied // Clients recognize etcd's errors by their text, and retry any other.
}

func (s *Server) listAccessOptions() []grpc.ServerOption {
	return []grpc.ServerOption{
		grpc.Creds(clientAuthenticator{credentials.NewTLS(nil), s.config.Credentials, s.config.Logger}),
		grpc.ChainUnaryInterceptor(func(ctx context.Context, request any, info *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
			txn, _ := request.(*etcdserverpb.TxnRequest)
			if err := s.authorizeCall(ctx, info.FullMethod, txn); err != nil {
				return nil, err
			}
			return handle(ctx, request)
		}),
		grpc.ChainStreamInterceptor(func(service any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handle grpc.StreamHandler) error {
			if err := s.authorizeCall(stream.Context(), info.FullMethod, nil); err != nil {
				return err
			}
			return handle(service, stream)
		}),
	}
}
