package inventory_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"
	"testing"
	"testing/iotest"

	"golang.org/x/text/encoding/unicode"
	"google.golang.org/protobuf/proto"

	"github.com/curiocloud/hoptrace/internal/storage/inventory"
	"github.com/curiocloud/hoptrace/internal/testutil/slowtest"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const (
	cleanCSV = `kind,id,agent_address,tenant,router_ids,gateway_ids,vm,name,switch_id,network_id,addresses,public_addresses,failover_group
nic,,,,,,vm-1,eth0,host-1,net-1,10.0.1.5 2001:db8::5,203.0.113.7,
switch,host-1,192.0.2.1:7400,,,,,,,,,,
switch,gateway-1,[2001:db8::1]:7400,,,,,,,,,,edge
network,net-1,,Café 7,host-1 gateway-1,gateway-1,,,,,,,
`
	cleanJSON = `{"kind":"nic","vm":"vm-1","name":"eth0","switch_id":"host-1","network_id":"net-1","addresses":["10.0.1.5","2001:db8::5"],"public_addresses":["203.0.113.7"]}
{"kind":"switch","id":"host-1","agent_address":"192.0.2.1:7400"}
{"kind":"switch","id":"gateway-1","agent_address":"[2001:db8::1]:7400","failover_group":"edge"}
{"kind":"network","id":"net-1","tenant":"Caf\u00e9 7","router_ids":["host-1","gateway-1"],"gateway_ids":["gateway-1"]}
`
)

var cleanEntries = &pb.InventoryEntries{
	Switches: []*pb.Switch{{Id: "host-1", AgentAddress: "192.0.2.1:7400"}, {Id: "gateway-1", AgentAddress: "[2001:db8::1]:7400", FailoverGroup: "edge"}},
	Networks: []*pb.Network{{Id: "net-1", Tenant: "Café 7", RouterIds: []string{"host-1", "gateway-1"}, GatewayIds: []string{"gateway-1"}}},
	Nics: []*pb.NIC{{
		Vm: "vm-1", Name: "eth0", SwitchId: "host-1", NetworkId: "net-1",
		Addresses: []string{"10.0.1.5", "2001:db8::5"}, PublicAddresses: []string{"203.0.113.7"},
	}},
}

func readAll(input io.Reader) (*pb.InventoryEntries, error) {
	reader := inventory.NewReader(input)
	entries := &pb.InventoryEntries{}
	for {
		batch, err := reader.ReadBatch()
		if errors.Is(err, io.EOF) {
			return entries, nil
		}
		if err != nil {
			return nil, err
		}
		proto.Merge(entries, batch)
	}
}

func writeAll(t *testing.T, newWriter func(io.Writer) *inventory.Writer, entries *pb.InventoryEntries) *bytes.Buffer {
	var file bytes.Buffer
	writer := newWriter(&file)
	if err := errors.Join(writer.WriteEntries(entries), writer.Flush()); err != nil {
		t.Fatal(err)
	}
	return &file
}

func TestWrittenNamesStayTextInASpreadsheet(t *testing.T) {
	entries := &pb.InventoryEntries{Networks: []*pb.Network{{Id: "=1+1", Tenant: "#N/A"}, {Id: "'@a", Tenant: "'b"}}}
	file := writeAll(t, inventory.NewCSVWriter, entries)
	if expected := "network,'=1+1,,'#N/A,,,,,,,,,,,,\nnetwork,''@a,,'b,"; !strings.Contains(file.String(), expected) {
		t.Errorf("the file is %q, expected %q in it", file, expected)
	}
	if again, err := readAll(file); !proto.Equal(again, entries) {
		t.Errorf("entries were read as %v, error = %v", again, err)
	}
}

func TestCheckerBoundsTheIDsThatItKeeps(t *testing.T) {
	slowtest.Skip(t)
	checker, prefix := inventory.NewChecker("entry"), strings.Repeat("x", 240)
	for index := range 500_000 {
		id := prefix + strconv.Itoa(index)
		nic := &pb.NIC{Vm: strconv.Itoa(index), Name: "eth0", SwitchId: id, NetworkId: id, Addresses: []string{"10.0.0.1"}}
		if err := checker.CheckEntries(&pb.InventoryEntries{Nics: []*pb.NIC{nic}}); strings.Contains(fmt.Sprint(err), "take more than") {
			return
		}
	}
	t.Error("a million undefined switches and networks with long IDs were accepted")
}

func TestReaderAcceptsFilesAsPeopleSaveThem(t *testing.T) {
	header, rows, _ := strings.Cut(cleanCSV, "\n")
	files := map[string]string{
		"written as CSV":     writeAll(t, inventory.NewCSVWriter, cleanEntries).String(),
		"written as JSON":    writeAll(t, inventory.NewJSONWriter, cleanEntries).String(),
		"extra column":       "Remarks," + strings.ReplaceAll(strings.TrimSpace(cleanCSV), "\n", "\n#7,"),
		"semicolons":         strings.ReplaceAll(cleanCSV, ",", ";"),
		"sep line":           "sep=;\n" + strings.ReplaceAll(cleanCSV, ",", ";"),
		"tabs":               strings.ReplaceAll(cleanCSV, ",", "\t"),
		"spaces after comma": strings.ReplaceAll(cleanCSV, ",", ", "),
		"header as titles":   strings.ToUpper(strings.ReplaceAll(header, "_", " ")) + "\n" + rows,
		"empty column":       strings.ReplaceAll(cleanCSV, "\n", ",\n"),
		"empty rows":         ",,,\n" + strings.ReplaceAll(cleanCSV, "\n", "\n,,,,\n"),
		"repeated header":    strings.Replace(cleanCSV, "\nswitch", "\n"+header+"\nswitch", 1),
		"quoted list":        strings.Replace(cleanCSV, "10.0.1.5 2001:db8::5", `"10.0.1.5, 2001:DB8:0::5, ::ffff:10.0.1.5"`, 1),
		"kind in upper case": strings.Replace(cleanCSV, "\nnic", "\nNIC", 1),
		"kind left out":      strings.NewReplacer(`"kind":"nic",`, "", `"kind":"switch",`, "", `"kind":"network",`, "").Replace(cleanJSON),
		"camel case":         strings.ReplaceAll(cleanJSON, "switch_id", "switchId"),
	}
	for format, clean := range map[string]string{"CSV": cleanCSV, "JSON": cleanJSON} {
		utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(clean)
		if err != nil {
			t.Fatal(err)
		}
		files[format], files[format+" UTF-16"], files[format+" BOM"] = clean, utf16, "\uFEFF"+clean
		files[format+" CRLF"], files[format+" CR"] = strings.ReplaceAll(clean, "\n", "\r\n"), strings.ReplaceAll(clean, "\n", "\r")
		files[format+" blank lines"] = "\n# comment\n" + strings.ReplaceAll(clean, "\n", "\n \n")
		files[format+" no final newline"] = strings.TrimSpace(clean)
	}
	for name, file := range files {
		if entries, err := readAll(iotest.OneByteReader(strings.NewReader(file))); !proto.Equal(entries, cleanEntries) {
			t.Errorf("%s: entries = %v, error = %v", name, entries, err)
		}
	}
}

func TestReaderNamesTheBadLine(t *testing.T) {
	for _, test := range []struct{ file, expectedPrefix, expectedText string }{
		{"", "the inventory has no entries", ""},
		{"kind,id,agent_addrss\n", "line 1:", `"agent_addrss" is unknown, and resembles agent_address`},
		{"kind,vm,addresses,Public IP\n", "line 1:", `resembles public_addresses`},
		{"[" + cleanJSON, "line 1:", "array"},
		{"\n\n" + strings.Replace(cleanCSV, "10.0.1.5", "10.0.1.256", 1), "line 4:", `addresses has "10.0.1.256"`},
		{strings.Replace(cleanCSV, ":7400", "", 1), "line 3:", `agent_address is "192.0.2.1"`},
		{strings.Replace(cleanCSV, "Café", "Caf\xe9", 1), "line 5:", "UTF-8"},
		{strings.Replace(cleanCSV, "Café", "\x1b[2J", 1), "line 5:", `\x1b`},
		{strings.Replace(cleanCSV, "eth0,host-1", "eth0,host-2", 1), "line 2:", `switch_id has "host-2"`},
		{strings.Replace(cleanCSV, "eth0", "eth/0", 1), "line 2:", `name is "eth/0"`},
		{cleanCSV + "switch,host-1,192.0.2.2:7400\n", "line 6:", "already defined in line 3"},
		{cleanCSV + "nic,,,,,,vm-1,eth0,host-1,net-1,10.0.1.6\n", "line 6:", "already defined in line 2"},
		{cleanCSV + "nic,,,,,,vm-2,eth0,host-1,net-2,10.0.1.6\n", "line 6:", `network_id has "net-2"`},
		{cleanCSV + "nic,,,,,,vm-2,eth0,host-1,net-1\n", "line 6:", "addresses is empty"},
		{cleanCSV + "router,r-1\n", "line 6:", `kind is "router"`},
		{cleanCSV + "switch,host-2,192.0.2.2:7400,tenant-1\n", "line 6:", `tenant is "tenant-1"`},
		{cleanCSV + "switch,\"host-2\n\n", "line 6:", "quote"},
		{cleanCSV + strings.Repeat("x", 2<<20), "line 6:", "longer than"},
		{cleanJSON + `{"kind":"switch","id":"ho`, "line 5:", "JSON"},
		{cleanJSON + `{"kind":"switch","id":true}`, "line 5:", "id is"},
	} {
		_, err := readAll(strings.NewReader(test.file))
		if message := fmt.Sprint(err); !strings.HasPrefix(message, test.expectedPrefix) || !strings.Contains(message, test.expectedText) {
			t.Errorf("error = %q, expected %q and %q", message, test.expectedPrefix, test.expectedText)
		}
	}
}

func TestReaderReportsAFailedRead(t *testing.T) {
	expectedErr := errors.New("disk error")
	if _, err := readAll(io.MultiReader(strings.NewReader(cleanCSV), iotest.ErrReader(expectedErr))); !errors.Is(err, expectedErr) {
		t.Errorf("error = %v, expected %v", err, expectedErr)
	}
}

func FuzzReader(f *testing.F) {
	f.Add(cleanCSV)
	f.Add(cleanJSON)
	f.Fuzz(func(t *testing.T, file string) {
		entries, err := readAll(strings.NewReader(file))
		if err != nil {
			return
		}
		for _, newWriter := range []func(io.Writer) *inventory.Writer{inventory.NewCSVWriter, inventory.NewJSONWriter} {
			if again, err := readAll(writeAll(t, newWriter, entries)); !proto.Equal(again, entries) {
				t.Errorf("entries %v were written and read as %v, error = %v", entries, again, err)
			}
		}
	})
}
