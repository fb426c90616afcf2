package table

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"testing"

	"github.com/curiocloud/hoptrace/internal/testutil/testrequire"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func TestFindNICsByAddress(t *testing.T) {
	newNIC := func(vm, networkID, address string, publicAddresses ...string) *pb.NIC {
		return &pb.NIC{Vm: vm, Name: "eth0", SwitchId: "host-1", NetworkId: networkID, Addresses: []string{address}, PublicAddresses: publicAddresses}
	}
	nics := []*pb.NIC{
		newNIC("a", "net-0", "10.0.0.1", "203.0.113.1"), newNIC("b", "net-1", "10.0.0.1"), newNIC("c", "net-1", "10.0.0.11"),
		newNIC("d", "net-1", "2001:db8::1", "2001:db8::1"), newNIC("e", "net-1", "10.0.0.3", "203.0.113.2"),
	}
	for index := range 3 * MaxAddressMatchCount {
		nics = append(nics, newNIC(fmt.Sprint("backend-", index), "net-0", "10.0.0.2", "203.0.113.2"))
	}
	buckets, _ := buildBuckets(t, nics...)
	for _, test := range []struct {
		address  string
		scope    AddressScope
		tenants  []string
		expected string
	}{
		{address: "203.0.113.1", expected: "a:public"},
		{address: "::ffff:203.0.113.1", expected: "a:public"},
		{address: "203.0.113.1", scope: AddressScope{Tenant: "tenant-1"}},
		{address: "203.0.113.1", scope: AddressScope{NetworkID: "net-1"}},
		{address: "203.0.113.1", tenants: []string{"tenant-1"}},
		{address: "203.0.113.2", scope: AddressScope{Tenant: "tenant-1"}, expected: "e:public"},
		{address: "2001:db8::1", scope: AddressScope{Tenant: "tenant-1"}, expected: "d:public"},
		{address: "10.0.0.1"},
		{address: "10.0.0.1", scope: AddressScope{Tenant: "tenant-1"}, expected: "b"},
		{address: "10.0.0.1", scope: AddressScope{Tenant: "tenant-"}},
		{address: "10.0.0.1", scope: AddressScope{NetworkID: "net-0"}, expected: "a"},
		{address: "10.0.0.1", scope: AddressScope{NetworkID: "net-0", Tenant: "tenant-1"}},
		{address: "10.0.0.1", tenants: []string{"tenant-0", "tenant-1"}, expected: "a b"},
		{address: "10.0.0.1", tenants: []string{"tenant-1"}, scope: AddressScope{Tenant: "tenant-0"}},
		{address: "10.0.0.1", tenants: []string{"tenant-1"}, scope: AddressScope{NetworkID: "net-0"}},
	} {
		view := newView(buckets)
		view.RestrictToTenants(test.tenants)
		matches, err := view.FindNICsByAddress(t.Context(), netip.MustParseAddr(test.address), test.scope)
		testrequire.NoError(t, err)
		var names []string
		for _, match := range matches {
			names = append(names, match.NIC.GetVm()+map[bool]string{true: ":public"}[match.IsPublic])
		}
		if actual := strings.Join(names, " "); actual != test.expected {
			t.Errorf("%+v: matches are %q", test, actual)
		}
	}
	matches, err := newView(buckets).FindNICsByAddress(t.Context(), netip.MustParseAddr("10.0.0.2"), AddressScope{Tenant: "tenant-0"})
	if len(matches) != MaxAddressMatchCount+1 {
		t.Errorf("%d matches with error %v, expected %d", len(matches), err, MaxAddressMatchCount+1)
	}
}

func TestFingerprintMatchesOnlyAtTheStartOfARecord(t *testing.T) {
	const fingerprint = "\x02\x00\x07\x04"
	var bucket []byte
	// The value of the first record and the key length of the second spell the fingerprint too.
	for _, record := range []struct {
		key   string
		value BucketID
	}{{"abcd", 7}, {fingerprint, 8}, {fingerprint, 8}, {"efgh", 9}, {fingerprint, 10}} {
		bucket = appendRecord(bucket, record.key, encodeBucketID(record.value))
	}
	if found := findVMBuckets(bucket, [4]byte([]byte(fingerprint))); !slices.Equal(found, []BucketID{8, 10}) {
		t.Errorf("buckets = %v, expected 8 and 10", found)
	}
}

func TestEqualAddressOfAnotherNetworkIsNoDestination(t *testing.T) {
	newNIC := func(vm, networkID, address string, publicAddresses ...string) *pb.NIC {
		return &pb.NIC{Vm: vm, Name: "eth0", SwitchId: "host-1", NetworkId: networkID, Addresses: []string{address}, PublicAddresses: publicAddresses}
	}
	buckets, _ := buildBuckets(t, newNIC("own", "net-0", "10.0.0.1"), newNIC("other", "net-1", "10.0.0.1", "203.0.113.1"), newNIC("peer", "net-1", "10.1.0.1"))
	for _, test := range []struct {
		port, address string
		isTranslated  bool
		expected      pb.AddressOwner
	}{
		{"own/eth0", "10.0.0.1", false, pb.AddressOwner_owned_by_port},
		{"other/eth0", "10.0.0.1", false, pb.AddressOwner_owned_by_other_nic},
		{"other/eth0", "10.0.0.1", true, pb.AddressOwner_owned_by_port},
		{"peer/eth0", "10.1.0.1", false, pb.AddressOwner_owned_by_port},
		{"external", "203.0.113.1", false, pb.AddressOwner_owned_as_public_address},
		{"external", "10.1.0.1", false, pb.AddressOwner_owned_by_no_nic},
	} {
		if owner, err := newView(buckets).FindAddressOwner(t.Context(), "net-0", test.port, netip.MustParseAddr(test.address), test.isTranslated); owner != test.expected || err != nil {
			t.Errorf("FindAddressOwner(%+v) = %s, %v", test, owner, err)
		}
	}
}
