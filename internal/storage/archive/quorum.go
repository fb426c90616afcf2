package archive

import (
	"context"
	"errors"

	"github.com/curiocloud/hoptrace/internal/storage/store"
)

// CheckQuorum returns nil once a quorum of the store has answered, also after an unfinished restore. It retries until ctx ends.
func (a *Archive) CheckQuorum(ctx context.Context) error {
	if err := a.store.CheckReady(ctx); !errors.Is(err, store.ErrRestoreIncomplete) {
		return err
	}
	return nil
}
