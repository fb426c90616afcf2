package kv

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"testing"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/curiocloud/hoptrace/internal/storage/store/layout"
)

const testKey, testValue, testRevision = "/hoptrace/key", "the value", 7

// fakePeers has the copies of the other members.
type fakePeers struct {
	copies      []*mvccpb.KeyValue
	err         error
	reportCount int
}

func (p *fakePeers) ReadCopies(context.Context, []byte, int64) ([]*mvccpb.KeyValue, error) {
	return p.copies, p.err
}
func (p *fakePeers) ReportDamage() { p.reportCount++ }

// makeEntry returns the stored form of testValue, with a bit flipped in each of its first flippedCount bytes.
func makeEntry(flippedCount int, revision int64) *mvccpb.KeyValue {
	value := layout.AppendChecksum([]byte(testKey), []byte(testValue))
	for index := range flippedCount {
		value[index] ^= 1
	}
	return &mvccpb.KeyValue{Key: []byte(testKey), Value: value, ModRevision: revision}
}

func TestVerifyValue(t *testing.T) {
	intact, damaged := makeEntry(0, testRevision), makeEntry(3, testRevision)
	withoutChecksum := &mvccpb.KeyValue{Key: []byte(testKey), Value: []byte(testValue), ModRevision: testRevision}
	for _, testCase := range []struct {
		name   string
		stored *mvccpb.KeyValue
		peers  fakePeers
		// checksumRevision is the first at which every value has a checksum.
		checksumRevision    int64
		expectedValue       string
		expectedError       error
		expectedReportCount int
	}{
		{name: "intact", stored: intact, expectedValue: testValue},
		{name: "one flipped bit is corrected", stored: makeEntry(1, testRevision), expectedValue: testValue, expectedReportCount: 1},
		{name: "a peer supplies it", stored: damaged, peers: fakePeers{copies: []*mvccpb.KeyValue{damaged, intact}}, expectedValue: testValue, expectedReportCount: 1},
		{name: "every copy is damaged", stored: damaged, peers: fakePeers{copies: []*mvccpb.KeyValue{damaged}}, expectedValue: layout.LostValue, expectedReportCount: 1},
		{name: "a peer does not answer", stored: damaged, peers: fakePeers{err: context.DeadlineExceeded}, expectedError: ErrUnavailable, expectedReportCount: 1},
		{name: "a peer has another revision", stored: damaged, peers: fakePeers{copies: []*mvccpb.KeyValue{makeEntry(0, testRevision-1)}}, expectedError: ErrUnavailable, expectedReportCount: 1},
		{name: "written before the checksums", stored: withoutChecksum, checksumRevision: testRevision + 1, expectedValue: testValue},
		{name: "without a checksum since then", stored: withoutChecksum, checksumRevision: testRevision, expectedValue: layout.LostValue, expectedReportCount: 1},
	} {
		db := &DB{peers: &testCase.peers, logger: slog.New(slog.DiscardHandler)}
		db.checksumRevision.Store(testCase.checksumRevision)
		storedValue := bytes.Clone(testCase.stored.Value)
		verified, err := db.verifyValue(t.Context(), testCase.stored, testRevision)
		if !errors.Is(err, testCase.expectedError) || string(verified.GetValue()) != testCase.expectedValue || testCase.peers.reportCount != testCase.expectedReportCount {
			t.Errorf("%s: value = %q, error = %v and %d reports of damage, expected %q, %v and %d", testCase.name,
				verified.GetValue(), err, testCase.peers.reportCount, testCase.expectedValue, testCase.expectedError, testCase.expectedReportCount)
		}
		if !bytes.Equal(testCase.stored.Value, storedValue) {
			t.Errorf("%s: the stored entry, which watchers share, was changed", testCase.name)
		}
	}
}

func TestAddChecksumsCoversNestedPutsAndComparisons(t *testing.T) {
	put := clientv3.OpPut(testKey, testValue)
	nested := clientv3.OpTxn([]clientv3.Cmp{clientv3.Compare(clientv3.Value(testKey), "=", testValue)}, nil, []clientv3.Op{put})
	_, operations, _ := addChecksums(clientv3.OpTxn(nil, []clientv3.Op{put, nested, clientv3.OpPut(layout.FormatKey, layout.FormatVersion)}, nil)).Txn()
	conditions, _, failures := operations[1].Txn()
	expected := makeEntry(0, testRevision).Value
	for name, actual := range map[string][]byte{"put": operations[0].ValueBytes(), "comparison": conditions[0].GetCompare().GetValue(), "nested put": failures[0].ValueBytes()} {
		if !bytes.Equal(actual, expected) {
			t.Errorf("%s has the value %q, expected %q", name, actual, expected)
		}
	}
	if format := string(operations[2].ValueBytes()); format != layout.FormatVersion {
		t.Errorf("the format key has the value %q, expected %q, which every release can read", format, layout.FormatVersion)
	}
}
