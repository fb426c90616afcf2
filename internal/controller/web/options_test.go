package web_test

import (
	"encoding/json"
	"fmt"
	"html"
	"net/http"
	"net/url"
	"regexp"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/curiocloud/hoptrace/internal/input/requesttext"
	"github.com/curiocloud/hoptrace/internal/verdict/explain"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// ticketClient submits tickets to a running cluster through each of its interfaces.
type ticketClient struct {
	lab
	caller   httpCaller
	requests map[string]*pb.TraceRequest
}

func startTicketClient(t *testing.T) ticketClient {
	cluster := startLab(t, "options.yaml")
	var status struct{ Requests map[string]json.RawMessage }
	if err := json.Unmarshal([]byte(cluster.runShell("", "hoptrace-lab status", 0)), &status); err != nil {
		t.Fatal(err)
	}
	started := ticketClient{cluster, newHTTPCaller(cluster), map[string]*pb.TraceRequest{}}
	for name, encoded := range status.Requests {
		started.requests[name] = &pb.TraceRequest{}
		if err := protojson.Unmarshal(encoded, started.requests[name]); err != nil {
			t.Fatal(err)
		}
	}
	return started
}

// describeFlow returns the form's fields for the flow name, and pairs of further names and values.
func (c ticketClient) describeFlow(name string, pairs ...string) map[string]string {
	fields := map[string]string{"vm": c.requests[name].GetVm(), "flow": explain.FormatFlow(c.requests[name].GetFlow()), "direction": "forward"}
	for index := 0; index < len(pairs); index += 2 {
		fields[pairs[index]] = pairs[index+1]
	}
	return fields
}

var traceLink = regexp.MustCompile(`href="/traces/(\w+)"`)

// submit starts one trace of fields through each interface, and returns their IDs.
func (c ticketClient) submit(fields map[string]string) []string {
	c.t.Helper()
	command, form := "hoptrace trace --no-wait", url.Values{}
	for name, value := range fields {
		command += fmt.Sprintf(" '--%s=%s'", strings.ReplaceAll(name, "_", "-"), value)
		form.Set(name, value)
	}
	request, _, err := requesttext.Parse(fields, &pb.TraceRequest{})
	if err != nil {
		c.t.Fatal(err)
	}
	apiID, _ := c.caller.callTraceService("CreateTrace", protojson.Format(&pb.CreateTraceRequest{Request: request}))
	page := c.caller.sendRequest(http.MethodPost, "/traces", form.Encode())
	return []string{strings.TrimSpace(c.runShell("", command, 0)), apiID, traceLink.FindStringSubmatch(page)[1]}
}

// waitForVerdict returns trace id once it is decided. Every interface must then match each of expectedPatterns.
func (c ticketClient) waitForVerdict(id string, expectedExitCode int, expectedPatterns ...string) *pb.Trace {
	c.t.Helper()
	text, trace := c.runShell("", "hoptrace watch "+id, expectedExitCode), &pb.Trace{}
	if err := protojson.Unmarshal([]byte(c.runShell("", "hoptrace get -o json "+id, 0)), trace); err != nil {
		c.t.Fatal(err)
	}
	for interfaceName, text := range map[string]string{"command line": text, "API": trace.GetSummary() + " " + trace.GetNextStep(), "page": c.readPage("/traces/" + id)} {
		for _, pattern := range expectedPatterns {
			if !regexp.MustCompile(pattern).MatchString(text) {
				c.t.Errorf("the %s lacks %q:\n%.3000s", interfaceName, pattern, text)
			}
		}
	}
	return trace
}

// readPage returns the text of the page at path.
func (c ticketClient) readPage(path string) string {
	return html.UnescapeString(regexp.MustCompile(`<[^>]*>`).ReplaceAllString(c.caller.sendRequest(http.MethodGet, path, ""), ""))
}

func (c ticketClient) waitForOutput(command, expectedText string) {
	c.t.Helper()
	for deadline := time.Now().Add(time.Minute); !strings.Contains(c.runShell("", command, 0), expectedText); time.Sleep(200 * time.Millisecond) {
		if time.Now().After(deadline) {
			c.t.Fatalf("timeout waiting for %q in the output of %s:\n%s", expectedText, command, c.runShell("", command, 0))
		}
	}
}

func TestEveryInterfaceAnswersTicketsThatNeedOptions(t *testing.T) {
	c := startTicketClient(t)
	synFlow, publicFlow := c.requests["new-connections"].GetFlow(), c.requests["public"].GetFlow()
	pastedFilter := fmt.Sprintf("tcp and src %s and dst %s and tcp[tcpflags] & tcp-syn != 0", synFlow.GetSourceAddress(), synFlow.GetDestinationAddress())
	tickets := []struct {
		fields           map[string]string
		expectedExitCode int
		expectedPatterns []string
		ids              []string
	}{
		{fields: c.describeFlow("new-connections", "flow", pastedFilter, "packet_cap", "12"), expectedExitCode: 4,
			expectedPatterns: []string{`12 of 12 marked packets dropped at router-1: the NAT had no free port`, `Only forward packets with tcp_flags=\+syn`}},
		{fields: c.describeFlow("large-packets", "packet_size", "1000-", "packet_cap", "20"), expectedExitCode: 4,
			expectedPatterns: []string{`20 of 20 marked packets dropped at router-1`, `packet_size=1000-`}},
		{fields: c.describeFlow("slow-hop", "packet_cap", "60"), expectedPatterns: []string{`Delay: packets in router-2 took \d+ ms`, `the queues of router-2`}},
		{fields: c.describeFlow("slow-link", "packet_cap", "60"), expectedPatterns: []string{`Delay: packets between router-3 and host-2 took \d+ ms ± `, `underlay from router-3`}},
		{fields: c.describeFlow("very-slow-link"), expectedPatterns: []string{`Delay: packets between router-6 and host-2 took 6(\.\d)? s ± `}},
		{fields: c.describeFlow("public", "vm", "", "flow", "tcp * -> "+publicFlow.GetDestinationAddress(), "packet_cap", "20"), expectedExitCode: 3,
			expectedPatterns: []string{`denied at host-3: rule 22`}},
		{fields: c.describeFlow("healthy", "vm", "", "tenant", "healthy", "window", "10s", "packet_cap", "30", "note", "Ticket 4711: slow uploads"),
			expectedPatterns: []string{`sampled packets from \d\d:\d\d:\d\d to \d\d:\d\d:\d\d UTC`, `flow counts (show 0 of \d+ packets missing|are partial and cover \d+ packets)`, `limited the sample`}},
	}
	for index, ticket := range tickets {
		tickets[index].ids = c.submit(ticket.fields)
	}
	var spread *pb.Trace
	for _, ticket := range tickets {
		for _, id := range ticket.ids {
			spread = c.waitForVerdict(id, ticket.expectedExitCode, ticket.expectedPatterns...)
			// A switch that stalls ends the window before the last mark. Only then are packets after that mark counted in part.
			if forward := spread.GetVerdict().GetDirections()[0]; ticket.fields["window"] != "" && forward.GetMarkedCount() == 30 &&
				forward.GetFlowCounts().GetCoverage() != pb.CountCoverage_counts_complete {
				t.Errorf("flow_counts = %v with the whole cap marked, expected counts_complete", forward.GetFlowCounts())
			}
		}
	}
	if period := spread.GetVerdict().GetDirections()[0].GetSamplePeriod(); period.GetEnd().AsDuration()-period.GetStart().AsDuration() < 8*time.Second {
		t.Errorf("sample_period = %v, expected the cap to be spread over the window of 10 s", period)
	}
	assertSearchesFind(c, spread)
	// Two of the three incidents are at router-1.
	links := regexp.MustCompile(`href="(/traces\?incident=[^"]+)">3 traces`).FindAllStringSubmatch(c.caller.sendRequest(http.MethodGet, "/incidents", ""), -1)
	if len(links) != 3 {
		t.Errorf("links = %q, expected three incidents of 3 traces", links)
	}
	for _, link := range links {
		if traces := traceLink.FindAllString(c.caller.sendRequest(http.MethodGet, html.UnescapeString(link[1]), ""), -1); len(traces) != 3 {
			t.Errorf("%s lists %q, expected the incident's 3 traces", link[1], traces)
		}
	}
}

// assertSearchesFind expects that trace is one of three with its NIC and its note.
func assertSearchesFind(c ticketClient, trace *pb.Trace) {
	port, today := strings.ToUpper(explain.FormatPort(trace)), trace.GetSubmitTime().AsTime().Format("2 Jan")
	for _, search := range []struct {
		query         url.Values
		expectedCount int
	}{
		{url.Values{"vm": {port}}, 3},
		{url.Values{"note": {"UPLOADS 4711"}, "since": {"7d"}, "until": {today}}, 3},
		{url.Values{"note": {"4711"}, "until": {"2 days ago"}}, 0},
		{url.Values{"note": {"4712"}}, 0},
		{url.Values{"vm": {c.caller.baseURL + "/traces/" + trace.GetId()}}, 1},
	} {
		command := "hoptrace list"
		for name := range search.query {
			command += fmt.Sprintf(" '--%s=%s'", name, search.query.Get(name))
		}
		list, page := c.runShell("", command, 0), c.caller.sendRequest(http.MethodGet, "/traces?"+search.query.Encode(), "")
		if strings.Count(list, "\n")-1 != search.expectedCount || len(traceLink.FindAllString(page, -1)) != search.expectedCount ||
			search.expectedCount > 0 && (!strings.Contains(list, trace.GetId()) || !strings.Contains(page, trace.GetId())) {
			c.t.Errorf("%s: expected %d traces in the list and on the page, with %s:\n%s%q", command, search.expectedCount, trace.GetId(), list, traceLink.FindAllString(page, -1))
		}
	}
}

func TestWaitingForLossCatchesAShortOutage(t *testing.T) {
	c := startTicketClient(t)
	ids := c.submit(c.describeFlow("intermittent", "wait_for_loss", "true", "window", "1h"))
	time.Sleep(12 * time.Second) // A trace at the default rate would have spent its cap by now.
	startTime := time.Now().Truncate(time.Second)
	c.runShell("", "hoptrace-lab fault inject silent_drop --flow intermittent hop=router-4 probability=0.5 duration=20s", 0)
	for _, id := range ids {
		trace := c.waitForVerdict(id, 4, `dropped at router-4: .*\d\d:\d\d:\d\d UTC`)
		for _, period := range explain.DescribePaths(trace)[0].Timeline.Periods {
			if period.Tone == explain.ToneLoss && period.End.Before(startTime) {
				t.Errorf("the timeline has loss %s, before the outage began at %s", period.Text, startTime)
			}
		}
	}
}

func TestEveryInterfaceShowsADeadSwitchAndDeadCollectors(t *testing.T) {
	tab := startBrowser(t, "")
	c := startTicketClient(t)
	tab.baseURL = c.caller.baseURL
	c.runShell("", "hoptrace-lab fault inject kill switch=router-5", 0)
	ids := c.submit(c.describeFlow("dead-router"))
	for _, command := range []string{"status", "incidents"} {
		c.waitForOutput("hoptrace "+command, "unreachable: no answer for")
	}
	c.waitForOutput("hoptrace list --switch router-5", "provisional: router-5 has not answered for")
	tab.signIn("/incidents", c.caller.token)
	tab.waitForText("#unreachable", "3 running traces")
	tab.inspectPage("cluster-unreachable")
	tab.open("/traces/" + ids[0])
	tab.waitForText("#progress .notice", "for router-5, which has not answered for")
	tab.inspectPage("cluster-dead-router")
	c.runShell("", "hoptrace cancel "+ids[1], 0)
	c.waitForVerdict(ids[1], 5, `left host-1 for router-5`, `Check whether router-5 is up`)

	c.runShell("", "hoptrace-lab fault inject kill collector=all", 0)
	tab.waitForText("#progress .notice", "No collector has reported since")
	tab.waitForText("#progress .headline", "no collector reports")
	tab.inspectPage("cluster-no-collector")
}
