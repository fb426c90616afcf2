package realnet

import (
	"context"
	"os/exec"
	"strconv"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/curiocloud/hoptrace/internal/testutil/testrequire"
)

func TestProcessThatWaitsForItsCPUIsStarved(t *testing.T) {
	var allowed unix.CPUSet
	testrequire.NoError(t, unix.SchedGetaffinity(0, &allowed))
	cpu := 0
	for !allowed.IsSet(cpu) {
		cpu++
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	command := exec.CommandContext(ctx, "taskset", "--cpu-list", strconv.Itoa(cpu), "sh", "-c", "while :; do :; done & while :; do :; done")
	command.SysProcAttr, command.Cancel = &syscall.SysProcAttr{Setpgid: true}, func() error { return unix.Kill(-command.Process.Pid, unix.SIGKILL) }
	testrequire.NoError(t, command.Start())
	var reported time.Duration
	watchStarvation(ctx, command.Process.Pid, func(duration time.Duration) {
		reported = duration
		cancel()
	})
	cancel()
	if _ = command.Wait(); reported < minStarvation {
		t.Errorf("the reported duration is %s, expected at least %s", reported, minStarvation)
	}
}
