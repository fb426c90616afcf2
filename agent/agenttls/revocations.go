package agenttls

import (
	"context"
	"math/rand/v2"
	"time"

	"connectrpc.com/connect"

	"github.com/curiocloud/hoptrace/internal/security/pki"
	"github.com/curiocloud/hoptrace/internal/util/contexttime"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const (
	pollTimeout = 5 * time.Second
	// maxRevocationListBytes is enough for 200,000 keys.
	maxRevocationListBytes = 16 << 20
)

// revocationPoller copies the controllers' revocations to the switch's directory. It is not safe for concurrent use.
type revocationPoller struct {
	*enrolmentClient
	knownListHash []byte
	interval      time.Duration
}

// pollControllers asks the controllers in random order until one answers, and returns the delay until the next poll.
func (p *revocationPoller) pollControllers(ctx context.Context) time.Duration {
	var err error
	for _, index := range rand.Perm(len(p.Controllers)) {
		if err = p.fetchRevocations(ctx, p.Controllers[index]); err == nil {
			break
		}
	}
	if err != nil && ctx.Err() == nil {
		p.Logger.Warn("cannot fetch the revoked keys; retrying", "error", err)
		p.interval *= 2
	}
	p.interval = min(max(p.interval, minRetryDelay), maxRetryDelay)
	return addJitter(p.interval)
}

func (p *revocationPoller) runPolls(ctx context.Context, delay time.Duration) {
	for contexttime.Sleep(ctx, delay) {
		delay = p.pollControllers(ctx)
	}
}

func (p *revocationPoller) fetchRevocations(ctx context.Context, address string) error {
	directory, err := pki.OpenSwitchTrust(p.directory)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	service, closeConnection := newServiceClient(directory, address, maxRevocationListBytes)
	defer closeConnection()
	response, err := service.ListRevocations(ctx, connect.NewRequest(&pb.ListRevocationsRequest{KnownListHash: p.knownListHash}))
	if err != nil {
		return err
	}
	if err := directory.StoreRevocations(response.Msg.GetKeyHashes()); err != nil {
		return err
	}
	p.knownListHash, p.interval = response.Msg.GetListHash(), response.Msg.GetPollInterval().AsDuration()
	return nil
}
