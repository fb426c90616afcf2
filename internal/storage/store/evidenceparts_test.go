package store_test

import (
	"math/rand/v2"
	"sync"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/curiocloud/hoptrace/internal/storage/store"
	"github.com/curiocloud/hoptrace/internal/storage/store/storetest"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// newLargeVerdictUpdate has byteCount bytes of evidence that do not compress.
func newLargeVerdictUpdate(seed byte, byteCount int) *pb.TraceUpdate {
	update, noise := newVerdictUpdate(true, newHopSite("host-1")), make([]byte, byteCount)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(noise) // Read never fails.
	update.Evidence.Trails = []*pb.Trail{{PacketIds: noise}}
	return update
}

func TestLargeEvidenceOfOneOfTwoDriversIsStored(t *testing.T) {
	t.Parallel()
	_, client := storetest.StartServer(t, storetest.NewConfig(t))
	drivers := []*store.Store{storetest.Open(t, client), storetest.Open(t, client)}
	s := drivers[0]
	for _, byteCount := range []int{500 << 10, 1000 << 10, 3 << 20} {
		tag := createTrace(t, s)
		var expected *pb.Evidence
		var group sync.WaitGroup
		for index, driver := range drivers {
			group.Go(func() {
				update := newLargeVerdictUpdate(byte(index), byteCount)
				update.Finished = false // Otherwise the reply to a second copy of the write does not say that it was applied.
				if _, _, applied, err := driver.UpdateTrace(t.Context(), tag, 1, update); err != nil {
					t.Error(err)
				} else if applied {
					expected = update.GetEvidence()
				}
			})
		}
		group.Wait()
		if actual := getTrace(t, s, tag).GetEvidence(); actual == nil || !proto.Equal(actual, expected) {
			t.Errorf("of %d bytes of evidence, %d are read, expected those of the applied update", byteCount, proto.Size(actual))
		}
	}
}
