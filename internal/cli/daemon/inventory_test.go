package daemon_test

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/curiocloud/hoptrace/internal/testutil/testrequire"
)

// formatFleet returns an inventory with the VMs from firstIndex up to endIndex, as an export writes it but for the order.
func formatFleet(firstIndex, endIndex int) string {
	file := "kind,id,agent_address,tenant,router_ids,gateway_ids,vm,name,switch_id,network_id,addresses,public_addresses,failover_group,zone,rack,import_source\n" +
		"switch,hv-1,127.0.0.1:1,,,,,,,,,,,east,r7,\nnetwork,net-1,,'=tenant,,hv-1,,,,,,,,,,\n"
	for index := firstIndex; index < endIndex; index++ {
		file += fmt.Sprintf("nic,,,,,,vm-%d,eth0,hv-1,net-1,10.0.0.%d 2001:db8::%d,,,,,\n", index, index, index+1)
	}
	return file
}

func (c *testCluster) readFile(name string) string {
	content, err := os.ReadFile(c.getPath(name))
	testrequire.NoError(c.t, err)
	return string(content)
}

func (c *testCluster) expectText(text string, expectedParts ...string) {
	c.t.Helper()
	for _, part := range expectedParts {
		if !strings.Contains(text, part) {
			c.t.Errorf("%q is not in:\n%s", part, text)
		}
	}
}

func TestImportThatRemovesMuchNeedsConfirmation(t *testing.T) {
	t.Parallel()
	cluster := startTestCluster(t, 1)
	cluster.writeFile("full.csv", formatFleet(0, 100))
	cluster.run("inventory import full.csv")
	expectExport := func(expected string) {
		t.Helper()
		if actual := cluster.run("inventory export"); !slices.Equal(slices.Sorted(strings.Lines(actual)), slices.Sorted(strings.Lines(expected))) {
			t.Fatalf("the export is:\n%s\nexpected:\n%s", actual, expected)
		}
	}

	for file, expected := range map[string]string{formatFleet(0, 0): "100 of 100 NICs", formatFleet(0, 89): "11 of 100 NICs", formatFleet(50, 150): "50 of 100 NICs"} {
		cluster.writeFile("partial.csv", file)
		cluster.expectFailure("inventory import partial.csv", "would remove "+expected+"; nothing was imported")
		cluster.expectFailure("inventory import partial.csv --dry-run", "would be refused without --allow-removal, because it removes "+expected)
	}
	changed := strings.Replace(formatFleet(10, 103), "10.0.0.20 ", "10.0.1.20 ", 1)
	cluster.writeFile("changed.csv", strings.Replace(changed, "\n", ",Remarks\n", 1))
	cluster.expectText(cluster.run("inventory import changed.csv --dry-run"), "Dry run", "NICs: 3 added, 1 changed, 10 removed.", `Ignored the column "Remarks".`)
	expectExport(formatFleet(0, 100))

	cluster.run("inventory export saved.jsonl")
	cluster.run("inventory import changed.csv")
	expectExport(changed)
	cluster.writeFile("empty.csv", formatFleet(0, 0))
	cluster.run("inventory import empty.csv --allow-removal")
	expectExport(formatFleet(0, 0))
	cluster.run("inventory import saved.jsonl")
	expectExport(formatFleet(0, 100))

	cluster.run("inventory remove nic vm-7 eth0")
	cluster.expectText(cluster.readFile("c0.log"),
		`"event":"inventory_imported","caller":"operator"`, `"removed_nic_count":93`, `"event":"inventory_exported"`, `"put":[],"removed":["nic vm-7/eth0"]`)
}

func TestImportReplacesOnlyItsOwnSource(t *testing.T) {
	t.Parallel()
	cluster := startTestCluster(t, 1)
	cluster.writeFile("file.csv", formatFleet(0, 100))
	rename := strings.NewReplacer("hv-1", "hv-2", "net-1", "net-2").Replace
	cluster.writeFile("west.csv", rename(formatFleet(100, 104)))
	cluster.run("inventory import file.csv")
	cluster.expectText(cluster.run("inventory import west.csv --source west"), "Imported 1 switch, 1 network, 4 VMs", "NICs: 4 added, 0 changed, 0 removed.")
	cluster.run("inventory import file.csv")
	cluster.run("inventory update nic vm-100 eth0 --addresses 10.9.9.9")
	cluster.run("inventory export both.csv")
	cluster.expectText(cluster.readFile("both.csv"), "vm-99,", "vm-100,eth0,hv-2,net-2,10.9.9.9,,,,,west\n")

	// The limit on removals applies to each source.
	cluster.writeFile("partial.csv", rename(formatFleet(100, 102)))
	cluster.expectFailure("inventory import partial.csv --source west", "would remove 2 of 4 NICs")
	cluster.expectFailure("inventory import west.csv --source east", `of source "west"`)
	cluster.expectText(cluster.run("inventory remove source west"), "NICs: 0 added, 0 changed, 4 removed.")
	cluster.expectFailure("inventory get vm-100", "not in the inventory")
	cluster.run("inventory import both.csv")
	if actual := cluster.run("inventory export"); !slices.Equal(slices.Sorted(strings.Lines(actual)), slices.Sorted(strings.Lines(cluster.readFile("both.csv")))) {
		t.Errorf("the import of an export gives:\n%s", actual)
	}
}
