package controller

import (
	"context"
	"errors"
	"fmt"
	"runtime/debug"
	"strconv"
	"time"

	"connectrpc.com/connect"

	"github.com/curiocloud/hoptrace/internal/storage/inventory/table"
	"github.com/curiocloud/hoptrace/internal/storage/store"
)

func newError(code connect.Code, format string, arguments ...any) *connect.Error {
	return connect.NewError(code, fmt.Errorf(format, arguments...))
}

func newInvalidArgument(format string, arguments ...any) error {
	return newError(connect.CodeInvalidArgument, format, arguments...)
}

// newOverloadError puts retryDelay in the message and in the Retry-After header.
func newOverloadError(cause error, retryDelay time.Duration) error {
	err := newError(connect.CodeResourceExhausted, "%w; retry in %s", cause, retryDelay)
	err.Meta().Set("Retry-After", strconv.Itoa(int(retryDelay.Seconds())))
	return err
}

// convertError gives err its RPC code. ctx is the context of the call, without storeTimeout.
func (c *Controller) convertError(ctx context.Context, err error) error {
	_, hasCode := errors.AsType[*connect.Error](err)
	_, isEntryError := errors.AsType[table.EntryError](err)
	switch {
	case hasCode:
		return err
	case errors.Is(ctx.Err(), context.DeadlineExceeded):
		return connect.NewError(connect.CodeDeadlineExceeded, err)
	case ctx.Err() != nil:
		return connect.NewError(connect.CodeCanceled, err)
	case isEntryError:
		return connect.NewError(connect.CodeInvalidArgument, err)
	case errors.Is(err, table.ErrNICChanged):
		return connect.NewError(connect.CodeAborted, err)
	case errors.Is(err, store.ErrNotFound):
		return connect.NewError(connect.CodeNotFound, err)
	case errors.Is(err, store.ErrDamaged):
		return connect.NewError(connect.CodeDataLoss, err)
	case errors.Is(err, store.ErrIdempotencyConflict):
		return connect.NewError(connect.CodeAlreadyExists, err)
	case errors.Is(err, store.ErrUnavailable), errors.Is(err, store.ErrRestoreIncomplete), errors.Is(err, store.ErrUnsupportedFormat):
		return connect.NewError(connect.CodeUnavailable, err)
	case errors.Is(err, store.ErrNoSpace):
		return newOverloadError(err, quotaRetryDelay)
	}
	c.config.Logger.Error("request failed", "error", err)
	return connect.NewError(connect.CodeInternal, err)
}

// callRecovering returns a panic of call as an error. net/http does that only in a handler's own goroutine, and the caller would
// repeat its request at each controller.
func callRecovering[Result any](c *Controller, call func() (Result, error)) (result Result, err error) {
	defer func() {
		if cause := recover(); cause != nil {
			c.config.Logger.Error("a request has panicked", "cause", cause, "stack", string(debug.Stack()))
			err = connect.NewError(connect.CodeInternal, errors.New("the request has met a defect of the controller, whose log has the details"))
		}
	}()
	return call()
}
