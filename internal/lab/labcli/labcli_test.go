package labcli

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/curiocloud/hoptrace/internal/lab/history"
	"github.com/curiocloud/hoptrace/internal/testutil/slowtest"
)

// programVariable makes the test binary act as hoptrace-lab, also in the nodes that it starts.
const programVariable = "HOPTRACE_LAB_TEST_PROGRAM"

// scenarioSeed is the same for every scenario, so that a failure repeats.
const scenarioSeed = "1"

func TestMain(m *testing.M) {
	if os.Getenv(programVariable) != "" {
		os.Exit(Main())
	}
	os.Exit(slowtest.RunPackage(m))
}

const quickScenario = `
cluster: {attachment_period: 1s}
defaults: {trace: {packet_cap: 30}}
flows:
  - name: denied
    path: [host-1, router-1, router-2, host-2]
    faults: [{kind: acl_deny, hop: router-2, rule_id: "7"}]
    expect: {outcome: denied, at: %s}
`

// newLabCommand makes directory the command's temporary directory.
func newLabCommand(directory string, arguments ...string) *exec.Cmd {
	command := exec.Command(os.Args[0], arguments...)
	command.Env = append(os.Environ(), programVariable+"=1", "TMPDIR="+directory)
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return command
}

func runCommand(t *testing.T, command *exec.Cmd, expectedExitCode int, expectedTexts ...string) string {
	t.Helper()
	output, err := command.CombinedOutput()
	if command.ProcessState == nil || command.ProcessState.ExitCode() != expectedExitCode {
		keepLogs(t, string(output))
		t.Fatalf("%v: %v, expected exit code %d; output:\n%s", command.Args[1:], err, expectedExitCode, output)
	}
	for _, text := range expectedTexts {
		if !strings.Contains(string(output), text) {
			t.Errorf("%v: the output lacks %q:\n%s", command.Args[1:], text, output)
		}
	}
	return string(output)
}

// keepLogs moves the logs and the history of a failed run, which output names, out of the test's temporary directory.
func keepLogs(t *testing.T, output string) {
	t.Helper()
	match := regexp.MustCompile(`(?m)the logs are in (.+)$`).FindStringSubmatch(output)
	if match == nil {
		return
	}
	keptDirectory := filepath.Join(os.TempDir(), filepath.Base(match[1]))
	if err := os.Rename(match[1], keptDirectory); err != nil {
		t.Errorf("keep the logs: %v", err)
		return
	}
	t.Logf("the logs and history.jsonl were moved to %s", keptDirectory)
}

func writeTestFile(t *testing.T, directory, name, content string) string {
	t.Helper()
	path := filepath.Join(directory, name)
	if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

// listProcesses returns the processes that have directory in their arguments.
func listProcesses(directory string) []string {
	paths, _ := filepath.Glob("/proc/[0-9]*/cmdline")
	var found []string
	for _, path := range paths {
		if arguments, _ := os.ReadFile(path); bytes.Contains(arguments, []byte(directory)) {
			found = append(found, path)
		}
	}
	return found
}

func expectNothingLeft(t *testing.T, directory string) {
	t.Helper()
	if entries, err := os.ReadDir(directory); err != nil || len(entries) > 0 || len(listProcesses(directory)) > 0 {
		t.Errorf("left behind: files %v (error %v), processes %v", entries, err, listProcesses(directory))
	}
}

func TestDemoPrintsEachVerdict(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	runCommand(t, newLabCommand(directory, "demo", "--seed", scenarioSeed), exitSuccess, "== denied:", "rule 120", "== dead-router:", "All 6 verdicts agree")
	expectNothingLeft(t, directory)
}

func TestSmokePassesAndWritesItsFiles(t *testing.T) {
	t.Parallel()
	reportPath, historyPath := filepath.Join(t.TempDir(), "report.json"), filepath.Join(t.TempDir(), "history.jsonl")
	scenarioPath, excerptPath := filepath.Join("..", "..", "..", "scenarios", "smoke.yaml"), filepath.Join(t.TempDir(), "excerpt.jsonl")
	output := runCommand(t, newLabCommand(t.TempDir(), "run", scenarioPath, "--seed", scenarioSeed,
		"--report", reportPath, "--history", historyPath, "--excerpt", excerptPath), exitSuccess)
	var report struct {
		ConclusiveShare float64        `json:"conclusive_share"`
		OutcomeCounts   map[string]int `json:"outcome_counts"`
	}
	encoded, err := os.ReadFile(reportPath)
	if err = errors.Join(err, json.Unmarshal(encoded, &report)); err != nil {
		t.Fatal(err)
	}
	if report.ConclusiveShare != 1 || len(report.OutcomeCounts) != 4 {
		t.Errorf("report = %+v, expected every answerable trace conclusive and all 4 outcomes:\n%s", report, output)
	}
	file, err := os.Open(historyPath)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	recorded, err := history.Read(file)
	if err != nil {
		t.Fatal(err)
	}
	if len(recorded.NodeFaults) != 2 || len(recorded.Ledger.Hops) == 0 {
		t.Errorf("history has %d node faults and %d ledger hops, expected the 2 kills and a ledger", len(recorded.NodeFaults), len(recorded.Ledger.Hops))
	}
	scorePath := filepath.Join(t.TempDir(), "score.json")
	runCommand(t, newLabCommand(t.TempDir(), "score", historyPath, "--report", scorePath), exitSuccess, "passed")
	if score, err := os.ReadFile(scorePath); err != nil || !bytes.Equal(score, encoded) {
		t.Errorf("the score of the history differs from the run's report (error %v):\n%s\n%s", err, score, encoded)
	}
	runCommand(t, newLabCommand(t.TempDir(), "score", excerptPath), exitSuccess, "passed", "100.00% of answerable")
}

func TestStartBeforeTheEndOfTheSetUpIsRefused(t *testing.T) {
	t.Parallel()
	scenarioPath := writeTestFile(t, t.TempDir(), "quick.yaml", fmt.Sprintf(quickScenario, "router-2"))
	runCommand(t, newLabCommand(t.TempDir(), "run", scenarioPath, "--start-after", "1ms"), exitError, "more than --start-after allows")
}

func TestUnmetExpectationFailsTheRun(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	path := writeTestFile(t, directory, "wrong.yaml", fmt.Sprintf(quickScenario, "router-1"))
	runCommand(t, newLabCommand(directory, "run", path, "--seed", scenarioSeed), exitFailedRun, `at is "router-2", expected "router-1"`, "the logs are in "+directory)
}

func TestKillAfterABacklogCountsFromItsRelease(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	path := writeTestFile(t, directory, "backlog.yaml", `
cluster: {controller_count: 1, attachment_period: 1s}
flows: [{name: healthy, path: [host-1, host-2], trace: {packet_cap: 150, marks_per_second: 10}}]
faults:
  - {kind: hold_records, switch: all, start: 2s, duration: 60s, until_record_count: 10}
  - {kind: kill, collector: busiest, after_backlog: true, start: 1s, duration: 1s}
`)
	output := runCommand(t, newLabCommand(directory, "run", path, "--seed", scenarioSeed), exitSuccess, "records held", "kill-2: collector")
	if strings.Index(output, "kill-2: collector") < strings.Index(output, "records held") {
		t.Errorf("the kill precedes the release of the records:\n%s", output)
	}
}

func TestCallersSubmitWithTheirOwnTokensAndTargetsAreReported(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	path := writeTestFile(t, directory, "callers.yaml", `
cluster: {controller_count: 1, attachment_period: 1s}
clients: {callers: [{name: robot, class: batch}]}
flows:
  - {name: automation, caller: robot, path: [host-1, host-2], trace: {packet_cap: 10}}
  - {name: engineer, path: [host-1, host-2], trace: {packet_cap: 10}}
targets: [{key: groups.automation.trace_count, min: 2}]
`)
	historyPath := filepath.Join(directory, "history.jsonl")
	runCommand(t, newLabCommand(directory, "run", path, "--seed", scenarioSeed, "--history", historyPath), exitSuccess, "at least 2  1      missed")
	recorded, err := loadHistory(historyPath)
	if err != nil {
		t.Fatal(err)
	}
	for _, trace := range recorded.Traces {
		if isBatch := trace.Final.GetRequest().GetIsBatch(); isBatch != (trace.Name == "automation") {
			t.Errorf("%s has is_batch %t, expected it only for the trace of the batch token", trace.Name, isBatch)
		}
	}
}

func TestBadInputIsRefusedBeforeAnythingStarts(t *testing.T) {
	t.Parallel()
	directory, inputDirectory := t.TempDir(), t.TempDir()
	unknownSwitch := writeTestFile(t, inputDirectory, "a.yaml", fmt.Sprintf(quickScenario, "x")+"faults: [{kind: pause, switch: nowhere}]\n")
	for expectedText, arguments := range map[string][]string{
		"no such file":                        {"run", "missing.yaml"},
		`--arming is "eager"`:                 {"run", "smoke", "--arming", "eager"},
		"scale is -1":                         {"run", "smoke", "--scale", "-1"},
		`switch is "nowhere"`:                 {"run", unknownSwitch},
		"expected a new or empty directory":   {"demo", "--work-directory", inputDirectory},
		"a file in an existing directory":     {"run", "smoke", "--report", filepath.Join(inputDirectory, "missing", "report.json")},
		"no lab is running":                   {"fault", "list", "--work-directory", inputDirectory},
		"pass --operator-faults and apply it": {"run", "smoke", "--attach", inputDirectory},
	} {
		runCommand(t, newLabCommand(directory, arguments...), exitError, expectedText)
	}
	expectNothingLeft(t, directory)
}

func TestUpTakesFaultsAndStopsOnInterrupt(t *testing.T) {
	t.Parallel()
	directory, err := os.MkdirTemp("", "up") // The path of t.TempDir is too long for a socket.
	if err != nil {
		t.Fatal(err)
	}
	defer os.RemoveAll(directory)
	up := newLabCommand(directory, "up")
	output, err := up.StdoutPipe()
	up.Stderr = up.Stdout
	if err = errors.Join(err, up.Start()); err != nil {
		t.Fatal(err)
	}
	defer func() { _ = up.Process.Kill() }()
	instructions := ""
	for lines := bufio.NewScanner(output); !strings.Contains(instructions, "Ctrl-C") && lines.Scan(); {
		instructions += lines.Text() + "\n"
	}
	findCommand := func(prefix string) string {
		found := regexp.MustCompile(`(?m)^  ` + regexp.QuoteMeta(prefix) + `.*`).FindString(instructions)
		if found == "" {
			t.Fatalf("the instructions have no command %q:\n%s", prefix, instructions)
		}
		return found
	}
	newShell := func(line string) *exec.Cmd {
		shell := exec.Command("/bin/sh", "-c", findCommand(". ")+"\n"+line)
		shell.Env = []string{programVariable + "=1", "PATH=/usr/bin:/bin"}
		return shell
	}
	const exitDropped = 4
	trace := findCommand("hoptrace trace") + " --packet-cap 60"
	runCommand(t, newShell(findCommand("hoptrace-lab fault inject silent_drop")), exitSuccess, "host-2")
	runCommand(t, newShell(trace), exitDropped, "host-2")
	runCommand(t, newShell("hoptrace-lab fault inject silent_drop switch=router-1 rule_id=3"), exitError, "rule_id does not apply")
	runCommand(t, newShell("hoptrace-lab fault inject pause collector=all"), exitSuccess)
	runCommand(t, newShell("hoptrace-lab fault list"), exitSuccess, "collector: all")
	runCommand(t, newShell("hoptrace-lab status"), exitSuccess, `"healthy":{"vm":"vm-1"`)
	runCommand(t, newShell("hoptrace-lab fault clear all"), exitSuccess)
	runCommand(t, newShell(trace), exitSuccess)

	// The rolling restart must pass over the removed collector and reach the next one.
	lines := bufio.NewScanner(output)
	for _, step := range [][2]string{{"remove_collector collector=collector-1", ": collector-1"}, {"restart collector=all", ": collector-2"}} {
		runCommand(t, newShell("hoptrace-lab fault inject "+step[0]), exitSuccess)
		for lines.Scan() && !strings.HasSuffix(lines.Text(), step[1]) {
			if strings.Contains(lines.Text(), "failed") {
				t.Fatal(lines.Text())
			}
		}
	}

	runCommand(t, newShell("hoptrace-lab fault inject restart switch=router-1"), exitSuccess, "router-1")
	runCommand(t, newShell("for i in $(seq 600); do hoptrace-lab fault list | grep -q ^restart || exit 0; sleep 0.1; done; exit 1"), exitSuccess)
	// Only the running cluster knows how many addresses it has left.
	runCommand(t, newShell("hoptrace-lab fault inject add_collector count=20"), exitError, "more collectors have addresses")
	runCommand(t, newShell("hoptrace-lab fault list"), exitSuccess, "(failed: count is 20")

	if err := errors.Join(up.Process.Signal(os.Interrupt), up.Wait()); err != nil {
		t.Fatal(err)
	}
	expectNothingLeft(t, directory)
}

func TestRunAttachesToPreparedMachines(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	// Local runs never use 127.253.0.0/16.
	subnet := fmt.Sprintf("127.253.%d.", rand.IntN(256))
	machines := writeTestFile(t, directory, "machines.yaml",
		strings.ReplaceAll("controllers: [N1]\ncollectors: [N1, N2]\nswitches: [N2, N3]\nfirst_port: 7440\n", "N", subnet))
	scenarioPath, prepared := writeTestFile(t, directory, "quick.yaml", fmt.Sprintf(quickScenario, "router-2")), filepath.Join(directory, "it's prepared")
	runCommand(t, newLabCommand(directory, "prepare", scenarioPath, "--machines", machines, "--output-directory", prepared), exitSuccess)
	t.Cleanup(func() {
		paths, _ := filepath.Glob(filepath.Join(prepared, "logs", "*.pid"))
		for _, path := range paths {
			content, _ := os.ReadFile(path)
			if processID, err := strconv.Atoi(strings.TrimSpace(string(content))); err == nil {
				_ = syscall.Kill(processID, syscall.SIGKILL)
			}
		}
		for deadline := time.Now().Add(10 * time.Second); len(listProcesses(prepared)) > 0 && time.Now().Before(deadline); {
			time.Sleep(10 * time.Millisecond)
		}
	})
	for host := 1; host <= 3; host++ {
		script := exec.Command("/bin/sh", filepath.Join(prepared, fmt.Sprintf("start-%s%d.sh", subnet, host)))
		script.Env = append(os.Environ(), programVariable+"=1", "HOPTRACE_LAB="+os.Args[0])
		runCommand(t, script, exitSuccess)
	}
	runCommand(t, newLabCommand(directory, "run", scenarioPath, "--attach", prepared), exitSuccess, "3 machines", "1 denied")
}

func TestExamplesOfTheManualAreValid(t *testing.T) {
	t.Parallel()
	for _, page := range []string{"docs/lab.md", "scenarios/README.md"} {
		manual, err := os.ReadFile(filepath.Join("..", "..", "..", page))
		if err != nil {
			t.Fatal(err)
		}
		examples := regexp.MustCompile("(?s)```yaml\n((?:flows|cluster):.*?)```").FindAllSubmatch(manual, -1)
		if len(examples) == 0 {
			t.Fatalf("%s has no example scenario", page)
		}
		for _, example := range examples {
			directory := t.TempDir()
			runCommand(t, newLabCommand(directory, "check", writeTestFile(t, directory, "example.yaml", string(example[1]))), exitSuccess)
		}
	}
}
