package table

import (
	"bytes"
	"context"
	"fmt"
	"net/netip"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// View reads one unchanging version of an inventory, and keeps each bucket that it has read. It is not safe for
// concurrent use.
type View struct {
	source  BucketSource
	buckets map[BucketID][]byte
	// tenants is nil unless RestrictToTenants has set it.
	tenants          []string
	omitsSwitchScope bool
}

// BucketSource reads the buckets of one version of an inventory. An absent bucket is empty.
type BucketSource interface {
	// ReadBuckets returns one bucket for each of ids.
	ReadBuckets(ctx context.Context, ids ...BucketID) ([][]byte, error)
	// ListNetworkIDs returns the networks of tenants, in this version or in a later one.
	ListNetworkIDs(ctx context.Context, tenants []string) ([]string, error)
	// ScanBuckets passes the buckets from firstID up to endID to visit, in order. It may skip empty ones, and is safe for
	// concurrent use.
	ScanBuckets(ctx context.Context, firstID, endID BucketID, visit func(BucketID, []byte) error) error
}

// NewView returns a View of the buckets of source.
func NewView(source BucketSource) *View {
	return &View{source: source, buckets: map[BucketID][]byte{}}
}

// RestrictToTenants hides the NICs of all other tenants from ListNICs and FindNICsByAddress. Nil hides none.
func (v *View) RestrictToTenants(tenants []string) { v.tenants = tenants }

// GetSwitch returns nil if there is no such switch.
func (v *View) GetSwitch(ctx context.Context, id string) (*pb.Switch, error) {
	matches, err := findMessages[pb.Switch](ctx, v, switchTable.locateKey(id), matchKey(id))
	if len(matches) == 0 {
		return nil, err
	}
	return matches[0], nil
}

// GetNetwork returns nil if there is no such network.
func (v *View) GetNetwork(ctx context.Context, id string) (*pb.Network, error) {
	matches, err := findMessages[pb.Network](ctx, v, networkTable.locateKey(id), matchKey(id))
	if len(matches) == 0 {
		return nil, err
	}
	return matches[0], nil
}

// LocateVM returns the bucket that has the NICs of vm.
func LocateVM(vm string) BucketID { return vmTable.locateKey(vm) }

// LoadVMs reads the NICs of vms and their networks in few requests, for later calls of ListNICs and GetNetwork.
func (v *View) LoadVMs(ctx context.Context, vms []string) error {
	var vmBucketIDs, networkBucketIDs []BucketID
	for _, vm := range vms {
		vmBucketIDs = append(vmBucketIDs, vmTable.locateKey(vm))
	}
	if err := v.loadBuckets(ctx, vmBucketIDs...); err != nil {
		return err
	}
	for _, vm := range vms {
		nics, err := v.ListNICs(ctx, vm)
		if err != nil {
			return err
		}
		for _, nic := range nics {
			networkBucketIDs = append(networkBucketIDs, networkTable.locateKey(nic.GetNetworkId()))
		}
	}
	return v.loadBuckets(ctx, networkBucketIDs...)
}

// ListNICs returns the NICs of vm, ordered by name. It returns none if there is no such VM.
func (v *View) ListNICs(ctx context.Context, vm string) ([]*pb.NIC, error) {
	nics, err := findMessages[pb.NIC](ctx, v, vmTable.locateKey(vm), matchKey(vm))
	slices.SortFunc(nics, func(a, b *pb.NIC) int { return strings.Compare(a.GetName(), b.GetName()) })
	if v.tenants == nil || err != nil {
		return nics, err
	}
	var visible []*pb.NIC
	for _, nic := range nics {
		network, err := v.GetNetwork(ctx, nic.GetNetworkId())
		if err != nil {
			return nil, err
		}
		if slices.Contains(v.tenants, network.GetTenant()) {
			visible = append(visible, nic)
		}
	}
	return visible, nil
}

// FindNICs returns every NIC that has address in the network, which may be PublicNetwork.
func (v *View) FindNICs(ctx context.Context, networkID string, address netip.Addr) ([]*pb.NIC, error) {
	var nics []*pb.NIC
	err := v.visitNICs(ctx, networkID, address, func(nic *pb.NIC) (bool, error) {
		nics = append(nics, nic)
		return false, nil
	})
	return nics, err
}

// FindTenantNICs returns the NICs that have the private address in a network of tenants, and those of tenants that have it as a public one.
func (v *View) FindTenantNICs(ctx context.Context, tenants []string, address netip.Addr) (nics []*pb.NIC, err error) {
	networkIDs, err := v.listNetworkIDs(ctx, tenants)
	searchedIDs := append([]string{PublicNetwork}, networkIDs...)
	if err == nil {
		err = v.loadAddressBuckets(ctx, searchedIDs, address)
	}
	for index := 0; index < len(searchedIDs) && err == nil; index++ {
		err = v.visitNICs(ctx, searchedIDs[index], address, func(nic *pb.NIC) (bool, error) {
			network, err := v.GetNetwork(ctx, nic.GetNetworkId())
			if network != nil && slices.Contains(tenants, network.GetTenant()) {
				nics = append(nics, nic)
			}
			return false, err
		})
	}
	return nics, err
}

// visitNICs calls visit for each NIC that has address in the network, until visit is done or fails.
func (v *View) visitNICs(ctx context.Context, networkID string, address netip.Addr, visit func(*pb.NIC) (isDone bool, err error)) error {
	text := address.String()
	key := computeAddressKey(networkID, text)
	bucket, err := v.loadBucket(ctx, key.bucket)
	if err != nil {
		return err
	}
	for _, vmBucket := range findVMBuckets(bucket, key.fingerprint) {
		// The substring search avoids decoding the other NICs of the bucket.
		candidates, err := findMessages[pb.NIC](ctx, v, vmBucket, func(_, value []byte) bool { return bytes.Contains(value, []byte(text)) })
		if err != nil {
			return err
		}
		for _, nic := range candidates {
			if networkID == PublicNetwork && slices.Contains(nic.GetPublicAddresses(), text) ||
				networkID == nic.GetNetworkId() && slices.Contains(nic.GetAddresses(), text) {
				if isDone, err := visit(nic); isDone || err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// ListSwitches returns all switches, in no order.
func (v *View) ListSwitches(ctx context.Context) (switches []*pb.Switch, err error) {
	err = v.source.ScanBuckets(ctx, 0, SwitchBucketCount, func(_ BucketID, bucket []byte) (err error) {
		switches, err = appendMessages(switches, bucket)
		return err
	})
	return switches, err
}

func (v *View) loadBucket(ctx context.Context, id BucketID) ([]byte, error) {
	err := v.loadBuckets(ctx, id)
	return v.buckets[id], err
}

// loadBuckets reads those of ids that v lacks. It may reorder ids.
func (v *View) loadBuckets(ctx context.Context, ids ...BucketID) error {
	slices.Sort(ids)
	ids = slices.DeleteFunc(slices.Compact(ids), func(id BucketID) bool {
		_, isLoaded := v.buckets[id]
		return isLoaded
	})
	if len(ids) == 0 {
		return nil
	}
	buckets, err := v.source.ReadBuckets(ctx, ids...)
	for index, bucket := range buckets {
		v.buckets[ids[index]] = bucket
	}
	return err
}

type recordFilter func(key, value []byte) bool

func matchKey(expectedKey string) recordFilter {
	return func(key, _ []byte) bool { return string(key) == expectedKey }
}

// messagePointer is the pointer to the generated struct T.
type messagePointer[T pb.Switch | pb.Network | pb.NIC] interface {
	*T
	proto.Message
}

func findMessages[T pb.Switch | pb.Network | pb.NIC, P messagePointer[T]](
	ctx context.Context, view *View, id BucketID, matches recordFilter,
) ([]P, error) {
	bucket, err := view.loadBucket(ctx, id)
	if err != nil {
		return nil, err
	}
	return decodeMessages[T, P](bucket, matches)
}

func decodeMessages[T pb.Switch | pb.Network | pb.NIC, P messagePointer[T]](bucket []byte, matches recordFilter) ([]P, error) {
	var messages []P
	for key, value := range iterateRecords(bucket) {
		if !matches(key, value) {
			continue
		}
		message := P(new(T))
		if err := proto.Unmarshal(value, message); err != nil {
			return nil, fmt.Errorf("decode inventory entry %q: %w", key, err)
		}
		messages = append(messages, message)
	}
	return messages, nil
}
