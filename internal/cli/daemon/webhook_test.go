package daemon_test

import (
	"encoding/pem"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/curiocloud/hoptrace/internal/testutil/testrequire"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func TestWebhooksGetEachVerdictAndIncidentAcrossCrashes(t *testing.T) {
	t.Parallel()
	const secret = "MfKQ9r8GKYqrTwjUPD8ILPZIo2LaLaSw"
	verifier, err := standardwebhooks.NewWebhook(secret)
	testrequire.NoError(t, err)
	var isAccepting atomic.Bool
	var failureCount atomic.Int32
	var received sync.Map
	receiver := httptest.NewTLSServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		body, err := io.ReadAll(request.Body)
		if err != nil { // Its controller was killed.
			return
		}
		var event pb.WebhookEvent
		if verifier.Verify(body, request.Header) != nil || protojson.Unmarshal(body, &event) != nil || request.URL.Path != "/own" {
			t.Errorf("%s got %s with the header %v, expected a signed event for the trace's own tenant", request.URL.Path, body, request.Header)
		}
		if !isAccepting.Load() {
			failureCount.Add(1)
			writer.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		received.Store(event.GetType()+" "+event.GetTrace().GetId()+event.GetIncident().GetUnproven().GetSwitchId(), event.GetTrace().GetLead().GetWhat())
	}))
	t.Cleanup(receiver.Close)

	cluster := newTestCluster(t)
	cluster.writeFile("secret", secret+"\n")
	cluster.writeFile("receiver.pem", string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: receiver.Certificate().Raw})))
	cluster.writeFile("webhooks.yaml", fmt.Sprintf(`webhooks:
  - {name: own, url: "%[1]s/own", secret_file: secret, ca_file: receiver.pem, tenants: [tenant-1], min_trace_count: 2}
  - {name: other-tenant, url: "%[1]s/other-tenant", secret_file: secret, ca_file: receiver.pem, tenants: [tenant-2], min_trace_count: 1}
  - {name: other-outcome, url: "%[1]s/other-outcome", secret_file: secret, ca_file: receiver.pem, events: [verdict], outcomes: [denied]}
`, receiver.URL))
	for range 3 {
		controller := cluster.defineController()
		controller.arguments = append(controller.arguments, "--webhook-file", "webhooks.yaml")
	}
	for _, controller := range cluster.controllers {
		controller.launchEmbedded()
	}
	cluster.form()
	cluster.startCollector("--store-endpoints", cluster.joinAddresses(7001))
	cluster.importInventory()
	traceIDs := []string{cluster.submitTrace()}
	testrequire.WaitUntil(t, testTimeout, "a request to the webhook has failed", func() bool { return failureCount.Load() > 0 })

	// The next trace gets its verdict while the controller that delivers is down, and the webhook too.
	holderIndex := slices.IndexFunc(cluster.controllers, func(node *testNode) bool {
		return !strings.Contains(node.getMonitoringPage("/metrics"), `hoptrace_controller_webhook_requests_total{result="failed"} 0`)
	})
	cluster.controllers[max(0, holderIndex)].kill()
	traceIDs = append(traceIDs, cluster.submitTrace())
	cluster.waitForOutput("get -o json "+traceIDs[1], "verdict_time")
	cluster.submitLongTrace()
	cluster.submitLongTrace()
	for _, controller := range cluster.controllers {
		controller.kill()
	}
	isAccepting.Store(true)
	for _, controller := range cluster.controllers {
		controller.launchEmbedded()
	}
	for _, key := range []string{"verdict " + traceIDs[0], "verdict " + traceIDs[1], "incident hv-1"} {
		testrequire.WaitUntil(t, testTimeout, "the webhook has the event "+key, func() bool {
			lead, found := received.Load(key)
			return found && (lead != "" || key == "incident hv-1")
		})
	}
	cluster.writeFile("webhooks.yaml", "webhooks: [{name: a, url: ftp://example.com}]")
	cluster.expectFailure(strings.Join(cluster.controllers[0].arguments, " ")+" --data-directory unused --initial-cluster c0=127.0.0.1:1", "webhook 1: url is invalid")
}
