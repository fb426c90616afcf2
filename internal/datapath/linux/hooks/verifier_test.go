package hooks

import (
	"flag"
	"os"
	"testing"

	"github.com/curiocloud/hoptrace/internal/lab/realnet/qemu"
	"github.com/curiocloud/hoptrace/internal/testutil/testrequire"
)

var isInMachine = flag.Bool("in-machine", false, "set by TestProgramsLoadOnEveryKernel for the test binary in a virtual machine")

// The verifier of Linux 6.1 may take a hundred times as many steps as a recent one.
func TestProgramsLoadOnEveryKernel(t *testing.T) {
	if *isInMachine {
		h, err := Load(Config{SocketMarkMask: 0xFFFF0000, RingBytes: 1 << 20, FingerprintCount: testFingerprintCount, ReportsUpcalls: true})
		testrequire.NoError(t, err)
		_, err = h.LoadDropCounter(func(string) bool { return true })
		testrequire.NoError(t, err)
		testrequire.NoError(t, h.Close())
		return
	}
	kernels, err := qemu.ListKernels()
	if err != nil {
		t.Skipf("cannot boot a virtual machine: %v", err)
	}
	binary, err := os.Executable()
	testrequire.NoError(t, err)
	for _, kernel := range kernels {
		t.Run(kernel.String(), func(t *testing.T) {
			testrequire.NoError(t, kernel.Run(t.Context(), t.TempDir(), nil, t.Output(), binary, "-test.run=^TestProgramsLoadOnEveryKernel$", "-in-machine"))
		})
	}
}
