package auth

import (
	"context"

	"connectrpc.com/connect"
)

// StreamInterceptor calls Reauthenticate for each message of a stream and for its end, so that a stream does not outlive its token.
type StreamInterceptor struct{}

// WrapUnary implements connect.Interceptor.
func (StreamInterceptor) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc { return next }

// WrapStreamingClient implements connect.Interceptor.
func (StreamInterceptor) WrapStreamingClient(next connect.StreamingClientFunc) connect.StreamingClientFunc {
	return next
}

// WrapStreamingHandler implements connect.Interceptor.
func (StreamInterceptor) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return func(ctx context.Context, stream connect.StreamingHandlerConn) error {
		return next(ctx, &checkedStream{stream, ctx})
	}
}

type checkedStream struct {
	connect.StreamingHandlerConn
	ctx context.Context
}

func (s *checkedStream) Receive(message any) error {
	// The check follows the wait, which the client can make as long as it likes.
	receiveError := s.StreamingHandlerConn.Receive(message)
	if err := Reauthenticate(s.ctx); err != nil {
		return err
	}
	return receiveError
}

func (s *checkedStream) Send(message any) error {
	// The only reply of a client stream reports a change that has taken effect.
	if s.Spec().StreamType != connect.StreamTypeClient {
		if err := Reauthenticate(s.ctx); err != nil {
			return err
		}
	}
	return s.StreamingHandlerConn.Send(message)
}
