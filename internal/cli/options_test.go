package cli

import (
	"context"
	"io"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/curiocloud/hoptrace/internal/input/requesttext"
	"github.com/curiocloud/hoptrace/internal/testutil/apitest"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const synFilter = "tcp and src 10.0.1.5 and dst 10.0.2.9 and tcp[tcpflags] & tcp-syn != 0"

func TestConditionsReachTheRequestOrANotice(t *testing.T) {
	service := useService(t)
	run(t, "trace", "--vm", "denied", "--flow", synFilter+" and vlan 7", "--packet-size", "-100", "--wait-for-loss", "--tenant", "acme").
		assert(t, exitDenied, "Ignored: vlan 7", "tcp_flags=+syn packet_size=0-100")
	run(t, "rerun", "trace-1", "--packet-size", "any", "--wait-for-loss=false").assert(t, exitDenied)
	run(t, "trace", "--vm", "denied", "--flow", synFilter, "--tcp-flags", "rst").assert(t, exitDenied, `"rst" replace the pasted condition, +syn`)
	runWithInput(t.Context(), "vm,flow,packet size,wait for loss\n"+strings.Repeat("denied,"+synFilter+" and vlan 7,1400-,yes\n", 2), "batch", "-").
		assert(t, exitDenied, "Line 2 and 1 more: ", "Ignored: vlan 7")
	for index, expected := range []*pb.TraceRequest{
		{Filter: &pb.PacketFilter{TcpFlagMask: 2, TcpFlags: 2, MaxSize: 100}, WaitForLoss: true, Tenant: "acme"},
		{Filter: &pb.PacketFilter{TcpFlagMask: 2, TcpFlags: 2}, Tenant: "acme"},
		{Filter: &pb.PacketFilter{TcpFlagMask: 4, TcpFlags: 4}},
		{Filter: &pb.PacketFilter{TcpFlagMask: 2, TcpFlags: 2, MinSize: 1400}, WaitForLoss: true},
	} {
		actual := service.ListRequests()[index]
		if expected.Vm, expected.Flow = "denied", actual.GetFlow(); !proto.Equal(actual, expected) {
			t.Errorf("request %d = %v, expected %v", index, actual, expected)
		}
	}
	run(t, "parse-flow", "-o", "json", synFilter).assert(t, exitSuccess, `"tcp_flags": "+syn"`)
	run(t, "trace", "--flow", exampleFlow, "--tcp-flags", "syn-ack").assert(t, exitInvalidInput, "ambiguous")
}

func TestRerunLeavesDefaultsToTheController(t *testing.T) {
	earlier := apitest.GetExample("denied").GetRequest()
	earlier.DefaultedFields = []string{"marks_per_second", "deadline"}
	if request := requesttext.NewRerun(earlier); request.GetMarksPerSecond() != 0 || request.GetDeadline() != nil || request.GetPacketCap() != 300 || request.GetWindow() == nil {
		t.Errorf("request = %v, expected the cap and the window, and no rate or deadline", request)
	}
}

// The key is that of the first release, so a batch that is resumed after an upgrade traces no row twice.
func TestRowKeysAreStable(t *testing.T) {
	rows, _, err := readBatch(strings.NewReader("vm,flow\nvm-1,"+exampleFlow), &pb.TraceRequest{})
	if err != nil {
		t.Fatal(err)
	}
	if actual, expected := buildRowKeys(rows, "batch")[0], "3cf881c2c1aa50fe7fe20c5d356aadca-1"; actual != expected {
		t.Errorf("key = %s, expected %s", actual, expected)
	}
}

func TestALinkStandsForItsTrace(t *testing.T) {
	useService(t)
	const link = "https://ctl-1:7443/traces/denied#evidence"
	for _, arguments := range [][]string{{"get", link}, {"list", link}, {"list", "--vm", link}} {
		run(t, arguments...).assert(t, exitSuccess, "rule 120")
	}
	run(t, "list", "https://ctl-1:7443/traces/absent").assert(t, exitInvalidInput, "no trace has it")
	run(t, "list", "--since", "1d", "--until", "7d").assert(t, exitInvalidInput, "expected a time before until")
	if output := run(t, "list", "denied", "--outcome", "no_loss").assert(t, exitSuccess).output; strings.Count(output, "\n") != 1 {
		t.Errorf("output = %q, expected no trace", output)
	}
}

// noticeRecorder calls onNotice at the first provisional notice.
type noticeRecorder struct {
	strings.Builder
	onNotice func()
}

func (r *noticeRecorder) Write(text []byte) (int, error) {
	if strings.HasPrefix(string(text), "Provisional") {
		r.onNotice()
	}
	return r.Builder.Write(text)
}

func TestAPipeGetsNoticesOnStandardError(t *testing.T) {
	defer func(delay time.Duration) { noticeDelay = delay }(noticeDelay)
	noticeDelay = time.Millisecond
	for expectedNotice, arguments := range map[string][]string{
		"Provisional: router-11 has not answered for 12 s.":                        {"trace", "--vm", apitest.WaitingVM, "--flow", exampleFlow},
		"Provisional: traces such as trace-1 wait for router-11, which is unreach": {"batch", "-"},
	} {
		service, root := useService(t), NewRootCommand()
		notices := &noticeRecorder{onNotice: func() { service.SetVerdict("trace-1", "dead-router") }}
		root.SetArgs(arguments)
		root.SetIn(strings.NewReader("vm,flow\n" + apitest.WaitingVM + "," + exampleFlow))
		root.SetOut(io.Discard)
		root.SetErr(notices)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		if exitCode := Execute(ctx, root); exitCode != exitInconclusive || strings.Count(notices.String(), expectedNotice) != 1 {
			t.Errorf("%q: exit code %d, notices %q; expected %d and one %q", arguments, exitCode, notices.String(), exitInconclusive, expectedNotice)
		}
		cancel()
	}
}

func TestSwitchHealthIsLabelledProvisional(t *testing.T) {
	useService(t)
	run(t, "trace", "--vm", apitest.WaitingVM, "--flow", exampleFlow, "--no-wait").assert(t, exitSuccess)
	for _, command := range []string{"status", "incidents"} {
		run(t, command).assert(t, exitSuccess, "STATE (PROVISIONAL)", "router-11  unreachable: no answer for 12 s")
	}
	for _, command := range []string{"list", "get trace-1"} {
		run(t, strings.Fields(command)...).assert(t, exitSuccess, "provisional: router-11 has not answered for 12 s")
	}
}
