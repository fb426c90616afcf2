package kv

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/curiocloud/hoptrace/internal/storage/store/layout"
)

// Peers gives access to the other members of etcd.
type Peers interface {
	// ReadCopies returns key as each member that answers has it at revision, with nil for one that lacks it. The error is
	// that of the members that do not answer.
	ReadCopies(ctx context.Context, key []byte, revision int64) ([]*mvccpb.KeyValue, error)
	// ReportDamage requests a repair of the member that a damaged value came from. It must not block.
	ReportDamage()
}

// addChecksums returns operation with the stored form of each value that it puts, or compares for equality.
func addChecksums(operation clientv3.Op) clientv3.Op {
	if operation.IsPut() && string(operation.KeyBytes()) != layout.FormatKey {
		operation.WithValueBytes(layout.AppendChecksum(operation.KeyBytes(), operation.ValueBytes()))
	}
	if !operation.IsTxn() {
		return operation
	}
	conditions, successes, failures := operation.Txn()
	conditions, successes, failures = slices.Clone(conditions), slices.Clone(successes), slices.Clone(failures)
	for index := range conditions {
		condition := conditions[index].GetCompare()
		if condition.GetTarget() == etcdserverpb.Compare_VALUE && string(condition.GetKey()) != layout.FormatKey &&
			(condition.GetResult() == etcdserverpb.Compare_EQUAL || condition.GetResult() == etcdserverpb.Compare_NOT_EQUAL) {
			conditions[index] = conditions[index].Clone()
			conditions[index].WithValueBytes(layout.AppendChecksum(condition.GetKey(), condition.GetValue()))
		}
	}
	for _, branch := range [][]clientv3.Op{successes, failures} {
		for index := range branch {
			branch[index] = addChecksums(branch[index])
		}
	}
	return clientv3.OpTxn(conditions, successes, failures)
}

// Execute sends txn without the check of the stored format that Transact makes. It adds the checksums to the values of
// txn, and verifies and removes those of the response; see verifyValue.
func (db *DB) Execute(ctx context.Context, kind RequestKind, txn clientv3.Op) (*clientv3.TxnResponse, error) {
	response, err := db.router.execute(ctx, kind, addChecksums(txn))
	if err == nil {
		err = db.verifyResponse(ctx, txn, (*etcdserverpb.TxnResponse)(response), response.Header.GetRevision())
	}
	if err != nil {
		return nil, err
	}
	return response, nil
}

func (db *DB) verifyResponse(ctx context.Context, txn clientv3.Op, response *etcdserverpb.TxnResponse, revision int64) (err error) {
	_, operations, failures := txn.Txn()
	if !response.GetSucceeded() {
		operations = failures
	}
	for index := 0; index < len(operations) && err == nil; index++ {
		switch operation, result := operations[index], response.Responses[index]; {
		case operation.IsTxn():
			err = db.verifyResponse(ctx, operation, result.GetResponseTxn(), revision)
		case operation.IsGet() && !operation.IsKeysOnly():
			for entries := GetKeyValues(result); len(entries) > 0 && err == nil; entries = entries[1:] {
				entries[0], err = db.verifyValue(ctx, entries[0], cmp.Or(operation.Rev(), revision))
			}
		}
	}
	return err
}

// verifyEvents returns those of events that follow startRevision, with verified values.
func (db *DB) verifyEvents(ctx context.Context, events []*clientv3.Event, startRevision int64) (verified []*clientv3.Event, err error) {
	for _, event := range events {
		if event.Kv.ModRevision <= startRevision {
			continue
		}
		entry := event.Kv
		if event.Type == clientv3.EventTypePut {
			if entry, err = db.verifyValue(ctx, entry, entry.ModRevision); err != nil {
				return nil, err
			}
		}
		verified = append(verified, &clientv3.Event{Type: event.Type, Kv: entry})
	}
	return verified, nil
}

// verifyValue returns stored, which was read at revision, without its checksum. A damaged value is corrected or taken from
// another member. It becomes layout.LostValue only if every member has it damaged; while that is unknown, the error is ErrUnavailable.
func (db *DB) verifyValue(ctx context.Context, stored *mvccpb.KeyValue, revision int64) (*mvccpb.KeyValue, error) {
	value, isIntact := layout.StripChecksum(stored.Key, stored.Value)
	if !isIntact && (string(stored.Key) == layout.FormatKey || stored.ModRevision < db.checksumRevision.Load()) {
		return stored, nil
	}
	var err error
	if !isIntact {
		db.peers.ReportDamage()
		value, err = db.recoverValue(ctx, stored, revision)
		db.damageLog.Do(func() {
			db.logger.Error("the stored data is damaged: a value fails its checksum", "key", fmt.Sprintf("%q", stored.Key),
				"is_recovered", err == nil && string(value) != layout.LostValue)
		})
	}
	// The watchers of an in-process member share stored.
	return &mvccpb.KeyValue{Key: stored.Key, Value: value, CreateRevision: stored.CreateRevision, ModRevision: stored.ModRevision, Version: stored.Version}, err
}

func (db *DB) recoverValue(ctx context.Context, damaged *mvccpb.KeyValue, revision int64) ([]byte, error) {
	// A damaged key is at the wrong place in etcd's index, which only the next start of the member corrects.
	if key, corrected, isCorrected := layout.CorrectBitError(damaged.Key, damaged.Value); isCorrected && bytes.Equal(key, damaged.Key) {
		return corrected[:len(corrected)-layout.ChecksumSize], nil
	}
	ctx, cancel := context.WithTimeout(ctx, SlowHedgeDelay)
	defer cancel()
	copies, err := db.peers.ReadCopies(ctx, damaged.Key, revision)
	for _, other := range copies {
		if other.GetModRevision() != damaged.ModRevision {
			err = fmt.Errorf("its revision is %d, and %d on another member", damaged.ModRevision, other.GetModRevision())
		} else if value, isIntact := layout.StripChecksum(damaged.Key, other.Value); isIntact {
			return value, nil
		}
	}
	if err != nil {
		return nil, fmt.Errorf("%w: key %q fails its checksum, and no other member has supplied it: %s", ErrUnavailable, damaged.Key, err.Error())
	}
	return []byte(layout.LostValue), nil
}

// endpointPeers is the Peers of an external etcd, whose operator repairs it. An in-process client has no endpoints.
type endpointPeers struct{ *router }

func (p endpointPeers) ReportDamage() {}

func (p endpointPeers) ReadCopies(ctx context.Context, key []byte, revision int64) (copies []*mvccpb.KeyValue, err error) {
	addresses, member := p.client.Endpoints(), p.getRoute().endpoint
	results := make(chan attemptResult, len(addresses))
	for range addresses {
		member = p.getNextEndpoint(member)
		go func(member *endpoint) {
			response, err := member.kv.Do(ctx, NewTxn(clientv3.OpGet(string(key), AtRevision(revision)...)))
			results <- attemptResult{response: response.Txn(), err: err}
		}(member)
	}
	for range addresses {
		if result := <-results; result.err == nil {
			copies = append(copies, GetKeyValue(result.response.Responses[0]))
		} else {
			err = errors.Join(err, result.err)
		}
	}
	return copies, err
}
