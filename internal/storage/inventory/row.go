package inventory

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode"

	"github.com/curiocloud/hoptrace/internal/input/rowfile"
)

const (
	kindSwitch  = "switch"
	kindNetwork = "network"
	kindNIC     = "nic"
)

type column int

const (
	columnKind column = iota
	columnID
	columnAgentAddress
	columnTenant
	columnRouterIDs
	columnGatewayIDs
	columnVM
	columnName
	columnSwitchID
	columnNetworkID
	columnAddresses
	columnPublicAddresses
	columnFailoverGroup
	columnZone
	columnRack
	columnSource
	columnCount
)

// row is one entry of a file, in either format.
type row [columnCount]string

var columnNames = row{
	"kind", "id", "agent_address", "tenant", "router_ids", "gateway_ids",
	"vm", "name", "switch_id", "network_id", "addresses", "public_addresses", "failover_group", "zone", "rack", "import_source",
}

var columnsByKind = map[string][]column{
	kindSwitch:  {columnKind, columnID, columnAgentAddress, columnFailoverGroup, columnSource},
	kindNetwork: {columnKind, columnID, columnTenant, columnRouterIDs, columnGatewayIDs, columnSource},
	kindNIC:     {columnKind, columnVM, columnName, columnSwitchID, columnNetworkID, columnAddresses, columnPublicAddresses, columnGatewayIDs, columnSource},
}

// labelColumns are allowed in every kind of row and read only from a switch, because an export of another system often has them in all rows.
var labelColumns = []column{columnZone, columnRack}

var schema = &rowfile.Schema{
	Columns:      columnNames[:],
	ExactColumns: []string{columnNames[columnZone], columnNames[columnRack], columnNames[columnSource]},
	CommonWords:  []string{"group"},
	ListColumns: []string{
		columnNames[columnRouterIDs], columnNames[columnGatewayIDs], columnNames[columnAddresses], columnNames[columnPublicAddresses],
	},
}

// resolveKind returns the kind that r states, or else the one that its fields imply.
func (r *row) resolveKind() (string, error) {
	kind := strings.ToLower(r[columnKind])
	switch {
	case kind != "":
	case r[columnVM] != "":
		kind = kindNIC
	case r[columnAgentAddress] != "":
		kind = kindSwitch
	case r[columnTenant] != "":
		kind = kindNetwork
	default:
		return "", errors.New("kind is empty, expected switch, network or nic")
	}
	allowedColumns, found := columnsByKind[kind]
	if !found {
		return "", fmt.Errorf("kind is %.60q, expected switch, network or nic", r[columnKind])
	}
	for index, value := range r {
		if value != "" && !slices.Contains(allowedColumns, column(index)) && !slices.Contains(labelColumns, column(index)) {
			return "", fmt.Errorf("%s is %.60q, but a %s has no such field", columnNames[index], value, kind)
		}
	}
	return kind, nil
}

func splitList(cell string) []string {
	return strings.FieldsFunc(cell, func(character rune) bool {
		return unicode.IsSpace(character) || strings.ContainsRune(listSeparators, character)
	})
}
