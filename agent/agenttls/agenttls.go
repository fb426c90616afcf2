// Package agenttls provides the TLS listener of an agent, and enrols its switch.
package agenttls

import (
	"context"
	"fmt"
	"net"
	"sync"
	"time"

	"github.com/curiocloud/hoptrace/internal/security/pki"
)

// Server is the certificate of one switch. Renewed files and revocations take effect without a restart.
type Server struct {
	credentials *pki.Credentials
	stopRenewal context.CancelFunc
	renewal     sync.WaitGroup
}

// LoadServer reads ca.pem, node.pem and node-key.pem from certificateDirectory, as written by
// `hoptrace certs issue --role agent --name SWITCH_ID`.
func LoadServer(certificateDirectory, switchID string) (*Server, error) {
	credentials, err := pki.LoadCredentials(certificateDirectory, pki.RoleAgent)
	if err != nil {
		return nil, err
	}
	if name := credentials.Identity().Name; name != switchID {
		return nil, fmt.Errorf("the certificate in %q is for switch %q, expected %q", certificateDirectory, name, switchID)
	}
	return &Server{credentials: credentials, stopRenewal: func() {}}, nil
}

// Expiry returns the time at which the current certificate expires.
func (s *Server) Expiry() time.Time { return s.credentials.Expiry() }

// Close ends the renewal that StartServer began. Listeners stay open.
func (s *Server) Close() {
	s.stopRenewal()
	s.renewal.Wait()
}

// Listen listens on the TCP address, and accepts only collectors. An open connection is closed within a second of the
// revocation of its collector's key.
func (s *Server) Listen(address string) (net.Listener, error) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, err
	}
	return s.credentials.NewListener(listener, s.credentials.AgentServerConfig()), nil
}
