package daemon_test

import (
	"net/url"
	"strings"
	"testing"
)

// TestTokenLimitedToATenantLearnsNothingOfOthers traces NICs on switches that never answer, so that running traces appear in the
// status and the incidents, and decided ones in the incidents.
func TestTokenLimitedToATenantLearnsNothingOfOthers(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t)
	limitedToken := strings.TrimSpace(cluster.run("token create --token-file tokens --name partner --role tracer --tenant own --validity 1d"))
	cluster.expectFailure("token create --token-file tokens --name partner --role admin --tenant own", "admin with tenants")
	cluster.expectText(cluster.run("token list --token-file tokens"), "never", "Z  own")
	controller := cluster.defineController()
	controller.launchEmbedded()
	waitUntilReady(controller)
	cluster.startCollector("--store-endpoints", cluster.joinAddresses(7001))
	cluster.writeFile("inventory.csv", "id,agent_address,tenant,vm,name,switch_id,network_id,addresses,public_addresses\n"+
		"own-host,"+controller.host+":7009\nsecret-host,"+controller.host+":7010\nown-net,,own\nsecret-net,,secret\n"+
		",,,own-vm,eth0,own-host,own-net,10.0.1.5\n,,,secret-vm,eth0,secret-host,secret-net,10.0.1.5,203.0.113.7\n")
	cluster.run("inventory import inventory.csv")
	const flow = "tcp 10.0.1.5:51514 -> 192.0.2.9:443"
	submit := func(flags string) string {
		words := strings.Fields(cluster.run("trace --no-wait "+flags+" --flow", flow))
		return words[len(words)-1]
	}
	secretIDs := []string{submit("--vm secret-vm --deadline 1s"), submit("--vm secret-vm --deadline 10m")}
	cluster.expectFailure("watch "+secretIDs[0], "hop_unreachable")
	cluster.waitForOutput("status", "secret-host")
	cluster.expectText(cluster.run("incidents"), "secret-host")

	adminToken := cluster.token
	cluster.token = limitedToken
	ownID := submit("--deadline 1s") // The address is unique within the caller's tenants.
	cluster.expectFailure("watch "+ownID, "own-host")
	browser := newBrowser(t, cluster.newTransport(), "https://"+cluster.joinAddresses(7443))
	cluster.expectText(browser.signIn(limitedToken), ownID)
	cluster.expectText(cluster.run("list"), ownID)
	cluster.expectText(cluster.run("incidents"), "own-host")
	for _, output := range []string{
		cluster.run("list -o json"), cluster.run("list --running -o json"), cluster.run("list --submitter operator -o json"), cluster.run("list --tenant secret -o json"),
		cluster.run("list --switch secret-host -o json"), cluster.run("list --vm secret-vm -o json"), cluster.run("incidents -o json"), cluster.run("status -o json"),
		browser.getPage("/"), browser.getPage("/traces"), browser.getPage("/incidents"),
	} {
		if strings.Contains(output, "secret") || strings.Contains(output, secretIDs[0]) || strings.Contains(output, secretIDs[1]) {
			t.Errorf("the output names the other tenant:\n%s", output)
		}
	}

	// What exists for another tenant gets the answer of what does not exist.
	for _, test := range []struct{ commandLine, foreign, absent string }{
		{"inventory get NAME", "secret-vm", "absent-vm"},
		{"trace --flow tcp,nw_src=10.0.1.5,nw_dst=192.0.2.9 --vm NAME", "secret-vm", "absent-vm"},
		{"trace --flow tcp,nw_src=10.0.1.5,nw_dst=192.0.2.9 --network NAME", "secret-net", "absent-net"},
		{"trace --flow tcp,nw_src=10.0.1.5,nw_dst=192.0.2.9 --tenant NAME", "secret", "absent"},
		{"trace --flow tcp,nw_src=192.0.2.9,nw_dst=NAME", "203.0.113.7", "203.0.113.8"},
		{"get NAME", secretIDs[0], "7zzzzzzzzzz"}, {"watch NAME", secretIDs[1], "7zzzzzzzzzz"},
		{"cancel NAME", secretIDs[1], "7zzzzzzzzzz"}, {"rerun NAME", secretIDs[0], "7zzzzzzzzzz"},
	} {
		expected, _ := cluster.tryCommand(strings.ReplaceAll(test.commandLine, "NAME", test.absent))
		cluster.expectFailure(strings.ReplaceAll(test.commandLine, "NAME", test.foreign), strings.ReplaceAll(expected, test.absent, test.foreign))
	}
	for _, id := range secretIDs {
		for _, page := range []string{
			browser.getPage("/traces/" + id), browser.getPage("/traces/" + id + "/export"), browser.getPage("/traces/" + id + "/progress"),
			browser.getPage("/traces?vm=" + id), browser.getPage("/?rerun=" + id), browser.postForm("/traces/"+id+"/cancel", url.Values{}),
		} {
			if strings.Contains(page, "secret") {
				t.Errorf("a page names the other tenant:\n%s", page)
			}
		}
	}
	cluster.token = adminToken
	cluster.expectText(cluster.run("list --running"), secretIDs[1])
}
