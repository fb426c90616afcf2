package commit

import "time"

// A collector and a controller exchange pb.CollectorReport and pb.ControllerMessage over mutual TLS, each message
// preceded by its size as a varint.
const (
	// ProtocolName is the TLS application protocol (ALPN) that a collector offers. It changes with the format of the
	// evidence, so that a collector has no session with a controller that would refuse its verdicts.
	ProtocolName = "hoptrace-commit/2"
	// MaxMessageBytes bounds an encoded message, and MaxUpdateBytes the pb.TraceUpdate of one commit.
	MaxMessageBytes = 64 << 20
	MaxUpdateBytes  = 48 << 20
	// SessionTimeout bounds a collector's handshake, its writes, and the silence of either side.
	SessionTimeout = 5 * time.Second
)

// ListAcceptedProtocols returns the protocols that a controller serves. Collectors of the second write evidence of
// format 3, and keep their traces running while the controllers are upgraded.
func ListAcceptedProtocols() []string { return []string{ProtocolName, "hoptrace-commit/1"} }
