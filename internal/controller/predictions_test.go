package controller_test

import (
	"slices"
	"testing"
)

func TestPlanPredictsWhereRepliesEnter(t *testing.T) {
	t.Parallel()
	server := startWithAddedEntries(t, "kind,id,tenant,router_ids,gateway_ids\nnetwork,small,tenant-1,router-1,gateway-1\n"+
		"kind,vm,name,switch_id,network_id,addresses\nnic,client,eth0,host-1,small,10.0.0.1\nnic,server,eth0,host-2,small,10.0.0.2\n")
	for destination, expected := range map[string][]string{
		"10.0.0.2": {"host-2 server/eth0"}, "198.51.100.77": {"gateway-1 external", "router-1 external"},
	} {
		trace, err := server.createTrace(t.Context(), newRequest("client", "10.0.0.1", destination), "")
		requireNoError(t, err)
		var actual []string
		for _, origin := range server.waitForActiveTrace(t, trace).GetPlan().GetPredictedReplyOrigins() {
			actual = append(actual, origin.GetSwitchId()+" "+origin.GetPort())
		}
		if !slices.Equal(actual, expected) {
			t.Errorf("destination %s: predicted_reply_origins = %q, expected %q", destination, actual, expected)
		}
	}
}
