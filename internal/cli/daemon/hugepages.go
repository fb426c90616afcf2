package daemon

import (
	"runtime/debug"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// The parts of the heap for which huge pages are requested. The kernel refills them, so a controller's stays below the
// peak of an import.
const (
	collectorHugeHeapBytes  = 512 << 20
	controllerHugeHeapBytes = 192 << 20
)

// requestHugePages asks for transparent huge pages for heapBytes of the heap and for the program. A node touches each trace rarely, so TLB
// misses take a tenth of its CPU time in a VM. A kernel without the feature refuses, which costs only that time. See
// journal/collector-cpu.md.
func requestHugePages(heapBytes int) {
	// The runtime keeps the mapping of a freed object, with its advice, and allocates from the lowest free address.
	_ = unix.Madvise(make([]byte, heapBytes), unix.MADV_HUGEPAGE)
	debug.FreeOSMemory()
	process, _ := procfs.Self()
	mappings, _ := process.ProcMaps()
	for _, mapping := range mappings {
		if mapping.Inode != 0 && !mapping.Perms.Write && !mapping.Perms.Shared {
			_, _, _ = unix.Syscall(unix.SYS_MADVISE, mapping.StartAddr, mapping.EndAddr-mapping.StartAddr, unix.MADV_COLLAPSE)
		}
	}
}
