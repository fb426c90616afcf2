package cli

import (
	"context"
	"encoding/json"
	"encoding/pem"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/curiocloud/hoptrace/internal/cli/client"
	"github.com/curiocloud/hoptrace/internal/testutil/apitest"
	"github.com/curiocloud/hoptrace/internal/verdict/explain"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const exampleFlow = "tcp 10.0.1.5:51514 -> 10.0.2.9:443"

// useServer serves handler, and points the environment at it.
func useServer(t *testing.T, handler http.Handler) {
	server := apitest.StartServer(t, handler)
	caFile := filepath.Join(t.TempDir(), "ca.pem")
	if err := os.WriteFile(caFile, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}), 0o600); err != nil {
		t.Fatal(err)
	}
	t.Setenv("HOPTRACE_SERVER", server.URL)
	t.Setenv("HOPTRACE_CA_FILE", caFile)
	t.Setenv("HOPTRACE_TOKEN", apitest.TracerToken)
}

func useService(t *testing.T) *apitest.Service {
	service := apitest.NewService()
	useServer(t, service.NewHandler())
	return service
}

type result struct {
	exitCode       int
	output, errors string
}

func runWithInput(ctx context.Context, input string, arguments ...string) result {
	var output, notices strings.Builder
	root := NewRootCommand()
	root.SetArgs(arguments)
	root.SetIn(strings.NewReader(input))
	root.SetOut(&output)
	root.SetErr(&notices)
	exitCode := Execute(ctx, root)
	return result{exitCode, output.String(), notices.String()}
}

func run(t *testing.T, arguments ...string) result {
	return runWithInput(t.Context(), "", arguments...)
}

func (r result) assert(t *testing.T, expectedCode int, expectedTexts ...string) result {
	t.Helper()
	isMissing := func(text string) bool { return !strings.Contains(r.output+r.errors, text) }
	if r.exitCode != expectedCode || slices.ContainsFunc(expectedTexts, isMissing) || strings.ContainsAny(r.output+r.errors, "\x1b\u009b\u202e") {
		t.Errorf("exit code %d, expected %d with %q and no escapes; output:\n%s\nerrors:\n%s", r.exitCode, expectedCode, expectedTexts, r.output, r.errors)
	}
	return r
}

func TestOutput(t *testing.T) {
	useService(t)
	for _, test := range []struct {
		arguments      []string
		expectedOutput string
	}{
		{[]string{"parse-flow", "IP 10.0.1.5.51514", ">", "10.0.2.9.443: Flags [S]"}, exampleFlow + "\n"},
		{[]string{"parse-flow", "-o", "JSON", "UDP 10.0.1.5:* -> 10.0.2.9:53"}, `{
  "protocol": "udp",
  "source_address": "10.0.1.5",
  "source_port": null,
  "destination_address": "10.0.2.9",
  "destination_port": 53
}
`},
		{[]string{"trace", "--vm", "running", "--flow", exampleFlow, "--no-wait"}, "trace-1\n"},
		{[]string{"list", "--outcome", "dropped", "--limit", "2"}, `ID    SUBMITTED                NIC        FLOW                                OUTCOME  FINDING
loop  2027-01-08 02:00:00 UTC  loop/eth0  tcp 10.0.1.5:51514 -> 10.0.2.9:443  dropped  66/66 at router-5 (ttl_expired)
mtu   2027-01-08 02:00:00 UTC  mtu/eth0   tcp 10.0.1.5:51514 -> 10.0.2.9:443  dropped  100/300 at nat-17 (mtu_exceeded)
`},
		{[]string{"-o", "markdown", "list", "--vm", "reply-denied"}, `| ID | Submitted | NIC | Flow | Outcome | Finding |
|---|---|---|---|---|---|
| reply-denied | 2027-01-08 02:00:00 UTC | reply-denied/eth0 | tcp 10.0.1.5:51514 -> 10.0.2.9:443 | denied | reply: 66/66 at host-2 (no allow rule) |
`},
		{[]string{"incidents"}, `TRACES  TENANTS  PACKETS  LAST VERDICT             EXAMPLE   LOSS SITE
412     37       66       2027-01-08 02:00:12 UTC  denied    denied at host-2: rule 120 of group sg-web ("deny tcp any any 443")
1       1        88       2027-01-08 02:00:12 UTC  branches  dropped between router-5 and host-2: sent by router-5, not seen by host-2 in time
`},
		{[]string{"status"}, `VERSION  RUNNING TRACES  SWITCHES  VMS      STORE            CALLER
v1.0.0   0               40600     3000000  1.5 of 8192 MiB  support (tracer)

CONTROLLER  PEER ADDRESS  STATE
c1          c1:7443       leader
c2          c2:7443       unreachable

COLLECTOR  ADDRESS  RUNNING TRACES
k1         k1:7444  2
`},
		{[]string{"get", "denied"}, explain.FormatText(apitest.GetExample("denied"), explain.Style{})},
		{[]string{"get", "denied", "-o", "markdown"}, explain.FormatMarkdown(apitest.GetExample("denied"))},
	} {
		if actual := run(t, test.arguments...).assert(t, exitSuccess); actual.output != test.expectedOutput {
			t.Errorf("%q printed:\n%s\nexpected:\n%s", test.arguments, actual.output, test.expectedOutput)
		}
	}
}

func TestExitCodesTellOutcomesApart(t *testing.T) {
	useService(t)
	for vm, expectedCode := range map[string]int{"no-loss": 0, "denied": 3, "branches": 4, "unreachable": 5} {
		run(t, "trace", "--vm", vm, "--flow", "read tcp 10.0.1.5:51514->10.0.2.9:443: i/o timeout").assert(t, expectedCode, "Flow: "+exampleFlow, "Forward: ")
		run(t, "watch", vm, "-o", "json").assert(t, expectedCode)
		run(t, "rerun", vm).assert(t, expectedCode)
	}
}

func TestEveryFormatOfEveryCommandIsSafeAndValid(t *testing.T) {
	useService(t)
	for _, command := range []string{"get hostile", "get hostile --evidence", "cancel hostile", "list --limit 0", "incidents", "status", "version"} {
		for _, format := range []string{formatText, formatMarkdown, formatJSON} {
			output := run(t, append(strings.Fields(command), "-o", format)...).assert(t, exitSuccess).output
			if format == formatJSON && !json.Valid([]byte(output)) || format == formatMarkdown && strings.Contains(output, "[link](") {
				t.Errorf("%s -o %s printed:\n%s", command, format, output)
			}
		}
	}
	response := &pb.ListTracesResponse{}
	output := run(t, "list", "--limit", "0", "-o", "json").output
	if err := protojson.Unmarshal([]byte(output), response); err != nil || len(response.GetTraces()) != len(apitest.NewExamples()) ||
		response.GetTraces()[0].GetTenant() != apitest.HostileText || !strings.Contains(output, `"submit_time"`) {
		t.Errorf("error %v, expected all pages with proto field names and unchanged values in:\n%s", err, output)
	}
}

func TestInvalidInput(t *testing.T) {
	service := useService(t)
	for command, expectedMessage := range map[string]string{
		"trace,--nic,eth0":                        "[flow vm] is required",
		"trace,--vm,denied,--flow,":               "the flow is empty",
		"trace,--vm,denied,--flow,1.1.1.1 > db":   "--flow: the source or destination address is missing",
		"trace,--vm,absent,--flow," + exampleFlow: `hoptrace: vm is "absent"`,
		"rerun,denied,--packet-cap,0":             "--packet-cap is 0",
		"rerun,denied,--rate,NaN":                 "--rate is NaN",
		"rerun,denied,--window,-1s":               "--window is -1s",
		"rerun,denied,--direction,back":           "both, forward",
		"get,\x1b[2J":                             "no trace has it",
		"get":                                     "hoptrace get --help",
		"list,-o,yaml":                            "text, json, markdown",
		"list,--since,soon":                       `since is "soon"`,
		"list,--running,--outcome,denied":         "none of the others",
		"status,--server,nowhere":                 `server is "nowhere"`,
		"status,--ca-file,cli_test.go":            "no PEM certificate",
		"status,--token-file,cli_test.go":         "expected the token alone",
		"inventory,delete":                        `unknown command "delete"`,
		"trce":                                    "Did you mean",
	} {
		if actual := run(t, strings.Split(command, ",")...).assert(t, exitInvalidInput, expectedMessage); actual.output != "" {
			t.Errorf("%s printed %q, expected only an error", command, actual.output)
		}
	}
	t.Setenv("HOPTRACE_TOKEN", apitest.ViewerToken)
	run(t, "rerun", "denied").assert(t, exitFailure, "expected at least tracer")
	if requests := service.ListRequests(); len(requests) != 0 {
		t.Errorf("created %v, expected nothing", requests)
	}
}

func TestRerunOverridesOnlyTheGivenFields(t *testing.T) {
	service := useService(t)
	run(t, "rerun", "no-traffic", "--probe", "--any-source-port", "--window", "5s").assert(t, exitInconclusive, "10.0.1.5:* ->")
	request := service.ListRequests()[0]
	if !request.GetProbe() || request.GetDirections() != pb.Directions_directions_unspecified || request.GetWindow().AsDuration() != 5*time.Second ||
		request.GetPacketCap() != 300 || request.GetNic() != "eth0" {
		t.Errorf("request = %v", request)
	}
}

func TestInterruptLeavesTheTraceRunning(t *testing.T) {
	service := useService(t)
	run(t, "trace", "--vm", apitest.RunningVM, "--flow", exampleFlow, "--no-wait").assert(t, exitSuccess)
	ctx, interrupt := context.WithCancel(t.Context())
	time.AfterFunc(50*time.Millisecond, interrupt)
	runWithInput(ctx, "", "watch", "trace-1").assert(t, exitInterrupted, "hoptrace watch trace-1")
	run(t, "get", "trace-1").assert(t, exitSuccess, "RUNNING")
	run(t, "cancel", "trace-1").assert(t, exitSuccess, "INCONCLUSIVE")
	if traceCount := len(service.ListRequests()); traceCount != 1 {
		t.Errorf("trace count = %d, expected 1", traceCount)
	}
}

func TestStandardInput(t *testing.T) {
	runWithInput(t.Context(), encodeUTF16(exampleFlow+"\r\n"), "parse-flow").assert(t, exitSuccess, exampleFlow)
	runWithInput(t.Context(), strings.Repeat("x", 1<<20), "parse-flow", "-").assert(t, exitInvalidInput, "at most 8192")

	blockedInput, writer := io.Pipe()
	defer writer.Close()
	ctx, interrupt := context.WithCancel(t.Context())
	interrupt()
	root := NewRootCommand()
	root.SetArgs([]string{"parse-flow"})
	root.SetIn(blockedInput)
	root.SetErr(io.Discard)
	if exitCode := Execute(ctx, root); exitCode != exitInterrupted {
		t.Errorf("exit code = %d, expected %d", exitCode, exitInterrupted)
	}
}

func TestUnacknowledgedTraceNamesItsKey(t *testing.T) {
	useServer(t, http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(http.StatusServiceUnavailable) }))
	run(t, "trace", "--vm", "denied", "--flow", exampleFlow, "--retry-timeout", "200ms").assert(t, exitFailure, "no controller answered", "--idempotency-key ")
}

// terminalRecorder gives a running trace its verdict once it has been drawn twice.
type terminalRecorder struct {
	strings.Builder
	service *apitest.Service
}

func (r *terminalRecorder) Write(text []byte) (int, error) {
	if strings.Contains(r.String(), "PROVISIONAL") {
		r.service.SetVerdict("trace-1", "denied")
	}
	return r.Builder.Write(text)
}

func TestTerminalShowsProvisionalProgress(t *testing.T) {
	terminal := &terminalRecorder{service: useService(t)}
	run(t, "trace", "--vm", apitest.RunningVM, "--flow", exampleFlow, "--no-wait").assert(t, exitSuccess)
	config, err := new(client.Flags).LoadConfig()
	if err != nil {
		t.Fatal(err)
	}
	api, err := client.New(config)
	if err != nil {
		t.Fatal(err)
	}
	defer api.Close()
	watcher := &session{client: api, printer: &printer{ctx: t.Context(), output: terminal, format: formatText, terminalHeight: 6}}
	if trace, err := watcher.waitForVerdict("trace-1"); trace.GetVerdict() == nil {
		t.Fatal(err)
	}
	frames := strings.Split(terminal.String(), "\x1b[5A\r\x1b[J")
	if len(frames) < 3 || !strings.Contains(frames[1], "2 marked") || strings.Count(frames[1], "\n") != 5 || strings.Contains(frames[len(frames)-1], "\n") {
		t.Errorf("frames = %q, expected two or more of 5 lines, then an empty one", frames)
	}
}

func TestCompletion(t *testing.T) {
	useService(t)
	run(t, cobra.ShellCompRequestCmd, "watch", "lo").assert(t, exitSuccess, "loop\tdropped loop/eth0")
	run(t, cobra.ShellCompRequestCmd, "list", "--outcome", "").assert(t, exitSuccess, "no_loss\n")
	run(t, "completion", "bash").assert(t, exitSuccess, "__start_hoptrace")
}
