package bpf

import (
	"errors"
	"fmt"
	"slices"
	"unsafe"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/link"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// The kernel stops the transmit queues of an interface while it adds a clsact qdisc, and drops the packets meanwhile. A tcx program
// needs no qdisc, and outlives its process if it has no link. Only CAP_SYS_ADMIN may read the name of such a program, so an
// alternative name of the interface has its ID.

// ListPersistentProgramIDs returns the IDs of the tcx programs with name that AttachPersistently has added to device.
func ListPersistentProgramIDs(device netlink.Link, name string) (ids []ebpf.ProgramID) {
	for _, alternativeName := range device.Attrs().AltNames {
		var index int
		var id ebpf.ProgramID
		if _, err := fmt.Sscanf(alternativeName, name+"-%d-%d", &index, &id); err == nil && index == device.Attrs().Index {
			ids = append(ids, id)
		}
	}
	return ids
}

// AttachPersistently runs program at the ingress of an interface, also after this process has ended, and replaces the program that an
// earlier process has left. It is a filter if the interface has a qdisc for those, and adds no qdisc.
func AttachPersistently(program *ebpf.Program, interfaceIndex int, options FilterOptions) (PersistentAttachment, error) {
	device, err := netlink.LinkByIndex(interfaceIndex)
	if err != nil {
		return nil, err
	}
	qdiscs, err := netlink.QdiscList(device)
	if err != nil {
		return nil, fmt.Errorf("list the qdiscs: %w", err)
	}
	earlierIDs := ListPersistentProgramIDs(device, options.Name)
	if len(earlierIDs) == 0 && slices.ContainsFunc(qdiscs, func(qdisc netlink.Qdisc) bool { return qdisc.Attrs().Parent == netlink.HANDLE_CLSACT }) {
		return AttachFilter(program, interfaceIndex, Ingress, options)
	}
	info, err := program.Info()
	if err != nil {
		return nil, err
	}
	id, _ := info.ID() // Every kernel with tcx has program IDs.
	attached := unlinkedAttachment{interfaceIndex, id}
	// The name comes first, so that no program remains without one.
	if !slices.Contains(earlierIDs, id) {
		if err := netlink.LinkAddAltName(device, attached.formatName(options.Name)); err != nil {
			return nil, fmt.Errorf("add the alternative name %s: %w", attached.formatName(options.Name), err)
		}
	}
	if !attached.IsAttached() {
		if err := link.RawAttachProgram(link.RawAttachProgramOptions{Target: interfaceIndex, Program: program, Attach: ebpf.AttachTCXIngress, Anchor: link.Tail()}); err != nil {
			return nil, fmt.Errorf("attach the program with tcx: %w", err)
		}
	}
	for _, earlierID := range earlierIDs {
		if earlierID != id {
			err = errors.Join(err, unlinkedAttachment{interfaceIndex, earlierID}.remove(device, options.Name))
		}
	}
	return attached, err
}

// RemovePersistentPrograms undoes each AttachPersistently with name on device.
func RemovePersistentPrograms(device netlink.Link, name string) error {
	err := RemoveIngressFilters(device.Attrs().Index, name)
	for _, id := range ListPersistentProgramIDs(device, name) {
		err = errors.Join(err, unlinkedAttachment{device.Attrs().Index, id}.remove(device, name))
	}
	return err
}

// PersistentAttachment is the result of AttachPersistently.
type PersistentAttachment interface {
	// IsAttached reports whether the program still runs there.
	IsAttached() bool
}

// unlinkedAttachment is a tcx program without a link, at the ingress of an interface.
type unlinkedAttachment struct {
	interfaceIndex int
	programID      ebpf.ProgramID
}

// findProgram returns the programs of the interface, and the index of that of a, or -1.
func (a unlinkedAttachment) findProgram() (listed *link.QueryResult, index int, err error) {
	if listed, err = link.QueryPrograms(link.QueryOptions{Target: a.interfaceIndex, Attach: ebpf.AttachTCXIngress}); err != nil {
		return nil, -1, err
	}
	return listed, slices.IndexFunc(listed.Programs, func(program link.AttachedProgram) bool { return program.ID == a.programID }), nil
}

func (a unlinkedAttachment) IsAttached() bool {
	_, index, _ := a.findProgram()
	return index >= 0
}

// formatName returns the alternative name for a program with name. It must be unique in the network namespace.
func (a unlinkedAttachment) formatName(name string) string {
	return fmt.Sprintf("%s-%d-%d", name, a.interfaceIndex, a.programID)
}

// remove detaches the program, which has name, from device, and deletes its alternative name.
func (a unlinkedAttachment) remove(device netlink.Link, name string) error {
	if err := a.detach(); err != nil {
		return fmt.Errorf("detach the program with ID %d: %w", a.programID, err)
	}
	return netlink.LinkDelAltName(device, a.formatName(name))
}

// detach names the program by its position, because the kernel takes an ID only for a neighbour.
func (a unlinkedAttachment) detach() error {
	listed, index, err := a.findProgram()
	if index < 0 {
		return err
	}
	// link.RawDetachProgram requires the program's file descriptor. This is the start of union bpf_attr.
	attributes := struct {
		interfaceIndex, _, attachType, flags, _, relativeID uint32
		expectedRevision                                    uint64
	}{
		interfaceIndex: uint32(a.interfaceIndex), attachType: unix.BPF_TCX_INGRESS, flags: unix.BPF_F_AFTER, expectedRevision: listed.Revision,
	}
	if index+1 < len(listed.Programs) {
		attributes.flags, attributes.relativeID = unix.BPF_F_BEFORE|unix.BPF_F_ID, uint32(listed.Programs[index+1].ID)
	}
	if _, _, errorNumber := unix.Syscall(unix.SYS_BPF, unix.BPF_PROG_DETACH, uintptr(unsafe.Pointer(&attributes)), unsafe.Sizeof(attributes)); errorNumber != 0 {
		return errorNumber
	}
	return nil
}
