package daemon

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/curiocloud/hoptrace/internal/storage/etcdserver"
	"github.com/curiocloud/hoptrace/internal/storage/store/kv"
	"github.com/curiocloud/hoptrace/internal/util/contexttime"
	"github.com/curiocloud/hoptrace/internal/verdict/commit"
)

const (
	etcdRedialInterval = 200 * time.Millisecond
	etcdStatusInterval = 2 * time.Second
	etcdQuotaInterval  = 30 * time.Second
	// etcdMetricsInterval applies while admission depends on the metrics. etcd commits its database more often.
	etcdMetricsInterval = 500 * time.Millisecond
)

var errUnsuitableEtcd = errors.New("the external etcd is refused")

// useCheckedEndpoints calls use once a member has passed its checks. A member that fails them, when it first answers, ends use.
func (n *node) useCheckedEndpoints(ctx context.Context, client *clientv3.Client, quotas *etcdQuotas, use func(context.Context) error) error {
	addresses, err := n.options.remoteStore.parseEndpoints()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	group, ctx := errgroup.WithContext(ctx)
	checked := make(chan struct{})
	noteChecked := sync.OnceFunc(func() { close(checked) })
	for _, address := range addresses {
		group.Go(func() error { return n.monitorEtcdMember(ctx, client, address, quotas, noteChecked) })
	}
	group.Go(func() error {
		defer cancel()
		select {
		case <-checked:
			return use(ctx)
		case <-ctx.Done():
			return ctx.Err()
		}
	})
	return group.Wait()
}

// monitorEtcdMember checks the member at address, and then follows its quota and its space alarm. It returns nil when ctx
// ends, or if the member is a controller.
func (n *node) monitorEtcdMember(ctx context.Context, client *clientv3.Client, address string, quotas *etcdQuotas, noteChecked func()) error {
	for isLogged := false; ; isLogged = true {
		isController, err := n.checkEtcdClients(ctx, address)
		if isController {
			noteChecked()
			return nil
		}
		if err == nil {
			break
		}
		if errors.Is(err, errUnsuitableEtcd) {
			return err
		}
		if !isLogged {
			n.logger.Warn("cannot connect to a member of the store, and will try again", "address", address, "error", err)
		}
		if !contexttime.Sleep(ctx, etcdRedialInterval) {
			return nil
		}
	}
	n.hasExternalEtcd.Store(true)
	connection, err := client.Dial("https://" + address)
	if err != nil {
		return fmt.Errorf("dial store endpoint %q: %w", address, err)
	}
	defer connection.Close()
	deniedLog := rate.Sometimes{Interval: etcdQuotaInterval}
	for nextQuotaTime := time.Now(); ; {
		statusContext, cancel := context.WithTimeout(ctx, etcdStatusInterval)
		status, err := etcdserverpb.NewMaintenanceClient(connection).Status(statusContext, &etcdserverpb.StatusRequest{})
		cancel()
		interval := etcdStatusInterval
		if err == nil {
			if err := kv.CheckEtcdVersion(status.GetVersion()); err != nil {
				return fmt.Errorf("%w at %s: %w", errUnsuitableEtcd, address, err)
			}
		} else if errors.Is(rpctypes.Error(err), rpctypes.ErrPermissionDenied) { // Only suitable versions restrict the status.
			if status, err = n.fetchEtcdStatus(ctx, address); err == nil {
				status.Errors = probeSpaceAlarm(ctx, connection, client)
			}
			quotas.setStatus(address, status)
			if interval = etcdMetricsInterval; err != nil && ctx.Err() == nil {
				deniedLog.Do(func() {
					n.logger.Error("the size of the external etcd is unknown, so nothing keeps it from filling; give this controller's account the role root, or access to /metrics", "address", address, "error", err)
				})
			}
		}
		if err == nil { // The store logs its own outages.
			etcdserver.ExportSpaceAlarm(kv.HasSpaceAlarm(status.GetErrors()))
		}
		if err == nil && status.GetDbSizeQuota() == 0 && time.Now().After(nextQuotaTime) {
			nextQuotaTime = time.Now().Add(etcdQuotaInterval)
			if fetched, err := n.fetchEtcdStatus(ctx, address); err == nil {
				quotas.set(address, fetched.GetDbSizeQuota())
			} else if ctx.Err() == nil {
				n.logger.Warn("cannot read the quota of the external etcd; its last known value, --store-quota-bytes or 2 GiB applies", "address", address, "error", err)
			}
		}
		noteChecked()
		if !contexttime.Sleep(ctx, interval) {
			return nil
		}
	}
}

// checkEtcdClients returns errUnsuitableEtcd if the TLS handshake shows that a collector's key would be accepted at address.
func (n *node) checkEtcdClients(ctx context.Context, address string) (isController bool, err error) {
	options := &n.options.remoteStore
	config, err := options.buildTLSConfig(n.credentials)
	if err != nil {
		return false, err
	}
	var request *tls.CertificateRequestInfo
	getCertificate := config.GetClientCertificate
	config.GetClientCertificate = func(info *tls.CertificateRequestInfo) (*tls.Certificate, error) {
		request = info
		return getCertificate(info)
	}
	config.NextProtos = []string{"h2"}
	if options.authorityPath == "" {
		// An external etcd can have a controller's certificate, but only a controller selects the protocol of collectors.
		config.NextProtos = []string{commit.ProtocolName, "http/1.1"}
	}
	config.ServerName, _, _ = net.SplitHostPort(address) // parseEndpoints has split it.
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	connection, err := n.dialer.DialContext(ctx, "tcp", address)
	if err != nil {
		return false, err
	}
	defer connection.Close()
	secured := tls.Client(connection, config)
	if err := secured.HandshakeContext(ctx); err != nil {
		return false, err
	}
	if secured.ConnectionState().NegotiatedProtocol == commit.ProtocolName {
		return true, nil
	}
	if request == nil {
		return false, fmt.Errorf("%w at %s: it asks for no client certificate, so anyone can read and delete the store; start it with --client-cert-auth and --trusted-ca-file", errUnsuitableEtcd, address)
	}
	for _, issuer := range n.credentials.ListCollectorIssuers() {
		// A server that names no authority trusts at least that of the controller's certificate.
		isTrusted := len(request.AcceptableCAs) == 0 && options.certificatePath == "" && len(issuer.PermittedDNSDomains) == 0
		if isTrusted || slices.ContainsFunc(request.AcceptableCAs, func(name []byte) bool { return bytes.Equal(name, issuer.RawSubject) }) {
			return false, fmt.Errorf("%w at %s: it trusts %q, which certifies collectors, so a collector's key can read and delete the store; "+
				"remove that authority from etcd's --trusted-ca-file, and if it also certifies the controllers, give them --store-certificate-file and --store-key-file from another one",
				errUnsuitableEtcd, address, issuer.Subject.CommonName)
		}
	}
	return false, nil
}
