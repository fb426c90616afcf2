package store_test

import (
	"errors"
	"slices"
	"testing"

	"github.com/curiocloud/hoptrace/internal/storage/store"
	"github.com/curiocloud/hoptrace/internal/storage/store/storetest"
)

func TestImportApprovesTheInventoryThatItReplaces(t *testing.T) {
	t.Parallel()
	refusal := errors.New("too many NICs would be removed")
	for _, initialCount := range []int{0, 2} {
		for _, result := range []error{nil, refusal} {
			_, client := storetest.StartServer(t, storetest.NewConfig(t))
			s := storetest.Open(t, client)
			if initialCount > 0 {
				importInventory(t, s, "192.0.2.1:7400", initialCount)
			}
			var approvedCounts []int64
			err := importApprovedInventory(t, s, "192.0.2.1:7400", 3, func(replaced *store.Inventory) error {
				if approvedCounts = append(approvedCounts, replaced.Counts.NICCount); len(approvedCounts) > 1 {
					return result
				}
				importInventory(t, s, "192.0.2.1:7400", 50)
				_, err := s.RemoveUnusedGenerations(t.Context(), 0)
				return err
			})
			if expected := []int64{int64(initialCount), 50}; !errors.Is(err, result) || !slices.Equal(approvedCounts, expected) {
				t.Fatalf("err = %v and approvedCounts = %v, expected %v and %v", err, approvedCounts, result, expected)
			}
			current, err := s.ReadInventory(t.Context())
			requireNoError(t, err)
			if expected := map[error]int64{nil: 3, refusal: 50}[result]; current.Counts.NICCount != expected {
				t.Errorf("NICCount = %d after the result %v, expected %d", current.Counts.NICCount, result, expected)
			}
		}
	}
}
