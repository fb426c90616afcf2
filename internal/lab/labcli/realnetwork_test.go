package labcli

import (
	"encoding/json"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/curiocloud/hoptrace/internal/lab/checker"
	"github.com/curiocloud/hoptrace/internal/lab/history"
	"github.com/curiocloud/hoptrace/internal/lab/realnet"
	"github.com/curiocloud/hoptrace/internal/lab/realnet/ovshost"
)

// The scenario's first traces must end before its kill, so starved cores fail it. The default runs it only once.
var realNetworkArming = flag.String("real-network-arming", aheadArming, "arming mode of TestOpenVSwitchScenario and TestLinuxScenario")

func TestOpenVSwitchScenario(t *testing.T) {
	if err := realnet.CheckRequirements(false); err != nil {
		t.Skipf("cannot run real guests and Open vSwitch: %v", err)
	}
	runRealNetwork(t, "open-vswitch.yaml")
}

func TestLinuxScenario(t *testing.T) {
	if err := realnet.CheckRequirements(true); err != nil {
		t.Skipf("cannot run real guests and the Linux agent: %v", err)
	}
	runRealNetwork(t, "linux.yaml")
}

func runRealNetwork(t *testing.T, scenarioName string) {
	directory, outputDirectory := t.TempDir(), t.TempDir()
	reportPath, historyPath := filepath.Join(outputDirectory, "report.json"), filepath.Join(outputDirectory, "history.jsonl")
	runCommand(t, raisePriority(newLabCommand(directory, "run", "../../../scenarios/"+scenarioName, "--seed", scenarioSeed, "--arming", *realNetworkArming,
		"--report", reportPath, "--history", historyPath)),
		exitSuccess, "passed: all are zero", " 0 of them altered", " 0 were lost")
	expectNothingLeft(t, directory)

	var score struct {
		AnswerableCount int     `json:"answerable_count"`
		ConclusiveShare float64 `json:"conclusive_share"`
	}
	content, err := os.ReadFile(reportPath)
	if err != nil || json.Unmarshal(content, &score) != nil || score.AnswerableCount < 50 || score.ConclusiveShare < 0.99 {
		t.Errorf("the report is %s (error %v), expected at least 50 answerable traces and 99%% of them conclusive", content, err)
	}
	expectCapturesRefuteWrongBlame(t, historyPath)
}

// raisePriority keeps other tests from delaying the first traces of the scenario until its kill, which would end them.
func raisePriority(command *exec.Cmd) *exec.Cmd {
	command.Args = ovshost.RaisePriority(command.Args...)
	command.Path, command.Err = exec.LookPath(command.Args[0])
	return command
}

// expectCapturesRefuteWrongBlame moves each loss site of the history to a hop that lost none of its packets.
func expectCapturesRefuteWrongBlame(t *testing.T, historyPath string) {
	file, err := os.Open(historyPath)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	run, err := history.Read(file)
	if err != nil {
		t.Fatal(err)
	}
	isChanged := map[int]bool{}
	for index, trace := range run.Traces {
		for _, direction := range trace.Final.GetVerdict().GetDirections() {
			for _, site := range direction.GetLossSites() {
				site.SwitchId, site.PreviousSwitchId, isChanged[index] = "router", "lb", true
			}
		}
	}
	for index, judged := range checker.Check(run).Traces {
		if isWrong := slices.ContainsFunc(judged.Findings, func(finding checker.Finding) bool { return finding.Gate == checker.WrongVerdict }); isWrong != isChanged[index] {
			t.Errorf("%s: wrong is %t, expected %t", run.Traces[index].Name, isWrong, isChanged[index])
		}
	}
}

func TestRealNetworkSaysWhatItLacks(t *testing.T) {
	t.Parallel()
	command := newLabCommand(t.TempDir(), "run", "open-vswitch")
	command.Env = append(command.Env, "PATH=")
	expectedText := "the program ip is not installed"
	if os.Geteuid() != 0 {
		expectedText = "network namespaces require root"
	}
	runCommand(t, command, exitError, expectedText)
}
