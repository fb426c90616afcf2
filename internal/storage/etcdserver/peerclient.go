package etcdserver

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protodelim"

	"github.com/curiocloud/hoptrace/internal/security/pki"
)

// Paths that the peer listener serves beside etcd's. The prefix carries the protocol version.
const (
	peerPathPrefix = "/hoptrace/v1/"
	reportPath     = peerPathPrefix + "report"
	logPath        = peerPathPrefix + "log/"
	databasePath   = peerPathPrefix + "database"
	vouchPath      = peerPathPrefix + "vouch"
	statusPath     = peerPathPrefix + "status"
	defragmentPath = peerPathPrefix + "defragment"
	digestPath     = peerPathPrefix + "digest"
	valuePath      = peerPathPrefix + "value"
	probePath      = peerPathPrefix + "probe"
	relayPath      = peerPathPrefix + "relay"
	bootstrapPath  = peerPathPrefix + "bootstrap"
)

const (
	barrierTimeout = 3 * time.Second
	reportTimeout  = barrierTimeout + 2*time.Second
	// peerIdleTimeout ends a connection on which no byte moves.
	peerIdleTimeout = 10 * time.Second
	maxMessageBytes = 64 << 10
	// maxIdlePeerConnectionCount is for one peer.
	maxIdlePeerConnectionCount = 32
)

type reportRequest struct {
	caller
	FenceTerm uint64 `json:"fence_term"`
}

// peerClient calls the peer listeners of other members.
type peerClient struct {
	// client opens a connection for each call, and frequentClient reuses its connections.
	client, frequentClient *http.Client
}

func newPeerClient(credentials *pki.Credentials, sourceAddress string) (peerClient, error) {
	info := buildPeerTLSInfo(credentials, sourceAddress)
	single, singleErr := transport.NewTimeoutTransport(info.TLSInfo, time.Second, peerIdleTimeout, peerIdleTimeout)
	reusing, reusingErr := transport.NewTransport(info.TLSInfo, time.Second)
	if err := errors.Join(singleErr, reusingErr); err != nil {
		return peerClient{}, err
	}
	addIdleTimeout(single, peerIdleTimeout)
	// The idle timeout is below the server's, so that no request is sent on a connection that the server is closing.
	reusing.MaxIdleConnsPerHost, reusing.IdleConnTimeout, reusing.TLSHandshakeTimeout = maxIdlePeerConnectionCount, peerIdleTimeout/2, barrierTimeout
	reusing.DisableCompression, reusing.WriteBufferSize = true, 16<<10
	return peerClient{client: &http.Client{Transport: single}, frequentClient: &http.Client{Transport: reusing}},
		errors.Join(info.secureTransport(single), info.secureTransport(reusing))
}

// call posts body on a new connection, and passes a successful response to read.
func (c peerClient) call(ctx context.Context, address, path string, body []byte, read func(io.Reader) error) error {
	return postRequest(ctx, c.client, address, path, body, read)
}

// exchange posts body on a connection that it reuses, and returns the response. ctx must have a deadline.
func (c peerClient) exchange(ctx context.Context, address, path string, body []byte) (answer []byte, err error) {
	err = postRequest(ctx, c.frequentClient, address, path, body, func(response io.Reader) (err error) {
		answer, err = io.ReadAll(io.LimitReader(response, maxMessageBytes))
		return err
	})
	return answer, err
}

func postRequest(ctx context.Context, client *http.Client, address, path string, body []byte, read func(io.Reader) error) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+address+path, bytes.NewReader(body))
	if err != nil {
		return err
	}
	response, err := client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	switch response.StatusCode {
	case http.StatusOK:
		return read(response.Body)
	case http.StatusGone:
		return errLogCompacted
	case http.StatusConflict:
		return ErrNotWaiting
	default:
		message, _ := io.ReadAll(io.LimitReader(response.Body, maxMessageBytes))
		return fmt.Errorf("%s answered %s: %s", address, response.Status, bytes.TrimSpace(message))
	}
}

func decodeInto[T report | reportRequest | storageStatus | bootstrapStatus](message *T) func(io.Reader) error {
	return func(body io.Reader) error {
		return json.NewDecoder(io.LimitReader(body, maxMessageBytes)).Decode(message)
	}
}

func ignoreBody(io.Reader) error { return nil }

func (c peerClient) getReport(ctx context.Context, address string, request reportRequest) (report, error) {
	answer := report{address: address}
	body, err := json.Marshal(request)
	if err == nil {
		err = c.call(ctx, address, reportPath, body, decodeInto(&answer))
	}
	return answer, err
}

// getLogSuffix returns errLogCompacted if the peer no longer has the entry after afterIndex.
func (c peerClient) getLogSuffix(ctx context.Context, address string, afterIndex uint64) (logSuffix, error) {
	suffix := logSuffix{hardState: &raftpb.HardState{}}
	err := c.call(ctx, address, logPath+strconv.FormatUint(afterIndex, 10), nil, func(body io.Reader) error {
		reader := bufio.NewReader(body)
		if err := protodelim.UnmarshalFrom(reader, suffix.hardState); err != nil {
			return err
		}
		for {
			entry := &raftpb.Entry{}
			if err := protodelim.UnmarshalFrom(reader, entry); errors.Is(err, io.EOF) {
				return nil
			} else if err != nil {
				return err
			}
			suffix.entries = append(suffix.entries, entry)
		}
	})
	return suffix, err
}

func (c peerClient) copyDatabase(ctx context.Context, address string, output io.Writer) error {
	return c.call(ctx, address, databasePath, nil, func(body io.Reader) error {
		_, err := io.Copy(output, body)
		return err
	})
}

// ErrNotWaiting is returned by Vouch if the disk guard of the controller has already ended.
var ErrNotWaiting = errors.New("the controller is not waiting for its disk to be verified")

// Vouch tells the waiting controller at peerAddress that its disk and those of the members that
// answer it hold everything committed. If that is untrue, acknowledged writes are lost.
// credentials must be a controller's.
func Vouch(ctx context.Context, credentials *pki.Credentials, peerAddress string) error {
	client, err := newPeerClient(credentials, "")
	if err != nil {
		return err
	}
	return client.call(ctx, peerAddress, vouchPath, nil, ignoreBody)
}
