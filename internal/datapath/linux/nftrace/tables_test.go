package nftrace_test

import (
	"errors"
	"strings"
	"testing"

	"github.com/curiocloud/hoptrace/internal/datapath/linux/nftrace"
	"github.com/curiocloud/hoptrace/internal/lab/realnet/netns"
	"github.com/curiocloud/hoptrace/internal/lab/realnet/switchtest"
)

// A rewrite is a change of the ruleset, which starts the next refresh and withholds a rule's number in iptables.
func TestTablesAreRewrittenOnlyIfTheyAreIncomplete(t *testing.T) {
	if err := netns.CheckRequirements("nft"); err != nil {
		t.Skipf("cannot run nft in a namespace: %v", err)
	}
	host := switchtest.CreateNamespace(t)
	runNFT := func(command string) string {
		output, err := host.Run(nil, "nft", "--handle", command)
		switchtest.RequireSuccess(t, err)
		return output
	}
	var monitor *nftrace.Monitor
	switchtest.RequireSuccess(t, host.Do(func() (err error) {
		monitor, err = nftrace.Open(t.Context(), 0xffff0000, nftrace.SocketMark)
		return err
	}))
	defer func() { switchtest.RequireSuccess(t, host.Do(func() error { return monitor.Close(t.Context()) })) }()
	carrier := nftrace.SocketMark
	refreshRuleset := func() string {
		switchtest.RequireSuccess(t, host.Do(func() error { return errors.Join(monitor.ReadVerdicts(), monitor.InstallTables(t.Context(), carrier)) }))
		return runNFT("list ruleset")
	}
	if before, after := runNFT("list ruleset"), refreshRuleset(); after != before {
		t.Errorf("after a refresh the ruleset is %q, expected the unchanged %q", after, before)
	}
	for _, family := range []string{"inet", "bridge"} {
		runNFT("flush table " + family + " hoptrace")
		if ruleset := refreshRuleset(); strings.Count(ruleset, "nftrace set 1") != 4 {
			t.Errorf("after a flush of the family %s the ruleset is %q, expected 4 rules", family, ruleset)
		}
	}
	// The rules for skb->mark would trace every packet in which the host sets those bits.
	for _, carrier = range []nftrace.Carrier{nftrace.Priority, nftrace.NoCarrier} {
		if before, after := refreshRuleset(), refreshRuleset(); strings.Contains(before, "meta mark") || after != before {
			t.Errorf("with carrier %d the ruleset is %q and then %q, expected one without skb->mark", carrier, before, after)
		}
	}
}
