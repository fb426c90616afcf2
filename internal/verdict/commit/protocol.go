package commit

import (
	"fmt"
	"strings"
	"time"
)

// A collector and a controller exchange pb.CollectorReport and pb.ControllerMessage over mutual TLS, each message
// preceded by its size as a varint.
const (
	// ProtocolName is the TLS application protocol (ALPN) that a collector offers. A collector also leaves a controller
	// whose ticks show that it would refuse the format of its evidence.
	ProtocolName = "hoptrace-commit/2"
	// MaxMessageBytes bounds an encoded message, and MaxUpdateBytes the pb.TraceUpdate of one commit.
	MaxMessageBytes = 64 << 20
	MaxUpdateBytes  = 48 << 20
	// SessionTimeout bounds a collector's handshake, its writes, and the silence of either side.
	SessionTimeout = 5 * time.Second
)

// ExplainHandshakeError adds the remedy to err if a server's TLS handshake failed because the client did not offer ProtocolName.
func ExplainHandshakeError(err error) error {
	// crypto/tls has no type for this error. Its text lists the protocols that the client offered.
	if strings.Contains(err.Error(), "unsupported application protocols") {
		return fmt.Errorf("%w, expected %s; upgrade the collector", err, ProtocolName)
	}
	return err
}
