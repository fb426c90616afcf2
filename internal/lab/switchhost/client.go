package switchhost

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/curiocloud/hoptrace/internal/lab/ledger"
	"github.com/curiocloud/hoptrace/internal/security/pki"
	"github.com/curiocloud/hoptrace/internal/util/contexttime"
)

const (
	clockSampleCount  = 16
	connectRetryDelay = 10 * time.Millisecond
)

// Client calls the control API of one process. It is safe for concurrent use.
type Client struct {
	name, address string
	httpClient    *http.Client
	// clockOffset is the process's machine time less this machine's, as Start measured it.
	clockOffset atomic.Int64
}

// NewClient returns a client for the process with name at address. authority issues the client's certificate.
func NewClient(name, address string, authority *pki.Authority) (*Client, error) {
	credentials, err := authority.Issue(pki.Request{Identity: clientIdentity})
	if err != nil {
		return nil, err
	}
	transport := &http.Transport{TLSClientConfig: credentials.ClientConfig(pki.Identity{Role: pki.RoleAgent, Name: name}), MaxIdleConnsPerHost: 16}
	return &Client{name: name, address: address, httpClient: &http.Client{Transport: transport}}, nil
}

// Close closes the idle connections.
func (c *Client) Close() { c.httpClient.CloseIdleConnections() }

// Start waits until the process listens, aligns its lab time with clock, and starts its switches. It returns the
// largest possible difference between the two clocks. After a process has been replaced, call it again.
func (c *Client) Start(ctx context.Context, clock *ledger.Clock, setup *Setup) (clockError time.Duration, err error) {
	c.Close()
	minOffset, maxOffset, err := c.measureClockOffset(ctx)
	for errors.Is(err, syscall.ECONNREFUSED) {
		if !contexttime.Sleep(ctx, connectRetryDelay) {
			return 0, errors.Join(err, ctx.Err())
		}
		minOffset, maxOffset, err = c.measureClockOffset(ctx)
	}
	if err != nil {
		return 0, err
	}
	// Processes of one machine have one CLOCK_MONOTONIC, so an offset of exactly 0 is preferred to the midpoint.
	var offset time.Duration
	if minOffset > 0 || maxOffset < 0 {
		offset = minOffset + (maxOffset-minOffset)/2
	}
	c.clockOffset.Store(int64(offset))
	_, err = call[struct{}](ctx, c, startPath, startRequest{ClockOrigin: clock.Origin() + offset, Setup: setup})
	return max(maxOffset-offset, offset-minOffset), err
}

// MeasureClockError returns the largest possible difference between the process's lab time and this one's now. On
// another machine it grows with the drift since Start.
func (c *Client) MeasureClockError(ctx context.Context) (time.Duration, error) {
	minOffset, maxOffset, err := c.measureClockOffset(ctx)
	if err != nil {
		return 0, err
	}
	offset := time.Duration(c.clockOffset.Load())
	return max(maxOffset-offset, offset-minOffset), nil
}

// measureClockOffset bounds the process's machine time less this machine's, by the intersection of round trips.
func (c *Client) measureClockOffset(ctx context.Context) (minOffset, maxOffset time.Duration, err error) {
	minOffset, maxOffset = math.MinInt64, math.MaxInt64
	for range clockSampleCount {
		requestTime := ledger.ReadMachineTime()
		remoteTime, err := call[time.Duration](ctx, c, clockPath, struct{}{})
		if err != nil {
			return 0, 0, err
		}
		minOffset, maxOffset = max(minOffset, remoteTime-ledger.ReadMachineTime()), min(maxOffset, remoteTime-requestTime)
	}
	return minOffset, maxOffset, nil
}

// Update applies all of update, or nothing if a part is invalid. It returns the lab time at which it took effect.
func (c *Client) Update(ctx context.Context, update *Update) (time.Duration, error) {
	return call[time.Duration](ctx, c, updatePath, update)
}

// GetStats returns the totals of the process. It also brings each switch's counts in the event logs up to date.
func (c *Client) GetStats(ctx context.Context) (Stats, error) {
	return call[Stats](ctx, c, statsPath, struct{}{})
}

// FetchLedger copies the event logs of the process to directory, for eventlog.LoadLedger.
func (c *Client) FetchLedger(ctx context.Context, directory string) error {
	names, err := call[[]string](ctx, c, listLogsPath, struct{}{})
	if err != nil {
		return err
	}
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return err
	}
	for _, name := range names {
		data, err := post(ctx, c, readLogPath, name)
		if err != nil {
			return err
		}
		if err := os.WriteFile(filepath.Join(directory, filepath.Base(name)), data, 0o644); err != nil {
			return err
		}
	}
	return nil
}

func call[Reply, Request any](ctx context.Context, c *Client, path string, request Request) (reply Reply, err error) {
	data, err := post(ctx, c, path, request)
	if err == nil {
		err = json.Unmarshal(data, &reply)
	}
	return reply, err
}

func post[Request any](ctx context.Context, c *Client, path string, request Request) (data []byte, err error) {
	defer func() {
		if err != nil {
			err = fmt.Errorf("call %s of switch process %q: %w", path, c.name, err)
		}
	}()
	body, err := json.Marshal(request)
	if err != nil {
		return nil, err
	}
	httpRequest, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+c.address+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	response, err := c.httpClient.Do(httpRequest)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if data, err = io.ReadAll(response.Body); err == nil && response.StatusCode != http.StatusOK {
		err = errors.New(string(bytes.TrimSpace(data)))
	}
	return data, err
}
