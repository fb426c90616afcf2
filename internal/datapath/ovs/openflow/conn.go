// Package openflow is the part of OpenFlow 1.3, with Open vSwitch's extensions, that receives packet-in messages and
// reads flow statistics. One connection carries both, so a reply follows the packet-in messages sent before it.
package openflow

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
)

const (
	version    = 0x04
	headerSize = 8

	typeHello            = 0
	typeError            = 1
	typeEchoRequest      = 2
	typeEchoReply        = 3
	typeExperimenter     = 4
	typeFlowRemoved      = 11
	typePortStatus       = 12
	typeMultipartRequest = 18
	typeMultipartReply   = 19
	typeSetAsync         = 28

	niciraVendor             = 0x00002320
	subtypeSetPacketInFormat = 16
	subtypeSetControllerID   = 20
	subtypePacketIn2         = 30
	formatPacketIn2          = 2

	reasonActionMask  = 1 << 1
	reasonDeleteMask  = 1 << 2
	portStatusAllMask = 0x7

	multipartAggregate = 2
	anyPortOrGroup     = 0xFFFFFFFF
	emptyMatch         = 0x0001_0004_0000_0000

	// maxQueuedMessageCount bounds the messages that wait for QueryTable. Beyond it the switch discards packet-in messages.
	maxQueuedMessageCount = 1 << 14
)

// Handler receives the asynchronous messages.
type Handler interface {
	HandlePacketIn(packetIn *PacketIn)
	HandlePortChange()
	HandleFlowDeletion(cookie uint64)
}

// Conn is a connection to one bridge. Only Close may be called concurrently.
type Conn struct {
	connection net.Conn
	messages   chan []byte
	// readError is set before messages is closed.
	readError error
}

// Dial connects to the bridge's management socket at path, as the controller with controllerID. It calls notify from
// another goroutine when a message has arrived or the connection has ended.
func Dial(ctx context.Context, path string, controllerID uint16, notify func()) (*Conn, error) {
	// A socket address holds 107 bytes, so a descriptor stands for the directory.
	directory, err := os.Open(filepath.Dir(path))
	if err != nil {
		return nil, err
	}
	defer directory.Close()
	connection, err := new(net.Dialer).DialContext(ctx, "unix", fmt.Sprintf("/proc/self/fd/%d/%s", directory.Fd(), filepath.Base(path)))
	if failure, found := errors.AsType[*net.OpError](err); found {
		return nil, fmt.Errorf("connect to %s: %w", path, failure.Err)
	} else if err != nil {
		return nil, err
	}
	c := &Conn{connection: connection, messages: make(chan []byte, maxQueuedMessageCount)}
	go func() {
		c.readError = c.readMessages(notify)
		close(c.messages)
		notify()
	}()
	// OFPT_SET_CONFIG, the usual way to enable packet-in messages, was rejected: it also sets the bridge's fragment mode.
	greeting := encodeMessage(typeHello, nil)
	greeting = append(greeting, encodeMessage(typeExperimenter, encodeWords(niciraVendor, subtypeSetPacketInFormat, formatPacketIn2))...)
	greeting = append(greeting, encodeMessage(typeExperimenter, encodeWords(niciraVendor, subtypeSetControllerID, 0, uint32(controllerID)))...)
	greeting = append(greeting, encodeMessage(typeSetAsync, encodeWords(reasonActionMask, 0, portStatusAllMask, 0, reasonDeleteMask, 0))...)
	if _, err := connection.Write(greeting); err != nil {
		c.Close()
		return nil, err
	}
	return c, nil
}

// Close ends the connection, and makes a blocked QueryTable return an error.
func (c *Conn) Close() {
	_ = c.connection.Close() // A second call fails, with no effect.
	for len(c.messages) > 0 {
		select {
		case <-c.messages:
		default:
		}
	}
}

func (c *Conn) readMessages(notify func()) error {
	reader := bufio.NewReaderSize(c.connection, 1<<16)
	for {
		header, err := reader.Peek(headerSize)
		if err != nil {
			return err
		}
		message := make([]byte, max(headerSize, binary.BigEndian.Uint16(header[2:])))
		if _, err := io.ReadFull(reader, message); err != nil {
			return err
		}
		if message[1] != typeMultipartReply {
			notify()
		}
		c.messages <- message
	}
}

// TableStats are the totals of some flows of a table.
type TableStats struct {
	PacketCount uint64
	FlowCount   uint32
}

// QueryTable returns the totals of the flows in table whose cookie equals cookie in the bits of cookieMask. It first
// passes every message that precedes the reply to handler.
func (c *Conn) QueryTable(table uint8, cookie, cookieMask uint64, handler Handler) (TableStats, error) {
	request := encodeWords(multipartAggregate<<16, 0, uint32(table)<<24, anyPortOrGroup, anyPortOrGroup, 0)
	for _, value := range []uint64{cookie, cookieMask, emptyMatch} {
		request = binary.BigEndian.AppendUint64(request, value)
	}
	if _, err := c.connection.Write(encodeMessage(typeMultipartRequest, request)); err != nil {
		return TableStats{}, fmt.Errorf("write OpenFlow request: %w", err)
	}
	for message := range c.messages {
		body := message[headerSize:]
		if message[1] == typeMultipartReply && len(body) >= 28 {
			return TableStats{PacketCount: binary.BigEndian.Uint64(body[8:]), FlowCount: binary.BigEndian.Uint32(body[24:])}, nil
		}
		if err := c.dispatchMessage(message, handler); err != nil {
			return TableStats{}, err
		}
	}
	return TableStats{}, fmt.Errorf("OpenFlow connection ended: %w", c.readError)
}

func (c *Conn) dispatchMessage(message []byte, handler Handler) error {
	body := message[headerSize:]
	switch message[1] {
	case typeError:
		return fmt.Errorf("the bridge sent OpenFlow error %x; its protocols must include OpenFlow13", body[:min(len(body), 4)])
	case typeEchoRequest:
		message[1] = typeEchoReply
		_, err := c.connection.Write(message)
		return err
	case typeFlowRemoved:
		if len(body) >= 8 {
			handler.HandleFlowDeletion(binary.BigEndian.Uint64(body))
		}
	case typePortStatus:
		handler.HandlePortChange()
	case typeExperimenter:
		if len(body) >= 8 && binary.BigEndian.Uint64(body) == niciraVendor<<32|subtypePacketIn2 {
			packetIn, err := parsePacketIn(body[8:])
			if err != nil {
				return err
			}
			handler.HandlePacketIn(packetIn)
		}
	}
	return nil
}

func encodeMessage(messageType byte, body []byte) []byte {
	return append(encodeWords(version<<24|uint32(messageType)<<16|uint32(headerSize+len(body)), 0), body...)
}

func encodeWords(words ...uint32) []byte {
	var encoded []byte
	for _, word := range words {
		encoded = binary.BigEndian.AppendUint32(encoded, word)
	}
	return encoded
}
