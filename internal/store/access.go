package store

import (
	"fmt"
	"slices"

	"go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/curiocloud/hoptrace/internal/store/layout"
)

// The prefixes of the keys that a collector puts and deletes.
var (
	collectorPutPrefixes    = []string{layout.ActivePrefix, layout.VerdictPrefix, layout.EvidencePrefix, layout.LatePrefix, layout.OutcomePrefix, layout.LossPrefix, layout.CollectorPrefix}
	collectorDeletePrefixes = []string{layout.ActivePrefix, layout.CollectorPrefix}
)

// AuthorizeCollectorTxn returns an error if either branch of txn has a write that a collector does not need.
func AuthorizeCollectorTxn(txn *etcdserverpb.TxnRequest) error {
	// A collector may be the first to open an empty store.
	isStoreEmpty := slices.ContainsFunc(txn.GetCompare(), func(condition *etcdserverpb.Compare) bool {
		return condition.GetTarget() == etcdserverpb.Compare_CREATE && condition.GetResult() == etcdserverpb.Compare_EQUAL &&
			condition.GetCreateRevision() == 0 && string(condition.GetKey()) == layout.FormatKey && len(condition.GetRangeEnd()) == 0
	})
	for branchIndex, operations := range [][]*etcdserverpb.RequestOp{txn.GetSuccess(), txn.GetFailure()} {
		for _, operation := range operations {
			if err := authorizeCollectorOperation(operation, isStoreEmpty && branchIndex == 0); err != nil {
				return err
			}
		}
	}
	return nil
}

func authorizeCollectorOperation(operation *etcdserverpb.RequestOp, isStoreEmpty bool) error {
	if put := operation.GetRequestPut(); put != nil {
		isInitialization := isStoreEmpty && (string(put.GetKey()) == layout.FormatKey || string(put.GetKey()) == layout.TagSpaceKey)
		if !isInitialization && !hasAnyPrefix(put.GetKey(), collectorPutPrefixes) {
			return fmt.Errorf("a collector may not put the key %.80q", put.GetKey())
		}
	}
	if deletion := operation.GetRequestDeleteRange(); deletion != nil &&
		(len(deletion.GetRangeEnd()) > 0 || !hasAnyPrefix(deletion.GetKey(), collectorDeletePrefixes)) {
		return fmt.Errorf("a collector may not delete the key %.80q with range_end %.80q", deletion.GetKey(), deletion.GetRangeEnd())
	}
	if nested := operation.GetRequestTxn(); nested != nil {
		return AuthorizeCollectorTxn(nested)
	}
	return nil
}

func hasAnyPrefix(key []byte, prefixes []string) bool {
	return slices.ContainsFunc(prefixes, func(prefix string) bool { return string(key[:min(len(key), len(prefix))]) == prefix })
}
