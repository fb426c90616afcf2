package ovn

import (
	"encoding/json"
	"fmt"
	"net/netip"
	"reflect"
	"strings"
)

// The names of the databases.
const (
	northboundDatabase = "OVN_Northbound"
	southboundDatabase = "OVN_Southbound"
	switchDatabase     = "Open_vSwitch"
)

// row is a struct whose JSON fields are columns of a table.
type row interface{ getTable() string }

func listColumns[Row row]() (columns []string) {
	for _, field := range reflect.VisibleFields(reflect.TypeFor[Row]()) {
		if !field.Anonymous {
			columns = append(columns, field.Tag.Get("json"))
		}
	}
	return columns
}

// condition is a column, a function and a value.
type condition [3]json.RawMessage

func whereEqual(column string, value json.RawMessage) condition {
	return condition{encode(column), encode("=="), value}
}

func whereIncludes(column string, value json.RawMessage) condition {
	return condition{encode(column), encode("includes"), value}
}

// selectRows returns the rows that meet all conditions. The server filters them.
func selectRows[Row row](c *connection, database string, conditions ...condition) ([]Row, error) {
	var zero Row
	results, err := call[[]struct {
		Rows           []Row
		Error, Details string
	}](c, "transact", encode(database), encode(map[string]json.RawMessage{
		"op": encode("select"), "table": encode(zero.getTable()), "where": encode(append([]condition{}, conditions...)), "columns": encode(listColumns[Row]()),
	}))
	switch {
	case err != nil:
		return nil, fmt.Errorf("select from %s of %s: %w", zero.getTable(), database, err)
	case len(results) != 1 || results[0].Error != "":
		return nil, fmt.Errorf("select from %s of %s: the results are %.300s", zero.getTable(), database, encode(results))
	}
	return results[0].Rows, nil
}

// rowID is a row of the table of Row, of which only the ID is read.
type rowID[Row row] struct {
	UUID uuid `json:"_uuid"`
}

func (rowID[Row]) getTable() string {
	var zero Row
	return zero.getTable()
}

// selectByID returns the row with id, if that exists. The server scans the whole table for any other condition.
func selectByID[Row row](c *connection, database string, id uuid) ([]Row, error) {
	return selectRows[Row](c, database, whereEqual("_uuid", id.encode()))
}

// decodeTagged decodes the content of [tag, content], and reports whether data has that form.
func decodeTagged[Content any](data []byte, tag string, content *Content) (isTagged bool, err error) {
	var pair []json.RawMessage
	if isPair := json.Unmarshal(data, &pair) == nil && len(pair) == 2; !isPair || string(pair[0]) != `"`+tag+`"` {
		return false, nil
	}
	return true, json.Unmarshal(pair[1], content)
}

// uuid is the ID of a row.
type uuid string

func (u *uuid) UnmarshalJSON(data []byte) error {
	isTagged, err := decodeTagged(data, "uuid", (*string)(u))
	if !isTagged {
		return fmt.Errorf("a UUID is %.80s", data)
	}
	return err
}

func (u uuid) encode() json.RawMessage { return encode([]string{"uuid", string(u)}) }

// set is a column with any number of values. A set of one is sent as that value.
type set[Element string | uuid | int] []Element

func (s *set[Element]) UnmarshalJSON(data []byte) error {
	if isTagged, err := decodeTagged(data, "set", (*[]Element)(s)); isTagged {
		return err
	}
	*s = make(set[Element], 1)
	return json.Unmarshal(data, &(*s)[0])
}

// getFirst returns the zero value for an empty set.
func (s set[Element]) getFirst() (first Element) {
	if len(s) > 0 {
		return s[0]
	}
	return first
}

// stringMap is a column that maps strings to strings.
type stringMap map[string]string

func (m *stringMap) UnmarshalJSON(data []byte) error {
	var pairs [][2]string
	isTagged, err := decodeTagged(data, "map", &pairs)
	if !isTagged {
		return fmt.Errorf("a map is %.80s", data)
	}
	*m = stringMap{}
	for _, pair := range pairs {
		(*m)[pair[0]] = pair[1]
	}
	return err
}

// The rows of the southbound database.
type (
	chassis struct {
		Name        string    `json:"name"`
		ExternalIDs stringMap `json:"external_ids"`
	}
	encapsulation struct {
		Address     string `json:"ip"`
		ChassisName string `json:"chassis_name"`
	}
	datapathBinding struct {
		TunnelKey   uint32    `json:"tunnel_key"`
		ExternalIDs stringMap `json:"external_ids"`
	}
	portBinding struct {
		LogicalPort string `json:"logical_port"`
		TunnelKey   uint32 `json:"tunnel_key"`
		Type        string `json:"type"`
		// Parent is set for a VLAN on the interface of another port.
		Parent      set[string] `json:"parent_port"`
		Chassis     set[uuid]   `json:"chassis"`
		Datapath    set[uuid]   `json:"datapath"`
		Addresses   set[string] `json:"mac"`
		ExternalIDs stringMap   `json:"external_ids"`
	}
	// followedBinding has the columns that only the inventory needs.
	followedBinding struct {
		portBinding
		Options      stringMap `json:"options"`
		StandbyGroup set[uuid] `json:"ha_chassis_group"`
	}
	standbyGroup struct {
		Members set[uuid] `json:"ha_chassis"`
	}
	standbyChassis struct {
		Chassis set[uuid] `json:"chassis"`
	}
	// globalSettings is read for its ID. Its column does not change with the configuration.
	globalSettings struct {
		TLS set[uuid] `json:"ssl"`
	}
	logicalFlow struct {
		// DatapathGroup is set if the flow belongs to several logical switches.
		DatapathGroup set[uuid] `json:"logical_dp_group"`
		UUID          uuid      `json:"_uuid"`
		Priority      int       `json:"priority"`
		Match         string    `json:"match"`
		Actions       string    `json:"actions"`
		ExternalIDs   stringMap `json:"external_ids"`
	}
)

func (chassis) getTable() string         { return "Chassis" }
func (encapsulation) getTable() string   { return "Encap" }
func (datapathBinding) getTable() string { return "Datapath_Binding" }
func (portBinding) getTable() string     { return "Port_Binding" }
func (standbyGroup) getTable() string    { return "HA_Chassis_Group" }
func (standbyChassis) getTable() string  { return "HA_Chassis" }
func (globalSettings) getTable() string  { return "SB_Global" }
func (logicalFlow) getTable() string     { return "Logical_Flow" }

func (f logicalFlow) getStage() string { return f.ExternalIDs["stage-name"] }

// getNIC returns the VM and the NIC of a logical port. The inventory and the agent must agree on them.
func (b *portBinding) getNIC() (vm, nic string) {
	if vm, nic, found := strings.Cut(b.ExternalIDs["hoptrace-port"], "/"); found {
		return vm, nic
	}
	name := strings.ReplaceAll(b.LogicalPort, "/", "_")
	if vm := b.ExternalIDs["neutron:device_id"]; vm != "" {
		return vm, name
	}
	return name, "eth0"
}

func (b *portBinding) formatPortName() string {
	vm, nic := b.getNIC()
	return vm + "/" + nic
}

// The rows of the northbound database.
type (
	acl struct {
		UUID        uuid        `json:"_uuid"`
		Name        set[string] `json:"name"`
		Direction   string      `json:"direction"`
		Priority    int         `json:"priority"`
		Match       string      `json:"match"`
		Action      string      `json:"action"`
		ExternalIDs stringMap   `json:"external_ids"`
	}
	logicalSwitch struct {
		ACLs  set[uuid] `json:"acls"`
		Ports set[uuid] `json:"ports"`
	}
	switchPort struct {
		Name             string      `json:"name"`
		DynamicAddresses set[string] `json:"dynamic_addresses"`
	}
	logicalRouter struct {
		Translations set[uuid] `json:"nat"`
	}
	addressTranslation struct {
		Type            string `json:"type"`
		ExternalAddress string `json:"external_ip"`
		LogicalAddress  string `json:"logical_ip"`
		// With both, the chassis of LogicalPort translates the packets.
		LogicalPort     set[string] `json:"logical_port"`
		HardwareAddress set[string] `json:"external_mac"`
	}
	portGroup struct {
		Ports set[uuid] `json:"ports"`
	}
)

func (acl) getTable() string                { return "ACL" }
func (logicalSwitch) getTable() string      { return "Logical_Switch" }
func (switchPort) getTable() string         { return "Logical_Switch_Port" }
func (logicalRouter) getTable() string      { return "Logical_Router" }
func (addressTranslation) getTable() string { return "NAT" }
func (portGroup) getTable() string          { return "Port_Group" }

// The rows of a host's Open vSwitch.
type (
	switchSettings struct {
		ExternalIDs stringMap `json:"external_ids"`
		OtherConfig stringMap `json:"other_config"`
	}
	bridge struct {
		Name         string    `json:"name"`
		DatapathType string    `json:"datapath_type"`
		Ports        set[uuid] `json:"ports"`
	}
	bridgePort struct {
		UUID        uuid      `json:"_uuid"`
		Interfaces  set[uuid] `json:"interfaces"`
		Name        string    `json:"name"`
		ExternalIDs stringMap `json:"external_ids"`
	}
	switchInterface struct {
		UUID        uuid      `json:"_uuid"`
		Name        string    `json:"name"`
		Type        string    `json:"type"`
		PortNumber  set[int]  `json:"ofport"`
		Options     stringMap `json:"options"`
		ExternalIDs stringMap `json:"external_ids"`
	}
)

func (switchSettings) getTable() string  { return "Open_vSwitch" }
func (bridge) getTable() string          { return "Bridge" }
func (bridgePort) getTable() string      { return "Port" }
func (switchInterface) getTable() string { return "Interface" }

// getRemoteAddress returns the zero address unless i is a tunnel to one peer.
func (i switchInterface) getRemoteAddress() netip.Addr {
	address, _ := netip.ParseAddr(i.Options["remote_ip"])
	return address
}

// isFlowBasedTunnel reports whether i is a tunnel to every peer.
func (i switchInterface) isFlowBasedTunnel() bool { return i.Options["remote_ip"] == "flow" }
