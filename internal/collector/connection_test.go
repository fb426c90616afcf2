package collector

import (
	"crypto/tls"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/curiocloud/hoptrace/agent/wire"
	"github.com/curiocloud/hoptrace/internal/collector/engine"
	"github.com/curiocloud/hoptrace/internal/security/pki"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// connectAgent returns both ends of a connection over loopback.
func connectAgent(t *testing.T) (*connection, *wire.Conn) { return listenAgent(t)() }

// listenAgent returns a function that is like connectAgent, and always connects the same two nodes.
func listenAgent(t *testing.T) func() (*connection, *wire.Conn) {
	authority, err := pki.NewAuthority(time.Hour)
	check(t, err)
	issueCredentials := func(role pki.Role) *pki.Credentials {
		credentials, err := authority.Issue(pki.Request{Identity: pki.Identity{Role: role, Name: "node"}})
		check(t, err)
		return credentials
	}
	listener, err := tls.Listen("tcp", "127.0.0.1:0", issueCredentials(pki.RoleAgent).AgentServerConfig())
	check(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	credentials := issueCredentials(pki.RoleCollector)
	return func() (*connection, *wire.Conn) {
		var agentEnd net.Conn
		handshakeResult := make(chan error, 1)
		go func() {
			var err error
			if agentEnd, err = listener.Accept(); err == nil {
				err = agentEnd.(*tls.Conn).Handshake()
			}
			handshakeResult <- err
		}()
		dialled, err := dialConnection(t.Context(), net.Dialer{}, listener.Addr().String(), credentials.ResumingAgentClientConfig("node"))
		check(t, err)
		t.Cleanup(dialled.Close)
		check(t, <-handshakeResult)
		t.Cleanup(func() { _ = agentEnd.Close() })
		return dialled, wire.NewConn(agentEnd)
	}
}

func receiveUntilError(dialled *connection) (all []engine.Reports, err error) {
	for ; err == nil; time.Sleep(time.Millisecond) {
		var input engine.Input
		input, err = dialled.Receive()
		all = append(all, input.Messages...)
	}
	return all, err
}

func TestConnectionReassemblesMessagesFromAnySplit(t *testing.T) {
	dialled, agentEnd := connectAgent(t)
	random := rand.New(rand.NewPCG(1, 2))
	expected := []*pb.AgentMessage{{}}
	for tag := range uint64(200) {
		expected = append(expected, &pb.AgentMessage{Statuses: []*pb.HopStatus{{Tag: tag, Error: strings.Repeat("e", random.IntN(1<<random.IntN(19)))}}})
	}
	var stream []byte
	for _, message := range expected {
		frame, err := wire.EncodeFrame(message)
		check(t, err)
		stream = append(stream, frame...)
	}
	go func() {
		defer agentEnd.Close()
		for err := error(nil); len(stream) > 0 && err == nil; {
			var count int
			count, err = agentEnd.Write(stream[:min(len(stream), 1+random.IntN(1<<random.IntN(16)))])
			stream = stream[count:]
		}
	}()
	actual, err := receiveUntilError(dialled)
	if !errors.Is(err, io.EOF) || !slices.EqualFunc(actual, expected, func(left engine.Reports, right *pb.AgentMessage) bool {
		return proto.Equal(&pb.AgentMessage{Statuses: left.Statuses}, right)
	}) {
		t.Errorf("received %d messages and %v, expected the %d that were sent and EOF", len(actual), err, len(expected))
	}
}

func TestConnectionRefusesOversizedMessageByItsPrefix(t *testing.T) {
	dialled, agentEnd := connectAgent(t)
	_, err := agentEnd.Write(protowire.AppendVarint(nil, wire.MaxMessageSize+1))
	check(t, err)
	if _, err := receiveUntilError(dialled); !errors.Is(err, wire.ErrMessageTooLarge) {
		t.Errorf("error = %v, expected %v", err, wire.ErrMessageTooLarge)
	}
}

func TestConnectionKeepsOutputUntilAgentReads(t *testing.T) {
	dialled, agentEnd := connectAgent(t)
	sentCount := uint64(0)
	for ; !dialled.HasOutput(); sentCount++ {
		request := &pb.Subscribe{Tag: sentCount, Samplers: []*pb.Sampler{{Port: strings.Repeat("p", 100_000)}}}
		check(t, errors.Join(dialled.Send(&pb.CollectorMessage{Subscribes: []*pb.Subscribe{request}}), dialled.Flush()))
	}
	flushResult := make(chan error, 1)
	go func() {
		var err error
		for ; err == nil && dialled.HasOutput(); time.Sleep(time.Millisecond) {
			err = dialled.Flush()
		}
		flushResult <- err
	}()
	for expectedTag := range sentCount {
		message := &pb.CollectorMessage{}
		check(t, agentEnd.Receive(message))
		if tag := message.GetSubscribes()[0].GetTag(); tag != expectedTag {
			t.Errorf("tag = %d, expected %d", tag, expectedTag)
		}
	}
	check(t, <-flushResult)
}

func FuzzDecodeMessages(f *testing.F) {
	f.Add([]byte{2, 10, 0, 0, 4, 10, 2, 16, 1}, uint(2))
	f.Add([]byte{0x80, 0x80, 0x80, 0x80, 0x80, 0x80, 0x80, 0x80, 0x80, 0x80, 0x80}, uint(9))
	f.Fuzz(func(t *testing.T, stream []byte, splitIndex uint) {
		splitIndex %= uint(len(stream) + 1)
		var whole, split connection
		expected, expectedErr := whole.decodeMessages(nil, stream)
		actual, err := split.decodeMessages(nil, stream[:splitIndex])
		if err == nil {
			actual, err = split.decodeMessages(actual, stream[splitIndex:])
		}
		if len(actual) != len(expected) || (err == nil) != (expectedErr == nil) {
			t.Errorf("%d messages and error %v with a split at %d, expected %d and %v", len(actual), err, splitIndex, len(expected), expectedErr)
		}
	})
}

func TestLaterConnectionsResumeTheSession(t *testing.T) {
	connect := listenAgent(t)
	for index := range 3 {
		dialled, agentEnd := connect()
		check(t, errors.Join(agentEnd.Send(&pb.AgentMessage{}), agentEnd.Close()))
		messages, _ := receiveUntilError(dialled)
		state := dialled.secured.ConnectionState()
		if len(messages) != 1 || state.DidResume != (index > 0) {
			t.Errorf("connection %d: %d messages and resumed = %t, expected 1 and %t", index, len(messages), state.DidResume, index > 0)
		}
	}
}
