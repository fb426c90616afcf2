//go:build reproducers

// Package reproducers_test runs each GROUP/NAME/reproduce script on the programs of this checkout. See README.md.
package reproducers_test

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/curiocloud/hoptrace/internal/testutil/expectedfailure"
	"github.com/curiocloud/hoptrace/internal/testutil/testrequire"
)

const (
	scriptTimeout = 15 * time.Minute
	// bugExitCode is the exit code of a script that shows its bug, and prints a bugLine. Any other but 0 is an error of the harness.
	bugExitCode, harnessErrorExitCode = 1, 2
	// Some bugs show by chance, so an open one counts as gone only if maxAttemptCount runs miss it. A fixed one runs once.
	maxAttemptCount = 5
)

var bugLine = regexp.MustCompile(`(?m)^BUG: `)

// readLines returns the lines of an optional file.
func readLines(t *testing.T, directory, name string) []string {
	content, err := os.ReadFile(filepath.Join(directory, name))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	testrequire.NoError(t, err)
	return strings.Split(strings.TrimSpace(string(content)), "\n")
}

// script is one command line of a reproducer.
type script struct {
	directory, arguments, programDirectory, cpuList string
	coreCount                                       int
}

// listScripts returns the scripts that need the most cores first. They take the longest, and leave no pool partly unused.
func listScripts(t *testing.T, programDirectory string) (scripts []script) {
	paths, err := filepath.Glob("*/*/reproduce")
	if len(paths) == 0 {
		t.Fatalf("found no reproducer: %v", err)
	}
	// Of the others, the last groups have the longest scripts.
	for _, path := range slices.Backward(paths) {
		directory, coreCount := filepath.Dir(path), 1
		for _, line := range readLines(t, directory, "cores") {
			coreCount, err = strconv.Atoi(line)
			testrequire.NoError(t, err)
		}
		for _, arguments := range append([]string{""}, readLines(t, directory, "variants")...) {
			scripts = append(scripts, script{directory: directory, arguments: arguments, programDirectory: programDirectory, coreCount: coreCount})
		}
	}
	slices.SortStableFunc(scripts, func(left, right script) int { return right.coreCount - left.coreCount })
	return scripts
}

// run returns the exit code and the output. The namespaces keep the script's ports apart, and end all its processes.
func (s script) run(t *testing.T) (int, []byte) {
	ctx, cancel := context.WithTimeout(t.Context(), scriptTimeout)
	defer cancel()
	path, err := filepath.Abs(filepath.Join(s.directory, "reproduce"))
	testrequire.NoError(t, err)
	command := exec.CommandContext(ctx, "taskset", slices.Concat([]string{
		"--cpu-list", s.cpuList, "unshare", "--net", "--pid", "--fork", "--mount-proc", "--kill-child",
		"sh", "-c", `ip link set lo up || exit 2; "$@"; exit`, "sh", path,
	}, strings.Fields(s.arguments))...)
	command.Env = append(os.Environ(), "HOPTRACE_BIN="+s.programDirectory, "PYTHONDONTWRITEBYTECODE=1")
	for _, version := range readLines(t, s.directory, "etcd-version") {
		command.Env = append(command.Env, "PATH="+filepath.Join(os.Getenv("HOPTRACE_ETCD_ROOT"), "etcd-"+version, "bin")+":"+os.Getenv("PATH"))
	}
	output, err := command.CombinedOutput()
	if exitError := new(exec.ExitError); err != nil && !errors.As(err, &exitError) {
		t.Fatal(err)
	}
	t.Logf("CPU time: %.1f s", (command.ProcessState.UserTime() + command.ProcessState.SystemTime()).Seconds())
	output = bytes.TrimSpace(output)
	// Python also exits with bugExitCode if the script does not load.
	if exitCode := command.ProcessState.ExitCode(); exitCode != bugExitCode || bugLine.Match(output) {
		return exitCode, output
	}
	return harnessErrorExitCode, output
}

func (s script) check(t *testing.T) {
	description := readLines(t, s.directory, "expected-failure")
	if description == nil {
		if exitCode, output := s.run(t); exitCode != 0 {
			t.Errorf("exit code is %d, expected 0:\n%s", exitCode, output)
		}
		return
	}
	if slices.Contains(description, "by chance") {
		if exitCode, output := s.run(t); exitCode != 0 && exitCode != bugExitCode {
			t.Errorf("exit code is %d, expected 0 or %d:\n%s", exitCode, bugExitCode, output)
		}
		return
	}
	expectedfailure.Run(t, description[0], func(recorder testing.TB) {
		for attempt := 1; attempt <= maxAttemptCount && !recorder.Failed(); attempt++ {
			if exitCode, output := s.run(t); exitCode == bugExitCode {
				recorder.Errorf("%s", output[bytes.LastIndexByte(output, '\n')+1:])
			} else {
				t.Logf("attempt %d has exit code %d, expected %d:\n%s", attempt, exitCode, bugExitCode, output)
			}
		}
	})
}

func TestReproducers(t *testing.T) {
	programDirectory := os.Getenv("HOPTRACE_BIN")
	if programDirectory == "" {
		programDirectory = t.TempDir()
		if output, err := exec.Command("go", "build", "-o", programDirectory+"/", "../cmd/...").CombinedOutput(); err != nil {
			t.Fatalf("go build: %v\n%s", err, output)
		}
	}
	pools := newCorePools(t)
	var group sync.WaitGroup
	for _, s := range listScripts(t, programDirectory) {
		pool := pools.acquire(s.coreCount)
		s.cpuList = strings.Join(pool.cpus, ",")
		group.Go(func() {
			defer pools.release(pool, s.coreCount)
			t.Run(s.directory+"/"+cmp.Or(s.arguments, "default"), s.check)
		})
	}
	group.Wait()
}
