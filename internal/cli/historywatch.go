package cli

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/curiocloud/hoptrace/internal/util/contexttime"
)

const historyPollInterval = 5 * time.Second

var errHistoryChanged = errors.New("the cluster was restored or vouched for, so it may lack earlier updates")

// readHistoryID returns "" if the ID is unknown, or the cluster has no inventory. An import into that would prevent its restore.
func (s *session) readHistoryID(ctx context.Context) string {
	status, err := s.client.GetStatus(ctx)
	if err != nil || status.GetSwitchCount() == 0 {
		return ""
	}
	return status.GetHistoryId()
}

// runUntilHistoryChanges returns the result of run, or errHistoryChanged after a restore or a vouch has made it cancel run.
func (s *session) runUntilHistoryChanges(run func(context.Context) error) error {
	ctx, cancel := context.WithCancelCause(s.ctx)
	var poller sync.WaitGroup
	defer poller.Wait()
	defer cancel(nil)
	poller.Go(func() {
		for firstID, interval := "", time.Duration(0); contexttime.Sleep(ctx, interval); {
			switch id := s.readHistoryID(ctx); {
			case firstID == "" && id == "":
				interval = ovnUpdateInterval
			case firstID == "":
				firstID, interval = id, historyPollInterval
			case id != "" && id != firstID:
				cancel(errHistoryChanged)
			}
		}
	})
	err := run(ctx)
	if errors.Is(context.Cause(ctx), errHistoryChanged) {
		return errHistoryChanged
	}
	return err
}
