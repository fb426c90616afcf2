// Package netns creates network namespaces and runs programs in them. The namespaces have no name in the file system,
// so they and their programs end with this process, even if it is killed.
package netns

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
)

// Namespace is a network namespace and the thread that is in it. Its methods are safe for concurrent use.
type Namespace struct {
	threadID int
	tasks    chan func()

	mutex     sync.Mutex // Guards processes.
	processes []*Process
}

// CheckRequirements returns why this process cannot create a namespace and run programs in it, or nil.
func CheckRequirements(programs ...string) error {
	if userID := os.Geteuid(); userID != 0 {
		return fmt.Errorf("network namespaces require root, and the user ID is %d", userID)
	}
	for _, program := range append([]string{"ip", "ethtool"}, programs...) {
		if _, err := exec.LookPath(program); err != nil {
			return fmt.Errorf("the program %s is not installed", program)
		}
	}
	namespace, err := New()
	if err == nil {
		namespace.Close()
	}
	return err
}

// New returns a namespace whose loopback interface is up and whose later interfaces have no IPv6.
func New() (*Namespace, error) {
	n := &Namespace{tasks: make(chan func())}
	started := make(chan error, 1)
	go n.serveTasks(started)
	if err := <-started; err != nil {
		return nil, fmt.Errorf("create a network namespace: %w", err)
	}
	if err := errors.Join(n.RunIP("link set lo up"), n.SetParameter("ipv6/conf/default/disable_ipv6", "1")); err != nil {
		n.Close()
		return nil, err
	}
	return n, nil
}

func (n *Namespace) serveTasks(started chan<- error) {
	runtime.LockOSThread()
	if unix.Gettid() == os.Getpid() {
		// The main thread never exits and represents the process in /proc, so another thread must take over.
		defer runtime.UnlockOSThread()
		relayed := make(chan error, 1)
		go n.serveTasks(relayed)
		started <- <-relayed
		return
	}
	n.threadID = unix.Gettid()
	err := unix.Unshare(unix.CLONE_NEWNET)
	if started <- err; err != nil {
		return
	}
	for task := range n.tasks {
		task()
	}
}

// Close kills the namespace's programs and releases it. No method may be called afterwards.
func (n *Namespace) Close() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, process := range n.processes {
		process.Kill()
	}
	close(n.tasks)
}

// Do calls task on the namespace's thread. Sockets that it opens stay in the namespace.
func (n *Namespace) Do(task func() error) error {
	result := make(chan error)
	n.tasks <- func() { result <- task() }
	return <-result
}

// DialTCP connects to address, an IP address and a port, from the namespace.
func (n *Namespace) DialTCP(address string) (connection net.Conn, err error) {
	err = n.Do(func() error {
		connection, err = net.Dial("tcp4", address)
		return err
	})
	return connection, err
}

// SetParameter writes value to the namespace's /proc/sys/net/name.
func (n *Namespace) SetParameter(name, value string) error {
	return n.Do(func() error { return os.WriteFile("/proc/sys/net/"+name, []byte(value), 0) })
}

// Process is a program that runs in a namespace.
type Process struct {
	command *exec.Cmd
	exited  chan struct{}
	err     error
}

// Start starts command in the namespace.
func (n *Namespace) Start(command *exec.Cmd) (*Process, error) {
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
	if err := n.Do(command.Start); err != nil {
		return nil, fmt.Errorf("start %s: %w", command.Path, err)
	}
	process := &Process{command: command, exited: make(chan struct{})}
	go func() {
		process.err = command.Wait()
		close(process.exited)
	}()
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.processes = append(n.processes, process)
	return process, nil
}

// StartLogged starts arguments in the namespace with environment added, and appends its output to logPath.
func (n *Namespace) StartLogged(logPath string, environment []string, arguments ...string) (*Process, error) {
	logFile, err := os.OpenFile(logPath, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer logFile.Close()
	command := exec.Command(arguments[0], arguments[1:]...)
	command.Stdout, command.Stderr, command.Env = logFile, logFile, append(os.Environ(), environment...)
	return n.Start(command)
}

// Run runs arguments in the namespace with input, which may be nil, and returns its standard output.
func (n *Namespace) Run(input io.Reader, arguments ...string) (string, error) {
	var output, errorOutput bytes.Buffer
	command := exec.Command(arguments[0], arguments[1:]...)
	command.Stdin, command.Stdout, command.Stderr = input, &output, &errorOutput
	process, err := n.Start(command)
	if err != nil {
		return "", err
	}
	if err := process.Wait(); err != nil {
		return output.String(), fmt.Errorf("%s: %s: %w", strings.Join(arguments, " "), strings.TrimSpace(errorOutput.String()), err)
	}
	return output.String(), nil
}

// RunIP runs the ip(8) commands.
func (n *Namespace) RunIP(commands ...string) error {
	_, err := n.Run(strings.NewReader(strings.Join(commands, "\n")+"\n"), "ip", "-batch", "-")
	return err
}

// MoveLink moves the interface name to target, where it is called newName.
func (n *Namespace) MoveLink(name string, target *Namespace, newName string) error {
	return n.RunIP(fmt.Sprintf("link set %s netns %d name %s", name, target.threadID, newName))
}

// ConnectWithOffloads joins the interface name to peerName in peer by a veth pair with mtu. Both are up.
func (n *Namespace) ConnectWithOffloads(name string, peer *Namespace, peerName string, mtu int) error {
	if err := n.RunIP(fmt.Sprintf("link add %s mtu %d up type veth peer name %s mtu %d netns %d", name, mtu, peerName, mtu, peer.threadID)); err != nil {
		return err
	}
	return peer.RunIP("link set " + peerName + " up")
}

// Connect is ConnectWithOffloads for interfaces that compute their checksums, as a user-space switch requires.
func (n *Namespace) Connect(name string, peer *Namespace, peerName string, mtu int) error {
	if err := n.ConnectWithOffloads(name, peer, peerName, mtu); err != nil {
		return err
	}
	_, ownError := n.Run(nil, "ethtool", "--offload", name, "tx", "off")
	_, peerError := peer.Run(nil, "ethtool", "--offload", peerName, "tx", "off")
	return errors.Join(ownError, peerError)
}

// Wait returns the result of the process when it has ended.
func (p *Process) Wait() error {
	<-p.exited
	return p.err
}

// ID returns the process ID.
func (p *Process) ID() int { return p.command.Process.Pid }

// SendSignal sends signal to the process.
func (p *Process) SendSignal(signal syscall.Signal) error { return p.command.Process.Signal(signal) }

// Kill sends SIGKILL, and returns when the process has ended.
func (p *Process) Kill() {
	_ = p.command.Process.Kill() // It fails only if the process has ended.
	<-p.exited
}

// Pause sends SIGSTOP, and returns when every thread of the process has stopped.
func (p *Process) Pause() error {
	if err := p.SendSignal(syscall.SIGSTOP); err != nil {
		return err
	}
	return unix.Waitid(unix.P_PID, p.ID(), &unix.Siginfo{}, unix.WSTOPPED, nil)
}
