package hooks

import (
	"bytes"
	"testing"

	"github.com/cilium/ebpf/btf"

	"github.com/curiocloud/hoptrace/internal/testutil/testrequire"
)

func TestKernelWithoutTunnelFlagsIsRefused(t *testing.T) {
	for enumerator, isSupported := range map[string]bool{"BPF_F_TUNINFO_IPV6": false, "BPF_F_TUNINFO_FLAGS": true} {
		builder := &btf.Builder{}
		_, err := builder.Add(&btf.Enum{Size: 4, Values: []btf.EnumValue{{Name: enumerator, Value: 1}}})
		testrequire.NoError(t, err)
		encoded, err := builder.Marshal(nil, nil)
		testrequire.NoError(t, err)
		types, err := btf.LoadSpecFromReader(bytes.NewReader(encoded))
		testrequire.NoError(t, err)
		if err := checkTunnelFlags(types); (err == nil) != isSupported {
			t.Errorf("with only %s the error is %v, expected support: %t", enumerator, err, isSupported)
		}
	}
}
