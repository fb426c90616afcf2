package etcdserver

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"path/filepath"
	"reflect"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"

	"github.com/curiocloud/hoptrace/internal/security/pki"
	"github.com/curiocloud/hoptrace/internal/util/progressconn"
)

// peerTLSInfo adds revocations to transport.TLSInfo, which has no hook for them.
type peerTLSInfo struct {
	transport.TLSInfo
	credentials *pki.Credentials
}

// buildPeerTLSInfo configures outgoing peer connections, which accept only controllers.
func buildPeerTLSInfo(credentials *pki.Credentials, sourceAddress string) peerTLSInfo {
	if address := net.ParseIP(sourceAddress); address != nil && address.To4() == nil {
		sourceAddress = "[" + sourceAddress + "]" // etcd appends ":0".
	}
	return peerTLSInfo{credentials: credentials, TLSInfo: transport.TLSInfo{
		CertFile:      filepath.Join(credentials.Directory(), pki.CertificateFile),
		KeyFile:       filepath.Join(credentials.Directory(), pki.KeyFile),
		TrustedCAFile: filepath.Join(credentials.Directory(), pki.AuthorityFile),
		ServerName:    pki.RoleController.DNSName(),
		MinVersion:    tls.VersionTLS13,
		LocalAddr:     sourceAddress,
	}}
}

// ClientConfig returns a configuration that refuses a revoked peer.
func (i peerTLSInfo) ClientConfig() (*tls.Config, error) {
	config, err := i.TLSInfo.ClientConfig()
	if err == nil {
		config.VerifyConnection = i.credentials.CheckRevocation
	}
	return config, err
}

// secureTransport makes an unused transport refuse and disconnect revoked peers. It also makes it ignore HTTPS_PROXY, which is
// meant for destinations outside the cluster.
func (i peerTLSInfo) secureTransport(unused *http.Transport) (err error) {
	unused.Proxy = nil
	unused.TLSClientConfig, err = i.ClientConfig()
	i.credentials.MonitorTransport(unused)
	return err
}

// secureEtcd applies secureTransport to etcd, which must not have been started. Its transports are private fields, so
// an etcd that renames them panics here in every test.
func (i peerTLSInfo) secureEtcd(etcd *etcdserver.EtcdServer) error {
	server := reflect.ValueOf(etcd).Elem()
	raftTransport := getPrivatePointer[rafthttp.Transport](server.FieldByName("r"), "transport")
	fields := reflect.ValueOf(raftTransport).Elem()
	isJoining := fields.FieldByName("remotes").Len() > 0
	// etcdserver.NewServer has begun to dial. A restart gives unused transports.
	raftTransport.Stop()
	if err := raftTransport.Start(); err != nil {
		return err
	}
	requestTransport := getPrivatePointer[http.Transport](server, "peerRt")
	requestTransport.CloseIdleConnections()
	streamTransport := getPrivatePointer[http.Transport](fields, "streamRt")
	addIdleTimeout(streamTransport, rafthttp.ConnReadTimeout)
	if err := errors.Join(i.secureTransport(requestTransport),
		i.secureTransport(streamTransport), i.secureTransport(getPrivatePointer[http.Transport](fields, "pipelineRt")),
	); err != nil {
		return err
	}
	for _, member := range etcd.Cluster().Members() {
		if member.ID == etcd.MemberID() {
			continue
		}
		if isJoining { // As in NewServer: a remote reaches a member that the replayed log has not added yet.
			raftTransport.AddRemote(member.ID, member.PeerURLs)
		}
		raftTransport.AddPeer(member.ID, member.PeerURLs)
	}
	return nil
}

// addIdleTimeout ends each connection of an unused transport on which no byte moves for timeout. etcd's transports have
// their timeouts only in Dial, which their DialContext overrides.
func addIdleTimeout(unused *http.Transport, timeout time.Duration) {
	dial := unused.DialContext
	unused.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return progressconn.Conn{Conn: connection, Timeout: timeout}, nil
	}
}

// getPrivatePointer returns the *T in the interface field name of structure. It panics for another type.
func getPrivatePointer[T any](structure reflect.Value, name string) *T {
	pointer := structure.FieldByName(name).Elem()
	return reflect.NewAt(pointer.Type().Elem(), pointer.UnsafePointer()).Interface().(*T)
}
