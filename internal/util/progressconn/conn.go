// Package progressconn ends connections on which no bytes move. A new connection recovers from a partition sooner than
// TCP's retransmissions do.
package progressconn

import (
	"net"
	"slices"
	"time"
)

// Conn fails a read or a write that makes no progress for Timeout.
type Conn struct {
	net.Conn
	Timeout time.Duration
}

func (c Conn) Read(buffer []byte) (int, error) {
	_ = c.SetReadDeadline(time.Now().Add(c.Timeout)) // Read reports a closed connection.
	return c.Conn.Read(buffer)
}

func (c Conn) Write(data []byte) (writtenCount int, err error) {
	for chunk := range slices.Chunk(data, 256<<10) {
		_ = c.SetWriteDeadline(time.Now().Add(c.Timeout)) // Write reports a closed connection.
		count, err := c.Conn.Write(chunk)
		if writtenCount += count; err != nil {
			return writtenCount, err
		}
	}
	return writtenCount, nil
}
