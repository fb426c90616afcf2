package web_test

import (
	"bufio"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/curiocloud/hoptrace/internal/lab/labcli"
	"github.com/curiocloud/hoptrace/internal/testutil/slowtest"
	"github.com/curiocloud/hoptrace/internal/testutil/testrequire"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// programVariable makes the test binary act as hoptrace-lab, also in the nodes that it starts.
const programVariable = "HOPTRACE_WEB_TEST_PROGRAM"

func TestMain(m *testing.M) {
	if os.Getenv(programVariable) != "" {
		os.Exit(labcli.Main())
	}
	os.Exit(slowtest.RunPackage(m))
}

// lab is a running cluster with the flows of a scenario in testdata.
type lab struct {
	t            *testing.T
	instructions string
}

func startLab(t *testing.T, scenarioName string) lab {
	command := exec.Command(os.Args[0], "up", filepath.Join("testdata", scenarioName))
	command.Env, command.Stderr = append(os.Environ(), programVariable+"=1"), os.Stderr
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	output, err := command.StdoutPipe()
	if err = errors.Join(err, command.Start()); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := errors.Join(command.Process.Signal(os.Interrupt), command.Wait()); err != nil {
			t.Error(err)
		}
	})
	started := lab{t: t}
	for lines := bufio.NewScanner(output); !strings.Contains(started.instructions, "Ctrl-C") && lines.Scan(); {
		started.instructions += lines.Text() + "\n"
	}
	return started
}

// find returns the groups of pattern in what the lab printed.
func (l lab) find(pattern string) []string {
	l.t.Helper()
	match := regexp.MustCompile(pattern).FindStringSubmatch(l.instructions)
	if match == nil {
		l.t.Fatalf("no match for %q in:\n%s", pattern, l.instructions)
	}
	return match[1:]
}

// runShell runs line in a shell that is connected to the lab, and returns its standard output.
func (l lab) runShell(input, line string, expectedExitCode int) string {
	l.t.Helper()
	var notices strings.Builder
	shell := exec.Command("/bin/sh", "-c", l.find(`(?m)^  (\. .*)`)[0]+"\n"+line)
	shell.Env = []string{programVariable + "=1", "PATH=/usr/bin:/bin"}
	shell.Stdin, shell.Stderr = strings.NewReader(input), &notices
	output, err := shell.Output()
	if shell.ProcessState.ExitCode() != expectedExitCode {
		l.t.Fatalf("%s: %v, expected exit code %d:\n%s%s", line, err, expectedExitCode, output, &notices)
	}
	return string(output)
}

func TestPageAndCommandLineAgreeOnARealCluster(t *testing.T) {
	tab := startBrowser(t, "")
	cluster := startLab(t, "cluster.yaml")
	tab.baseURL = cluster.find(`page is at (\S+)`)[0]
	tab.signIn("/", cluster.runShell("", `printf %s "$HOPTRACE_TOKEN"`, 0))
	flows := []struct {
		name, expectedText, expectedLead string
		exitCode                         int
		id                               string
	}{
		{name: "healthy", expectedText: " reached vm-1/eth0, which excludes", expectedLead: "No loss in "},
		{name: "denied", expectedText: "denied at host-3: rule 120", expectedLead: "At host-3: refused by rule 120", exitCode: 3},
		{name: "loop", expectedText: "in the loop router-1 -> router-2 -> router-1", expectedLead: "Switch owner: fix the forwarding loop", exitCode: 4},
		{name: "idle", expectedText: "no_traffic", expectedLead: "We saw no such traffic", exitCode: 5},
		{name: "branches", expectedText: "dropped between router-4 and gateway-1", expectedLead: "Underlay team: ", exitCode: 4},
	}
	for index, flow := range flows {
		request := cluster.find(`# ` + flow.name + `\n.* --vm (\S+) .* --flow '(.*)'`)
		tab.open("/?rate=60&window=6s")
		tab.fill("vm", request[0])
		tab.fill("flow", "Jan  8 02:00:00 app[7]: "+strings.ToUpper(request[1]))
		tab.waitForText("#flow-echo", request[1])
		tab.follow("#start")
		flows[index].id = tab.evaluate("location.pathname.split('/').pop()")
	}
	// At this rate the trace runs until it is cancelled.
	tab.open("/traces/" + strings.TrimSpace(cluster.runShell("", "hoptrace rerun "+flows[0].id+" --rate 1 --window 2m --no-wait", 0)))
	tab.waitForText("#progress .node", "host-2")
	tab.inspectPage("cluster-progress")
	cluster.runShell("", "hoptrace cancel "+tab.evaluate("location.pathname.split('/').pop()"), 0)
	tab.waitForText("#verdict", "cancelled")

	for _, flow := range flows {
		tab.open("/traces/" + flow.id)
		tab.waitForText("#verdict", flow.expectedText)
		tab.waitForText("#evidence", "confirmed armed")
		tab.inspectPage("cluster-" + flow.name)
		text := cluster.runShell("", "hoptrace watch "+flow.id, flow.exitCode)
		if !strings.Contains(text, tab.evaluate("document.querySelector('.headline').textContent")) {
			t.Errorf("%s: the command line words the verdict differently:\n%s", flow.name, text)
		}
		export := tab.evaluate("fetch(location.pathname + '/export').then((response) => response.text())")
		var exported pb.Trace
		testrequire.NoError(t, protojson.Unmarshal([]byte(export), &exported))
		lead := exported.GetLead()
		for index, line := range []string{lead.GetWhat(), lead.GetWhere(), lead.GetAction(), lead.GetCustomer()} {
			tab.waitForText(fmt.Sprintf(".lead dd:nth-of-type(%d)", index+1), line)
			if line == "" || !strings.HasSuffix(strings.Split(text, "\n")[2+index], line) {
				t.Errorf("%s: line %d of the API's lead is %q, expected that of the command line:\n%s", flow.name, index+1, line, text)
			}
		}
		tab.waitForText(".lead", flow.expectedLead)
		cluster.runShell(export, "hoptrace verify -", 0)
		cluster.runShell(strings.ReplaceAll(export, `"marked_count": `, `"marked_count": 1`), "hoptrace verify -", 6)
	}

	// The page of the last flow is open.
	tab.waitForText(".underlay h2", "Underlay from router-4 to gateway-1")
	tunnel := tab.evaluate("[...document.querySelectorAll('.underlay dt')].find((label) => label.textContent === 'Tunnel').nextElementSibling.textContent")
	text, markdown := cluster.runShell("", "hoptrace get "+flows[4].id, 0), cluster.runShell("", "hoptrace get -o markdown "+flows[4].id, 0)
	if !regexp.MustCompile(`^VXLAN-GPE 127\.\S+ -> 127\.\S+$`).MatchString(tunnel) || !strings.Contains(text, tunnel) || !strings.Contains(markdown, tunnel) {
		t.Errorf("the page has the tunnel %q, expected two loopback addresses, as in:\n%s%s", tunnel, text, markdown)
	}
	tab.waitForText(".underlay", "from UDP source port ")
	cluster.runShell("", "hoptrace get -o json "+flows[4].id+" | grep -q '\"destination_address\": \""+strings.Fields(tunnel)[3]+"\"'", 0)

	tab.follow("nav a[href='/incidents']")
	tab.waitForCount("tbody tr", 3)
	tab.inspectPage("cluster-incidents")
	tab.evaluate("[...document.querySelectorAll('tbody tr')].find((row) => row.textContent.includes('host-3')).querySelector('a').id = 'denial'")
	tab.follow("#denial")
	tab.waitForCount("tbody tr", 1)
	tab.waitForText("tbody", "rule 120")

	cluster.runShell("", "hoptrace rerun "+flows[3].id+" --probe --packet-cap 20 -o json | grep -q 'synthetic probes'", 0)
	request := cluster.find(`# denied\n.* --vm (\S+) .* --flow '(.*)'`)
	cluster.runShell("VM;Flow\r\n"+strings.Repeat(request[0]+";"+request[1]+"\r\n", 3), "hoptrace batch - --packet-cap 20", 3)
	tab.open("/traces?outcome=denied")
	tab.waitForCount("tbody tr", 4)
	tab.open("/traces")
	tab.inspectPage("cluster-history")
}
