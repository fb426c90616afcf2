package etcdserver

import (
	"errors"
	"net"
	"sync"
)

// clientSet has the open connections of the store address: those of collectors, and of controllers without a member.
// It is safe for concurrent use.
type clientSet struct {
	connections sync.Map // Its keys are of type *clientConnection.
}

// clientConnection leaves its set when it is closed.
type clientConnection struct {
	*net.TCPConn
	set *clientSet
}

func (c *clientConnection) Close() error {
	c.set.connections.Delete(c)
	return c.TCPConn.Close()
}

func (c *clientSet) closeAll() {
	for connection := range c.connections.Range {
		_ = connection.(*clientConnection).Close() // The connection is being discarded.
	}
}

// admitClient closes rawConnection during a split, so that the client uses a controller of the other cluster.
func (s *Server) admitClient(rawConnection net.Conn) (net.Conn, error) {
	connection := &clientConnection{TCPConn: rawConnection.(*net.TCPConn), set: &s.clients}
	// A split that begins after the check finds the connection in the set.
	s.clients.connections.Store(connection, nil)
	if err := s.CheckSplit(); err != nil {
		return nil, errors.Join(err, connection.Close())
	}
	return connection, nil
}
