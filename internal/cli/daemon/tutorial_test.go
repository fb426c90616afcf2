package daemon_test

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/curiocloud/hoptrace/internal/lab/realnet/linuxhost"
	"github.com/curiocloud/hoptrace/internal/testutil/testrequire"
)

const (
	tutorialTimeout = 5 * time.Minute
	stepSeparator   = "--- end of step"
)

// tutorialStepPattern matches a block of commands, and the excerpt of their output if one follows.
var tutorialStepPattern = regexp.MustCompile("(?s)```sh\n(.*?)```\n(?:\n```text\n(.*?)```)?")

// runInShell writes script to the standard input of bash, so a shell that script starts reads the rest, as from a terminal.
func runInShell(t *testing.T, script string) string {
	program, err := os.Executable()
	testrequire.NoError(t, err)
	directory := t.TempDir()
	testrequire.NoError(t, os.Symlink(program, filepath.Join(directory, "hoptrace")))
	ctx, cancel := context.WithTimeout(t.Context(), tutorialTimeout)
	defer cancel()
	// The PID namespace ends all processes at a timeout.
	command := exec.CommandContext(ctx, "unshare", "--pid", "--fork", "--kill-child", "bash")
	command.Dir, command.Stdin = directory, strings.NewReader(script)
	command.Env = []string{runMainVariable + "=1", "PATH=" + directory + ":" + os.Getenv("PATH")}
	output, err := command.CombinedOutput()
	if err != nil {
		t.Fatalf("%v:\n%s", err, output)
	}
	return string(output)
}

func TestTutorialCommandsGiveTheShownOutput(t *testing.T) {
	if err := linuxhost.CheckRequirements("ping", "unshare"); err != nil {
		t.Skip(err)
	}
	t.Parallel()
	page, err := os.ReadFile("../../../docs/tutorial.md")
	testrequire.NoError(t, err)
	steps := tutorialStepPattern.FindAllStringSubmatch(string(page), -1)
	var script strings.Builder
	for index, step := range steps {
		if index == len(steps)-1 {
			script.WriteString("tail ./*.log\n") // The last step removes the logs.
		}
		script.WriteString(step[1] + "echo " + stepSeparator + "\n")
	}
	output := runInShell(t, script.String())
	stepOutputs := strings.Split(output, stepSeparator)
	if len(stepOutputs) != len(steps)+1 {
		t.Fatalf("%d steps ended, expected %d:\n%s", len(stepOutputs)-1, len(steps), output)
	}
	excerptCount := 0
	for index, step := range steps {
		if excerpt := step[2]; excerpt != "" {
			excerptCount++
			pattern := "(?sm)^" + strings.ReplaceAll(regexp.QuoteMeta(excerpt), `\.\.\.`, ".*")
			if !regexp.MustCompile(pattern).MatchString(stepOutputs[index]) {
				t.Fatalf("the output of step %d lacks\n%s\nThe output of all steps is:\n%s", index+1, excerpt, output)
			}
		}
	}
	if blockCount := strings.Count(string(page), "```") / 2; excerptCount == 0 || len(steps)+excerptCount != blockCount {
		t.Errorf("ran %d steps and compared %d excerpts, expected all %d code blocks", len(steps), excerptCount, blockCount)
	}
}
