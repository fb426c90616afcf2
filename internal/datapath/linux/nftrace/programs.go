package nftrace

import (
	"errors"
	"fmt"
	"net"
	"slices"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/link"
	"golang.org/x/sys/unix"
)

// Only CAP_SYS_ADMIN may read the instructions of another process's eBPF program, so each one counts as a reader of all bits.

// attachTypes are the hooks of an interface whose programs are no tc filters.
var attachTypes = []ebpf.AttachType{ebpf.AttachTCXIngress, ebpf.AttachTCXEgress, ebpf.AttachNetkitPrimary, ebpf.AttachNetkitPeer}

// readPrograms finds the eBPF programs of others on the interfaces, and the indexes of SafeInterfaces.
func (f *MarkReaderFinder) readPrograms() error {
	interfaces, err := net.Interfaces()
	if err != nil {
		return fmt.Errorf("list the interfaces: %w", err)
	}
	var uses []markUse
	f.safeIndexes = nil
	for _, listed := range interfaces {
		if slices.Contains(f.SafeInterfaces, listed.Name) {
			f.safeIndexes = append(f.safeIndexes, listed.Index)
			continue
		}
		for _, attachType := range attachTypes {
			result, err := link.QueryPrograms(link.QueryOptions{Target: listed.Index, Attach: attachType})
			if isHookMissing(err) {
				continue
			} else if err != nil {
				return fmt.Errorf("list the eBPF programs of %s: %w", listed.Name, err)
			}
			for _, program := range result.Programs {
				uses = appendUse(uses, fmt.Sprintf("the eBPF program with ID %d on %s", program.ID, listed.Name), markUse{isReader: !slices.Contains(f.OwnProgramIDs, program.ID)})
			}
		}
	}
	f.programUses = uses
	return nil
}

// isHookMissing reports whether err means that the kernel or the interface lacks the hook, or that the interface is gone.
func isHookMissing(err error) bool {
	return errors.Is(err, unix.EINVAL) || errors.Is(err, unix.ENXIO) || errors.Is(err, unix.ENODEV) || errors.Is(err, unix.EACCES)
}
