// Package table lays out an inventory as hash tables of buckets, so that a lookup reads a few kilobytes and an
// import writes thousands of values instead of millions. It does no I/O. The hash function, the bucket counts and
// the record encoding are part of the stored format.
package table

import (
	"bytes"
	"encoding/binary"
	"iter"
	"slices"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/encoding/protowire"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// BucketID identifies a bucket among those of all tables. It is less than BucketCount.
type BucketID uint16

// hashTable is a range of bucket IDs.
type hashTable struct{ firstBucket, bucketCount BucketID }

// The switches are in the buckets below SwitchBucketCount, and the networks in the others below TopologyBucketCount.
const (
	SwitchBucketCount   = 256
	networkBucketCount  = 4096
	TopologyBucketCount = SwitchBucketCount + networkBucketCount
	addressBucketCount  = 4096
	vmBucketCount       = 16384
	BucketCount         = TopologyBucketCount + addressBucketCount + vmBucketCount
)

// A bucket is a sequence of records, each a length-prefixed key and a length-prefixed value. Keys may repeat.
var (
	// Switch ID to pb.Switch.
	switchTable = hashTable{0, SwitchBucketCount}
	// Network ID to pb.Network.
	networkTable = hashTable{SwitchBucketCount, networkBucketCount}
	// Fingerprint of a network and an address to the ID of a vmTable bucket that probably holds such a NIC.
	addressTable = hashTable{TopologyBucketCount, addressBucketCount}
	// VM name to pb.NIC, one record for each NIC.
	vmTable = hashTable{BucketCount - vmBucketCount, vmBucketCount}
)

// PublicNetwork is the network ID under which public addresses are found.
const PublicNetwork = ""

// switchScopePrefix and a switch ID are the network ID under which the private addresses of that switch are found. No valid ID has it.
// Only controllers of 0.3.0 read those records, to hide other tenants' rules while a cluster is upgraded.
const switchScopePrefix = "\x00"

func (t hashTable) locateHash(hash uint64) BucketID {
	return t.firstBucket + BucketID(hash%uint64(t.bucketCount))
}

func (t hashTable) locateKey(key string) BucketID { return t.locateHash(xxhash.Sum64String(key)) }

// addressKey is the position of a network and an address in addressTable.
type addressKey struct {
	bucket      BucketID
	fingerprint [4]byte
}

func computeAddressKey(networkID, address string) addressKey {
	hash := xxhash.Sum64String(networkID + "\x00" + address)
	key := addressKey{bucket: addressTable.locateHash(hash)}
	binary.BigEndian.PutUint32(key.fingerprint[:], uint32(hash>>32))
	return key
}

// iterateAddressKeys yields each key of nic in addressTable, with its address.
func iterateAddressKeys(nic *pb.NIC, omitsSwitchScope bool) iter.Seq2[addressKey, string] {
	return func(yield func(addressKey, string) bool) {
		for _, address := range nic.GetAddresses() {
			if !yield(computeAddressKey(nic.GetNetworkId(), address), address) {
				return
			}
			if !omitsSwitchScope && !yield(computeAddressKey(switchScopePrefix+nic.GetSwitchId(), address), address) {
				return
			}
		}
		for _, address := range nic.GetPublicAddresses() {
			if !yield(computeAddressKey(PublicNetwork, address), address) {
				return
			}
		}
	}
}

// findVMBuckets returns the distinct values of the records of bucket, of addressTable, that have fingerprint.
func findVMBuckets(bucket []byte, fingerprint [4]byte) (vmBuckets []BucketID) {
	// Every record has this size, so a substring search replaces the parsing of thousands.
	const recordSize, fingerprintOffset, valueOffset = 8, 1, 6
	for offset := 0; ; offset++ {
		distance := bytes.Index(bucket[offset:], fingerprint[:])
		if distance < 0 {
			return vmBuckets
		}
		if offset += distance; offset%recordSize != fingerprintOffset {
			continue
		}
		if id := BucketID(binary.BigEndian.Uint16(bucket[offset-fingerprintOffset+valueOffset:])); !slices.Contains(vmBuckets, id) {
			vmBuckets = append(vmBuckets, id)
		}
	}
}

func encodeBucketID(id BucketID) []byte { return []byte{byte(id >> 8), byte(id)} }

func appendRecord(bucket []byte, key string, value []byte) []byte {
	return protowire.AppendBytes(protowire.AppendString(bucket, key), value)
}

// iterateRecords yields the keys and values of bucket, whose integrity the store has verified.
func iterateRecords(bucket []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		for rest := bucket; len(rest) > 0; {
			key, keySize := protowire.ConsumeBytes(rest)
			value, valueSize := protowire.ConsumeBytes(rest[max(keySize, 0):])
			if keySize < 0 || valueSize < 0 || !yield(key, value) {
				return
			}
			rest = rest[keySize+valueSize:]
		}
	}
}

// EstimateStoredBytes returns about the compressed size of bucket, which has id. The hashes of addresses hardly compress.
func EstimateStoredBytes(id BucketID, bucket []byte) int {
	if isAddressBucket(id) {
		return len(bucket)
	}
	return len(bucket) * 2 / 5
}
