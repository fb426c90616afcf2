package client

import (
	"context"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/curiocloud/hoptrace/internal/util/contexttime"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// minStreamSilenceTimeout exceeds the time between two messages of a healthy stream of verdicts.
const minStreamSilenceTimeout = 2500 * time.Millisecond

// WatchVerdicts passes each message of the stream of verdicts to handle, and resumes at another controller after a failure. It
// returns the error of ctx, a refusal, or code unavailable once no message has come for RetryTimeout.
func (c *Client) WatchVerdicts(ctx context.Context, request *pb.WatchVerdictsRequest, handle func(*pb.WatchVerdictsResponse)) error {
	request = proto.CloneOf(request)
	target, silenceTimeout, messageTime := c.pickEndpoint(), minStreamSilenceTimeout, time.Now()
	failures := map[*endpoint]error{}
	for failureCount := 1; ; failureCount++ {
		isSilent, err := receiveVerdicts(ctx, target, request, silenceTimeout, func(message *pb.WatchVerdictsResponse) {
			request.ResumeToken, failureCount, messageTime, silenceTimeout = message.GetResumeToken(), 1, time.Now(), minStreamSilenceTimeout
			handle(message)
		})
		switch {
		case ctx.Err() != nil:
			return c.describeFailures(ctx.Err(), nil)
		case err != nil && isAnswer(err), isPermanent(err):
			return err
		case c.config.RetryTimeout > 0 && time.Since(messageTime) > c.config.RetryTimeout:
			return c.describeFailures(context.DeadlineExceeded, failures)
		case isSilent && failureCount%len(c.endpoints) == 0: // The transfer of one message may be that slow.
			silenceTimeout = min(2*silenceTimeout, longPollDuration)
		}
		failures[target] = err
		target.markSuspected()
		target = c.pickAlternative(target, nil)
		contexttime.Sleep(ctx, computeBackoff(failureCount/len(c.endpoints)))
	}
}

// receiveVerdicts reads one stream until it ends, or has no message for silenceTimeout.
func receiveVerdicts(
	ctx context.Context, target *endpoint, request *pb.WatchVerdictsRequest, silenceTimeout time.Duration, handle func(*pb.WatchVerdictsResponse),
) (isSilent bool, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	silenceTimer := time.AfterFunc(silenceTimeout, cancel)
	defer silenceTimer.Stop()
	stream, err := target.traces.WatchVerdicts(ctx, connect.NewRequest(proto.CloneOf(request)))
	if err != nil {
		return ctx.Err() != nil, err
	}
	defer stream.Close()
	for stream.Receive() {
		silenceTimer.Stop()
		handle(stream.Msg())
		silenceTimer.Reset(silenceTimeout)
	}
	return ctx.Err() != nil, stream.Err()
}
