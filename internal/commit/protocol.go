package commit

// A collector and a controller exchange pb.CollectorReport and pb.ControllerMessage over mutual TLS, each message
// preceded by its size as a varint.
const (
	// ProtocolName is the TLS application protocol (ALPN).
	ProtocolName = "hoptrace-commit/1"
	// MaxMessageBytes bounds an encoded message, and MaxUpdateBytes the pb.TraceUpdate of one commit.
	MaxMessageBytes = 64 << 20
	MaxUpdateBytes  = 48 << 20
)
