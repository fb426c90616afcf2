package web_test

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"html"
	"io"
	"net/http"
	"net/http/cookiejar"
	"net/url"
	"strings"
	"testing"

	"github.com/curiocloud/hoptrace/internal/testutil/testrequire"
)

// httpCaller calls the JSON API and loads pages.
type httpCaller struct {
	t              *testing.T
	client         *http.Client
	baseURL, token string
}

func newHTTPCaller(cluster lab) httpCaller {
	authorities := x509.NewCertPool()
	authorities.AppendCertsFromPEM([]byte(cluster.runShell("", `cat "$HOPTRACE_CA_FILE"`, 0)))
	client := &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: authorities}}}
	cluster.t.Cleanup(client.CloseIdleConnections)
	caller := httpCaller{cluster.t, client, cluster.find(`page is at (\S+)`)[0], cluster.runShell("", `printf %s "$HOPTRACE_TOKEN"`, 0)}
	var err error
	client.Jar, err = cookiejar.New(nil)
	testrequire.NoError(cluster.t, err)
	caller.sendRequest(http.MethodPost, "/sign-in", url.Values{"token": {caller.token}}.Encode())
	return caller
}

func (c httpCaller) sendRequest(method, path, body string) string {
	c.t.Helper()
	request, err := http.NewRequestWithContext(c.t.Context(), method, c.baseURL+path, strings.NewReader(body))
	if err != nil {
		c.t.Fatal(err)
	}
	request.Header = http.Header{"Content-Type": {"application/json"}, "Authorization": {"Bearer " + c.token}}
	if method == http.MethodPost && !strings.HasPrefix(path, "/hoptrace.v1.") {
		request.Header.Set("Content-Type", "application/x-www-form-urlencoded")
	}
	response, err := c.client.Do(request)
	if err != nil {
		c.t.Fatal(err)
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	if err != nil || response.StatusCode != http.StatusOK {
		c.t.Fatalf("%s: status %d, error %v, expected 200: %s", path, response.StatusCode, err, content)
	}
	return string(content)
}

func (c httpCaller) callTraceService(method, body string) (id, summary string) {
	c.t.Helper()
	var response struct{ Trace struct{ ID, Summary string } }
	if err := json.Unmarshal([]byte(c.sendRequest(http.MethodPost, "/hoptrace.v1.TraceService/"+method, body)), &response); err != nil {
		c.t.Fatal(err)
	}
	return response.Trace.ID, response.Trace.Summary
}

func TestEveryInterfaceAnswersEachKindOfTicket(t *testing.T) {
	cluster := startLab(t, "tickets.yaml")
	caller := newHTTPCaller(cluster)
	var status struct {
		Requests map[string]map[string]json.RawMessage
	}
	if err := json.Unmarshal([]byte(cluster.runShell("", "hoptrace-lab status", 0)), &status); err != nil {
		t.Fatal(err)
	}
	tickets := []struct {
		name, expectedSummary string
		// expectedDetails are expected on the command line and on the page.
		expectedDetails []string
		exitCode        int
		isProbe         bool
		id              string
	}{
		{name: "both-directions", exitCode: 3, expectedSummary: "denied at host-1: rule 31",
			expectedDetails: []string{"dropped at router-1", "rewrites source", "rewrites destination", "changes Geneve to VXLAN-GPE", "s, max "}},
		{name: "inbound-from-vm", exitCode: 3, expectedSummary: "denied at host-3: rule 22", expectedDetails: []string{"inbound", "Geneve to router-1"}},
		{name: "inbound-from-outside", expectedSummary: "UTC reached vm-", expectedDetails: []string{"inbound", "from external"}},
		{name: "backends", exitCode: 4, expectedSummary: "dropped at host-3",
			expectedDetails: []string{"/24:*", "Geneve to host-2: ", "Geneve to host-3: ", "delivered to vm-"}},
		{name: "sizes", exitCode: 4, expectedSummary: "lost packets had 1400 bytes, delivered ones 128 bytes"},
		{name: "dead-link", exitCode: 4, expectedSummary: "dropped between router-2 and host-1", expectedDetails: []string{"the receiver counted no packet of the flow"}},
		{name: "idle", isProbe: true, expectedSummary: "The packets were synthetic probes."},
	}
	for index, ticket := range tickets {
		request := status.Requests[ticket.name]
		tickets[index].id, _ = caller.callTraceService("CreateTrace", fmt.Sprintf(`{"request": {"vm": %s, "flow": %s, "probe": %t, "packet_cap": 160, "marks_per_second": 50}}`,
			request["vm"], request["flow"], ticket.isProbe))
	}
	for _, ticket := range tickets {
		cluster.runShell("", "hoptrace watch "+ticket.id, ticket.exitCode)
		if _, summary := caller.callTraceService("GetTrace", fmt.Sprintf(`{"id": %q}`, ticket.id)); !strings.Contains(summary, ticket.expectedSummary) {
			t.Errorf("%s: summary is %q, expected %q in it", ticket.name, summary, ticket.expectedSummary)
		}
		for interfaceName, text := range map[string]string{
			"command line": cluster.runShell("", "hoptrace get --evidence "+ticket.id, 0),
			"page":         html.UnescapeString(caller.sendRequest(http.MethodGet, "/traces/"+ticket.id, "")),
		} {
			for _, expected := range append(ticket.expectedDetails, ticket.expectedSummary) {
				if !strings.Contains(strings.ToLower(text), strings.ToLower(expected)) {
					t.Errorf("%s: the %s lacks %q:\n%s", ticket.name, interfaceName, expected, text)
				}
			}
		}
	}
	if incidents := cluster.runShell("", "hoptrace incidents", 0); strings.Count(incidents, "\n") != 7 || !strings.Contains(incidents, "between router-2 and host-1") {
		t.Errorf("expected a header and the six loss sites:\n%s", incidents)
	}
}
