package nftrace_test

import (
	"testing"

	"github.com/curiocloud/hoptrace/internal/datapath/linux/nftrace"
	"github.com/curiocloud/hoptrace/internal/lab/realnet/netns"
	"github.com/curiocloud/hoptrace/internal/lab/realnet/switchtest"
)

func TestOnlyAMirrorActionIsAMirror(t *testing.T) {
	if err := netns.CheckRequirements("tc"); err != nil {
		t.Skipf("cannot run tc in a namespace: %v", err)
	}
	for _, mode := range []string{"mirror", "redirect"} {
		host, finder := switchtest.CreateNamespace(t), nftrace.MarkReaderFinder{SocketMarkMask: 0xffff0000}
		_, err := host.Run(nil, "sh", "-ec", "tc qdisc add dev lo clsact; tc filter add dev lo ingress u32 match u32 0 0 action mirred egress "+mode+" dev lo")
		switchtest.RequireSuccess(t, err, host.Do(func() error {
			_, err := finder.FindReader(t.Context())
			return err
		}))
		if finder.HasMirror != (mode == "mirror") {
			t.Errorf("HasMirror is %t for the action %s", finder.HasMirror, mode)
		}
	}
}
