package commit

import (
	"net"
	"slices"
	"time"
)

// SessionTimeout bounds a collector's handshake with a controller, its writes, and the silence of either side. A new
// connection recovers from a partition sooner than TCP's retransmissions do.
const SessionTimeout = 5 * time.Second

// ProgressConn fails a read or a write that makes no progress for SessionTimeout.
type ProgressConn struct{ net.Conn }

func (p ProgressConn) Read(buffer []byte) (int, error) {
	_ = p.SetReadDeadline(time.Now().Add(SessionTimeout)) // Read reports a closed connection.
	return p.Conn.Read(buffer)
}

func (p ProgressConn) Write(data []byte) (writtenCount int, err error) {
	for chunk := range slices.Chunk(data, 256<<10) {
		_ = p.SetWriteDeadline(time.Now().Add(SessionTimeout)) // Write reports a closed connection.
		count, err := p.Conn.Write(chunk)
		if writtenCount += count; err != nil {
			return writtenCount, err
		}
	}
	return writtenCount, nil
}
