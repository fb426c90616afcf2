package wiretap

import (
	"errors"
	"net/netip"
	"os"
	"slices"
	"testing"

	"github.com/curiocloud/hoptrace/agent"
	"github.com/curiocloud/hoptrace/internal/lab/realnet/netns"
)

const loopbackIndex = 1

func listNetworks(first uint32, count int) []uint32 {
	networks := make([]uint32, count)
	for index := range networks {
		networks[index] = first + uint32(index)
	}
	return networks
}

func TestLargestFilterSelectsEachOfItsNetworks(t *testing.T) {
	frame, others := buildFrame("192.0.2.1", false, 0, nil), listNetworks(innerTuple.Network+1, maxFilterNetworkCount)
	if isSelected(t, selectNetworks(others), frame) {
		t.Errorf("the filter of %d other networks selects network %d", len(others), innerTuple.Network)
	}
	for index := range others {
		networks := slices.Clone(others)
		if networks[index] = innerTuple.Network; !isSelected(t, selectNetworks(networks), frame) {
			t.Errorf("the filter does not select its network at index %d", index)
		}
	}
}

func TestLargestFilterCanBeReplacedWithinTheMemoryLimitOfLinux61(t *testing.T) {
	if err := netns.CheckRequirements(); err != nil {
		t.Skipf("cannot open a packet socket in a namespace: %v", err)
	}
	namespace, err := netns.New()
	if err != nil {
		t.Fatal(err)
	}
	defer namespace.Close()
	// A kernel whose namespaces lack the parameter has this default.
	if err := namespace.SetParameter("core/optmem_max", "20480"); err != nil && !errors.Is(err, os.ErrNotExist) {
		t.Fatal(err)
	}
	if err := namespace.Do(func() error {
		tap, err := Open(loopbackIndex, selectNetworks(listNetworks(1, maxFilterNetworkCount)))
		if err != nil {
			return err
		}
		defer tap.Close()
		var pairs []agent.FingerprintScope
		for _, network := range listNetworks(1, maxFilterPairCount) {
			// The kernel needs two instructions to compare with a value of 2^31 or more.
			pairs = append(pairs, agent.FingerprintScope{Network: network, LowAddress: netip.MustParseAddr("0.0.0.1"), HighAddress: netip.MustParseAddr("192.0.2.1")})
		}
		return errors.Join(tap.SetFilter(selectNetworks(listNetworks(1<<23, maxFilterNetworkCount))), tap.SetFilter(SelectScopes(pairs)), tap.SetFilter(SelectScopes(pairs)))
	}); err != nil {
		t.Fatal(err)
	}
	// The filter for marks is never replaced.
	if err := namespace.Do(func() error {
		tap, err := Open(loopbackIndex, SelectMarks())
		if err == nil {
			tap.Close()
		}
		return err
	}); err != nil {
		t.Fatal(err)
	}
}
