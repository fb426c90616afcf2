package table

import (
	"bytes"
	"iter"
	"slices"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// iterateDifference yields the records of bucket that other lacks. No key repeats in either.
func iterateDifference(bucket, other []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		otherValues := map[string][]byte{}
		for key, value := range iterateRecords(other) {
			otherValues[string(key)] = value
		}
		for key, value := range iterateRecords(bucket) {
			if otherValue, found := otherValues[string(key)]; (!found || !bytes.Equal(value, otherValue)) && !yield(key, value) {
				return
			}
		}
	}
}

// CompareSwitches takes two versions of a bucket of switches. A changed switch is in both results.
func CompareSwitches(previous, current []byte) (removedIDs []string, added []*pb.Switch, err error) {
	for switchID := range iterateDifference(previous, current) {
		removedIDs = append(removedIDs, string(switchID))
	}
	var addedRecords []byte
	for switchID, value := range iterateDifference(current, previous) {
		addedRecords = appendRecord(addedRecords, string(switchID), value)
	}
	added, err = appendMessages(added, addedRecords)
	return removedIDs, added, err
}

// TenantIndex maps a tenant to the IDs of its networks. It is derived, and not stored; see journal/address-lookup.md.
type TenantIndex map[string][]string

// ReplaceBucket updates x for a bucket of networks that has changed from previous to current.
func (x TenantIndex) ReplaceBucket(previous, current []byte) {
	for networkID, network := range iterateDifference(previous, current) {
		tenant := getStringField(network, networkTenantField)
		if x[tenant] = slices.DeleteFunc(x[tenant], func(id string) bool { return id == string(networkID) }); len(x[tenant]) == 0 {
			delete(x, tenant)
		}
	}
	for networkID, network := range iterateDifference(current, previous) {
		tenant := getStringField(network, networkTenantField)
		x[tenant] = append(x[tenant], string(networkID))
	}
}

// ListNetworkIDs returns a new slice with the networks of tenants.
func (x TenantIndex) ListNetworkIDs(tenants []string) (networkIDs []string) {
	for _, tenant := range tenants {
		networkIDs = append(networkIDs, x[tenant]...)
	}
	return networkIDs
}
