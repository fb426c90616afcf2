// Package qemu runs a program under a distribution's kernel, in a virtual machine without acceleration or a network. The
// machine sees the host's files, and what it writes stays in its memory. A warning of its kernel is a failure.
package qemu

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"syscall"
)

// RootVariable names the directory whose boot and lib/modules hold the kernels. It defaults to the root directory.
const RootVariable = "HOPTRACE_KERNEL_ROOT"

// MaxCPUCount is the number of CPUs of a virtual machine, if the host has as many.
const MaxCPUCount = 4

const (
	program = "qemu-system-x86_64"
	// Emulation is slow for copies by byte, which the kernel chooses with erms or fsrm, and for five levels of page tables.
	processorModel = "max,erms=off,fsrm=off,la57=off"
	exitText       = "the program has exited with status "
	// When one emulated processor patches the kernel's code, QEMU may let another execute the breakpoint after its removal.
	// The kernel then panics with staleBreakpointText, and the machine is booted again, at most maxBootCount times in all.
	staleBreakpointText = "int3: 0000 [#1]"
	maxBootCount        = 3
	// initScript is completed with the modules, the working directory and the command.
	// Linux 6.12 warns when it first copies a Geneve option, such as that of OVN, to tunnel metadata, so those warnings are ignored.
	initScript = `#!/busybox sh
for module in %s; do /busybox insmod /$module; done
/busybox mkdir /lower /upper /work /host
/busybox mount -t 9p -o trans=virtio,version=9p2000.L,msize=524288,cache=loose,ro host /lower
/busybox mount -t overlay -o lowerdir=/lower,upperdir=/upper,workdir=/work overlay /host
/busybox mount -t proc proc /host/proc
/busybox mount -t sysfs sysfs /host/sys
/busybox mount -t devtmpfs devtmpfs /host/dev
/busybox mount -t tmpfs tmpfs /host/run
/busybox dmesg -c >/boot.log
export PATH=/usr/sbin:/usr/bin:/sbin:/bin TMPDIR=/run HOME=/run
/busybox chroot /host /usr/bin/env --chdir=%s %s
status=$?
if /busybox dmesg | /busybox grep WARNING: | /busybox grep -v -e include/net/ip_tunnels.h -e validate_and_copy_set_tun; then echo "BUG: the kernel has logged a warning"; status=1; fi
echo "` + exitText + `$status"
/busybox poweroff -f
`
)

var versionPattern = regexp.MustCompile(`^vmlinuz-((\d+)\.(\d+).*)$`)

// Kernel is an installed kernel.
type Kernel struct {
	root, release string
	Major, Minor  int
}

func (k Kernel) String() string { return fmt.Sprintf("%d.%d", k.Major, k.Minor) }

// ListKernels returns one kernel of each version, or why this machine cannot boot any.
func ListKernels() ([]Kernel, error) {
	if runtime.GOARCH != "amd64" {
		return nil, fmt.Errorf("the architecture is %s, expected amd64", runtime.GOARCH)
	}
	for _, name := range []string{program, "busybox", "cpio", "modprobe"} {
		if _, err := exec.LookPath(name); err != nil {
			return nil, fmt.Errorf("the program %s is not installed", name)
		}
	}
	root := cmp.Or(os.Getenv(RootVariable), "/")
	entries, _ := os.ReadDir(filepath.Join(root, "boot")) // A missing directory has no kernel.
	var kernels []Kernel
	for _, entry := range slices.Backward(entries) {
		if groups := versionPattern.FindStringSubmatch(entry.Name()); groups != nil {
			major, majorError := strconv.Atoi(groups[2])
			minor, minorError := strconv.Atoi(groups[3])
			if errors.Join(majorError, minorError) == nil && !slices.ContainsFunc(kernels, func(k Kernel) bool { return k.Major == major && k.Minor == minor }) {
				kernels = append(kernels, Kernel{root, groups[1], major, minor})
			}
		}
	}
	if len(kernels) == 0 {
		return nil, fmt.Errorf("%s has no kernel; install one, or unpack one and set %s", filepath.Join(root, "boot"), RootVariable)
	}
	return kernels, nil
}

func runInDirectory(directory string, arguments ...string) (string, error) {
	var errorOutput bytes.Buffer
	command := exec.Command(arguments[0], arguments[1:]...)
	command.Dir, command.Stderr = directory, &errorOutput
	output, err := command.Output()
	if err != nil {
		return "", fmt.Errorf("%s: %s: %w", command, &errorOutput, err)
	}
	return string(output), nil
}

func quoteWords(words ...string) string {
	var quoted []string
	for _, word := range words {
		quoted = append(quoted, "'"+strings.ReplaceAll(word, "'", `'\''`)+"'")
	}
	return strings.Join(quoted, " ")
}

// buildInitialFiles writes the initramfs "initrd" to directory. The machine cannot load a module later.
func (k Kernel) buildInitialFiles(directory string, modules, arguments []string) error {
	dependencies, err := runInDirectory(directory, slices.Concat(
		[]string{"modprobe", "--dirname", k.root, "--set-version", k.release, "--show-depends", "--all", "virtio_pci", "9pnet_virtio", "9p", "overlay"}, modules)...)
	if err != nil {
		return err
	}
	busybox, lookupError := exec.LookPath("busybox")
	workingDirectory, err := os.Getwd()
	if err := errors.Join(lookupError, err); err != nil {
		return err
	}
	paths, names := []string{busybox}, []string{}
	for line := range strings.Lines(dependencies) {
		if fields := strings.Fields(line); fields[0] == "insmod" && !slices.Contains(paths, fields[1]) {
			paths, names = append(paths, fields[1]), append(names, filepath.Base(fields[1]))
		}
	}
	script := fmt.Sprintf(initScript, quoteWords(names...), quoteWords(workingDirectory), quoteWords(arguments...))
	if err := os.WriteFile(filepath.Join(directory, "init"), []byte(script), 0o700); err != nil {
		return err
	}
	if _, err := runInDirectory(directory, slices.Concat([]string{"cp", "--dereference"}, paths, []string{"."})...); err != nil {
		return err
	}
	_, err = runInDirectory(directory, "sh", "-c", "ls | grep -v '^initrd$' | cpio --quiet --create --format=newc >initrd")
	return err
}

// Run boots k with modules, runs arguments as root, and copies the console's output to console. directory must be empty.
func (k Kernel) Run(ctx context.Context, directory string, modules []string, console io.Writer, arguments ...string) error {
	if err := k.buildInitialFiles(directory, modules, arguments); err != nil {
		return err
	}
	for bootCount := 1; ; bootCount++ {
		switch output, err := k.boot(ctx, directory, console); {
		case err != nil || strings.Contains(output, exitText+"0\r"):
			return err
		case !strings.Contains(output, staleBreakpointText) || bootCount == maxBootCount:
			return errors.New("the program in the virtual machine has failed")
		}
	}
}

// boot runs the machine with the initramfs in directory until it stops, and returns the console's output.
func (k Kernel) boot(ctx context.Context, directory string, console io.Writer) (string, error) {
	// A processor that waits for the host while it holds a lock stops the others. Without the privilege, nice only warns.
	// Without no_timer_check, the kernel panics if the host stalls the machine while it counts its first timer interrupts.
	command := exec.CommandContext(ctx, "nice", "-n", "-10", program, "-accel", "tcg", "-cpu", processorModel, "-smp", strconv.Itoa(min(runtime.NumCPU(), MaxCPUCount)), "-m", "3072",
		"-nodefaults", "-display", "none", "-serial", "stdio", "-no-reboot",
		"-kernel", filepath.Join(k.root, "boot", "vmlinuz-"+k.release), "-initrd", filepath.Join(directory, "initrd"),
		"-append", "console=ttyS0 loglevel=3 rootfstype=tmpfs panic=-1 mitigations=off init_on_alloc=0 tsc=reliable no_timer_check",
		"-virtfs", "local,path=/,mount_tag=host,security_model=none,readonly=on,multidevs=remap")
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	var output strings.Builder
	command.Stdout = io.MultiWriter(console, &output)
	command.Stderr = command.Stdout
	err := command.Run()
	return output.String(), err
}
