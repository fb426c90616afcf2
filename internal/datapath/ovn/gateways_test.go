package ovn

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func TestInventoryHasGatewaysAndFloatingIPs(t *testing.T) {
	s := startServer(t)
	s.change("ovn-nbctl", `lr-add r -- lr-nat-add r dnat_and_snat 203.0.113.1 10.1.0.1 -- lr-nat-add r snat 203.0.113.9 10.1.0.0/24
		-- ls-add red -- lsp-add red distributed -- lr-nat-add r dnat_and_snat 203.0.113.2 10.1.0.2 distributed 02:00:00:00:00:22
		-- lr-add other -- lr-nat-add other dnat_and_snat 203.0.113.66 10.1.0.3`)
	c, err := (&Remote{Addresses: s.getAddress()}).dial(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	defer c.close()
	routers, err := selectRows[rowID[logicalRouter]](c, northboundDatabase, whereEqual("name", encode("r")))
	if err != nil {
		t.Fatal(err)
	}
	s.change("ovn-sbctl", `--id=@red create datapath_binding tunnel_key=8 external_ids:name=red
		-- --id=@public create datapath_binding tunnel_key=9 external_ids:name=public
		-- --id=@r create datapath_binding tunnel_key=10 external_ids:logical-router=`+string(routers[0].UUID)+`
		-- --id=@hv2 get chassis hv2 -- --id=@hv3 get chassis hv3 -- --id=@m2 create ha_chassis chassis=@hv2 -- --id=@m3 create ha_chassis chassis=@hv3
		-- --id=@group create ha_chassis_group name=g ha_chassis=@m2,@m3
		-- create port_binding logical_port=cr-out tunnel_key=1 datapath=@r type=chassisredirect ha_chassis_group=@group chassis=@hv3
		-- create port_binding logical_port=r-red tunnel_key=2 datapath=@r type=patch options:peer=red-r
		-- create port_binding logical_port=red-r tunnel_key=1 datapath=@red type=patch options:peer=r-red
		-- create port_binding logical_port=central tunnel_key=2 datapath=@red mac="02:00:00:00:00:11+10.1.0.1"
		-- create port_binding logical_port=distributed tunnel_key=3 datapath=@red mac="02:00:00:00:00:12+10.1.0.2"
		-- create port_binding logical_port=private tunnel_key=4 datapath=@red mac="02:00:00:00:00:13+10.1.0.3"
		-- create port_binding logical_port=neutron tunnel_key=5 datapath=@red mac="02:00:00:00:00:14+10.1.0.4" external_ids:"neutron:port_fip"=203.0.113.4
		-- create port_binding logical_port=localnet tunnel_key=1 datapath=@public type=localnet
		-- create port_binding logical_port=provider tunnel_key=2 datapath=@public mac="02:00:00:00:00:15+203.0.113.5"`)
	s.change("ovn-sbctl", "lsp-bind central hv1 -- lsp-bind distributed hv1 -- lsp-bind private hv1 -- lsp-bind neutron hv1 -- lsp-bind provider hv2")
	expected := []string{
		"hv1 ", "hv2 hv2", "hv3 hv2", "blue []", "public []", "red [hv2 hv3]",
		"central [203.0.113.1] []", "distributed [203.0.113.2] [hv1]", "instance-1 [] []", "neutron [203.0.113.4] []", "p2 [] []", "private [] []", "provider [203.0.113.5] [hv2]",
	}
	var actual []string
	errRead, remote := errors.New("the inventory was read"), Remote{Addresses: s.getAddress()}
	err = FollowInventory(t.Context(), remote, remote, 7444, func(entries *pb.InventoryEntries, databaseName string) error {
		for _, entry := range entries.GetSwitches() {
			actual = append(actual, entry.GetId()+" "+entry.GetFailoverGroup())
		}
		for _, entry := range entries.GetNetworks() {
			actual = append(actual, fmt.Sprint(entry.GetId(), " ", entry.GetGatewayIds()))
		}
		for _, entry := range entries.GetNics() {
			actual = append(actual, fmt.Sprint(entry.GetVm(), " ", entry.GetPublicAddresses(), entry.GetGatewayIds()))
		}
		if !regexp.MustCompile(`^ovn-[0-9a-f]{8}$`).MatchString(databaseName) {
			t.Errorf("the database's name is %q", databaseName)
		}
		return errRead
	})
	if !errors.Is(err, errRead) || !slices.Equal(actual, expected) {
		t.Errorf("the error is %v and the inventory\n%s\nexpected\n%s", err, strings.Join(actual, "\n"), strings.Join(expected, "\n"))
	}
}
