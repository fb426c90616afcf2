package store_test

import (
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/proto"

	"github.com/curiocloud/hoptrace/internal/storage/store/layout"
	"github.com/curiocloud/hoptrace/internal/storage/store/storetest"
)

func TestStoreOfFormat3OpensAndGetsChecksums(t *testing.T) {
	t.Parallel()
	_, sourceClient := storetest.StartServer(t, storetest.NewConfig(t))
	source := storetest.Open(t, sourceClient)
	importInventory(t, source, "127.0.0.1:7000", 300)
	tag := createTrace(t, source)
	applyUpdates(t, source, tag, newVerdictUpdate(false), newLateUpdate(3))
	stored, err := sourceClient.Get(t.Context(), layout.RootPrefix, clientv3.WithPrefix(), clientv3.WithSort(clientv3.SortByModRevision, clientv3.SortAscend))
	requireNoError(t, err)

	_, client := storetest.StartServer(t, storetest.NewConfig(t))
	for _, entry := range stored.Kvs {
		value, _ := layout.StripChecksum(entry.Key, entry.Value)
		if string(entry.Key) == layout.FormatKey {
			value = []byte("3")
		}
		if string(entry.Key) != layout.ChecksumStartKey {
			_, err := client.Put(t.Context(), string(entry.Key), string(value))
			requireNoError(t, err)
		}
	}
	s := storetest.Open(t, client)
	checkContent := func() {
		if actual, expected := getTrace(t, s, tag), getTrace(t, source, tag); !proto.Equal(actual, expected) {
			t.Errorf("trace = %v, expected %v", actual, expected)
		}
		if nic, err := storetest.GetNIC(t.Context(), s, "vm-299", "eth0"); !proto.Equal(nic, newNIC(299)) {
			t.Errorf("NIC = %v with error %v, expected %v", nic, err, newNIC(299))
		}
	}
	checkContent()
	storetest.WaitUntil(t, "the inventory has checksums", func() bool {
		// The range has the buckets, the generation and the head.
		response, err := client.Get(t.Context(), layout.BucketPrefix, clientv3.WithRange(layout.InventoryKey+"\x00"))
		requireNoError(t, err)
		for _, entry := range response.Kvs {
			if _, isIntact := layout.StripChecksum(entry.Key, entry.Value); !isIntact {
				return false
			}
		}
		return len(response.Kvs) > 300
	})
	s = storetest.Open(t, client)
	checkContent()
	createTrace(t, s)
}
