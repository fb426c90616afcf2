package store

import (
	"context"
	"crypto/rand"
	"fmt"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/curiocloud/hoptrace/internal/storage/store/kv"
	"github.com/curiocloud/hoptrace/internal/storage/store/layout"
)

// LoadSessionSecret returns the cluster's secret for the cookies of the web page, and creates it if there is none.
func (s *Store) LoadSessionSecret(ctx context.Context) ([]byte, error) {
	for {
		response, err := s.Read(ctx, clientv3.OpGet(layout.SessionSecretKey))
		if err != nil {
			return nil, fmt.Errorf("read the session secret: %w", err)
		}
		if secret := kv.GetValue(response.Responses[0]); len(secret) > 0 {
			return secret, nil
		}
		conditions := []clientv3.Cmp{kv.CompareAbsent(layout.SessionSecretKey)}
		if _, err := s.WriteIf(ctx, kv.InteractiveWrite, conditions, []clientv3.Op{clientv3.OpPut(layout.SessionSecretKey, rand.Text())}); err != nil {
			return nil, fmt.Errorf("create the session secret: %w", err)
		}
	}
}
