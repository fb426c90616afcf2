// Package ovn reads OVN's databases and a host's Open vSwitch. It derives the inventory, a host's ports and
// peers, and the ACL that dropped a packet. It changes no configuration.
package ovn

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"strings"
	"time"

	"github.com/spf13/pflag"
)

const (
	dialTimeout = 5 * time.Second
	// replyTimeout covers the answer to one request. A server that is silent for so long is sent an echo request.
	replyTimeout = 30 * time.Second
)

// IsTimeout reports whether err, or one that it joins, is that of a server that did not answer in time.
func IsTimeout(err error) bool {
	return errors.Is(err, os.ErrDeadlineExceeded) || errors.Is(err, context.DeadlineExceeded)
}

// Remote is where a server of the OVSDB protocol (RFC 7047) listens.
type Remote struct {
	// Addresses are "unix:PATH", "tcp:HOST:PORT" or "ssl:HOST:PORT", separated by commas, as OVN's programs take them.
	Addresses string
	// These files are for an address with "ssl:".
	PrivateKeyFile, CertificateFile, AuthorityFile string
	// Position, unless it is nil, keeps a later connection from reading older data than an earlier one.
	Position *ClusterPosition
}

// AddTLSFlags defines the flags of the files.
func (r *Remote) AddTLSFlags(flags *pflag.FlagSet) {
	flags.StringVar(&r.PrivateKeyFile, "ovn-private-key", "", "`file` with the private key for an OVN database at ssl:HOST:PORT")
	flags.StringVar(&r.CertificateFile, "ovn-certificate", "", "`file` with the certificate of that key")
	flags.StringVar(&r.AuthorityFile, "ovn-ca-certificate", "", "`file` with the authority of the database's certificate")
}

// makeTLSConfig verifies the server's certificate against the authority alone, as OVN does. The certificates of ovs-pki
// name no host.
func (r *Remote) makeTLSConfig() (*tls.Config, error) {
	certificate, certificateError := tls.LoadX509KeyPair(r.CertificateFile, r.PrivateKeyFile)
	authority, authorityError := os.ReadFile(r.AuthorityFile)
	if err := errors.Join(certificateError, authorityError); err != nil {
		return nil, fmt.Errorf("ssl: requires --ovn-private-key, --ovn-certificate and --ovn-ca-certificate: %w", err)
	}
	options := x509.VerifyOptions{Roots: x509.NewCertPool(), KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageAny}}
	if !options.Roots.AppendCertsFromPEM(authority) {
		return nil, fmt.Errorf("%s holds no PEM certificate", r.AuthorityFile)
	}
	return &tls.Config{Certificates: []tls.Certificate{certificate}, InsecureSkipVerify: true, VerifyConnection: func(state tls.ConnectionState) error {
		options.Intermediates = x509.NewCertPool()
		for _, intermediate := range state.PeerCertificates[1:] {
			options.Intermediates.AddCert(intermediate)
		}
		_, err := state.PeerCertificates[0].Verify(options)
		return err
	}}, nil
}

func (r *Remote) dialAddress(ctx context.Context, address string) (net.Conn, error) {
	dialer := &net.Dialer{Timeout: dialTimeout}
	switch scheme, target, _ := strings.Cut(strings.TrimSpace(address), ":"); scheme {
	case "unix", "tcp":
		return dialer.DialContext(ctx, scheme, target)
	case "ssl":
		config, err := r.makeTLSConfig()
		if err != nil {
			return nil, err
		}
		return (&tls.Dialer{NetDialer: dialer, Config: config}).DialContext(ctx, "tcp", target)
	}
	return nil, fmt.Errorf("the address is %q, expected unix:PATH, tcp:HOST:PORT or ssl:HOST:PORT", address)
}

// dial connects to Addresses, which is one address. The connection is closed when ctx ends.
func (r *Remote) dial(ctx context.Context) (*connection, error) {
	socket, err := r.dialAddress(ctx, r.Addresses)
	if err != nil {
		return nil, err
	}
	c := &connection{socket: socket, stop: context.AfterFunc(ctx, func() { _ = socket.Close() })}
	c.decoder = json.NewDecoder(c)
	return c, nil
}

// connection speaks JSON-RPC 1.0, which the databases and ovs-vswitchd's control socket share.
type connection struct {
	socket  net.Conn
	decoder *json.Decoder
	stop    func() bool
}

// message is a request, a notification or a reply.
type message struct {
	ID     json.RawMessage `json:"id"`
	Method string          `json:"method,omitempty"`
	Params json.RawMessage `json:"params,omitempty"`
	Result json.RawMessage `json:"result,omitempty"`
	Error  json.RawMessage `json:"error,omitempty"`
}

var null, requestID, echoID = json.RawMessage("null"), json.RawMessage(`"request"`), json.RawMessage(`"echo"`)

func (c *connection) close() {
	c.stop()
	_ = c.socket.Close() // Nothing was written that could be lost.
}

// Read implements io.Reader. It fails if the server stays silent after an echo request.
func (c *connection) Read(buffer []byte) (size int, err error) {
	for attempt := 0; ; attempt++ {
		if err := c.socket.SetDeadline(time.Now().Add(replyTimeout)); err != nil {
			return 0, err
		}
		if attempt > 0 {
			if err := c.send(message{ID: echoID, Method: "echo", Params: json.RawMessage("[]")}); err != nil {
				return 0, err
			}
		}
		if size, err = c.socket.Read(buffer); attempt > 0 || !errors.Is(err, os.ErrDeadlineExceeded) {
			return size, err
		}
	}
}

func (c *connection) send(sent message) error { return json.NewEncoder(c.socket).Encode(sent) }

// receive returns the next message that is no echo.
func (c *connection) receive() (message, error) {
	for {
		var received message
		switch err := c.decoder.Decode(&received); {
		case err != nil:
			return message{}, err
		case received.Method == "echo":
			if err := c.send(message{ID: received.ID, Result: received.Params, Error: null}); err != nil {
				return message{}, err
			}
		case string(received.ID) != string(echoID):
			return received, nil
		}
	}
}

// call sends a request, and decodes its result.
func call[Result any](c *connection, method string, parameters ...json.RawMessage) (result Result, err error) {
	if err := c.send(message{ID: requestID, Method: method, Params: encode(parameters)}); err != nil {
		return result, err
	}
	reply, err := c.receive()
	if err != nil {
		return result, fmt.Errorf("read the reply to %s: %w", method, err)
	}
	if len(reply.Error) > 0 && string(reply.Error) != string(null) {
		return result, fmt.Errorf("%s failed: %.300s", method, reply.Error)
	}
	return result, json.Unmarshal(reply.Result, &result)
}

// encode returns the JSON of value, which consists of strings, numbers and JSON.
func encode[Value any](value Value) json.RawMessage {
	encoded, err := json.Marshal(value)
	if err != nil {
		panic(fmt.Sprintf("encode %v: %v", value, err))
	}
	return encoded
}
