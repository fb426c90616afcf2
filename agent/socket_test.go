package agent_test

import (
	"errors"
	"net"
	"os"
	"testing"
	"time"

	"github.com/curiocloud/hoptrace/agent"
)

func connectOverTCP(t *testing.T) (agentEnd, collectorEnd net.Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	if collectorEnd, err = net.Dial("tcp", listener.Addr().String()); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = collectorEnd.Close() })
	if agentEnd, err = listener.Accept(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = agentEnd.Close() })
	return agentEnd, collectorEnd
}

func TestKernelHoldsFewBytesForAStalledCollector(t *testing.T) {
	agentEnd, collectorEnd := connectOverTCP(t)
	agent.NewConnection(agentEnd)
	if err := errors.Join(collectorEnd.(*net.TCPConn).SetReadBuffer(64<<10), agentEnd.SetWriteDeadline(time.Now().Add(200*time.Millisecond))); err != nil {
		t.Fatal(err)
	}
	if byteCount, err := agentEnd.Write(make([]byte, 8<<20)); byteCount > 512<<10 || !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("wrote %d bytes with error %v, expected at most 512 KiB and a timeout", byteCount, err)
	}
}
