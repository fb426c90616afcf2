package linux_test

import (
	"errors"
	"net"
	"strings"
	"testing"

	"github.com/cilium/ebpf"

	"github.com/curiocloud/hoptrace/internal/datapath/linux/bpf"
	"github.com/curiocloud/hoptrace/internal/lab/realnet/linuxhost"
)

func TestAgentRemovesTheFilterOfAnEarlierRelease(t *testing.T) {
	for name, qdiscOptions := range map[string]string{"own block": "", "shared block": "ingress_block 7"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startSwitch(t)
			requireSuccess(t, f.runTC("qdisc del dev "+linuxhost.TunnelInterface+" clsact"), f.runTC("qdisc add dev "+linuxhost.TunnelInterface+" "+qdiscOptions+" clsact"))
			program, err := bpf.LoadProgram(ebpf.ProgramSpec{Name: "empty", Type: ebpf.SchedCLS}, func(b *bpf.Builder) { b.Return(bpf.Continue) })
			requireSuccess(t, err)
			defer program.Close()
			requireSuccess(t, f.host.Do(func() error {
				tunnel, err := net.InterfaceByName(linuxhost.TunnelInterface)
				if err != nil {
					return err
				}
				for _, filterName := range []string{"other", "hoptrace-marks", "hoptrace"} {
					_, attachError := bpf.AttachFilter(program, tunnel.Index, bpf.Ingress, bpf.FilterOptions{Name: filterName, Priorities: []uint16{8, 9, 10}, AllowsSharedBlock: true})
					err = errors.Join(err, attachError)
				}
				return err
			}))
			f.startAgent(t)
			connectCollector(t, f.Dial)
			filters, err := f.host.Run(nil, "tc", "filter", "show", "dev", linuxhost.TunnelInterface, "ingress")
			if requireSuccess(t, err); strings.Contains(filters, "hoptrace") || !strings.Contains(filters, "other") {
				t.Errorf("the tunnel's filters are %q, expected only the filter other", filters)
			}
		})
	}
}
