package client

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
)

func TestRetryTimeoutReturnsTheRefusalOfAControllerThatAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// The second attempt starts 2 to 2.3 s after the first, and is answered after the retry timeout.
		c, err := New(Config{Servers: []string{"controller.invalid:7443"}, RetryTimeout: 2500 * time.Millisecond})
		if err != nil {
			t.Fatal(err)
		}
		_, err = callWithFailover(t.Context(), c, c.pickEndpoint(), func(ctx context.Context, _ *endpoint) (bool, error) {
			select {
			case <-ctx.Done():
				return false, ctx.Err()
			case <-time.After(time.Second):
			}
			refusal := connect.NewError(connect.CodeResourceExhausted, errors.New("injected"))
			refusal.Meta().Set("Retry-After", "1")
			return false, refusal
		})
		if connect.CodeOf(err) != connect.CodeResourceExhausted {
			t.Errorf("error = %v, expected the refusal", err)
		}
	})
}
