package inventory

import (
	"bufio"
	"encoding/csv"
	"encoding/json"
	"io"
	"strings"

	"github.com/curiocloud/hoptrace/internal/input/rowfile"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// Writer writes an inventory file that a Reader reads as the same entries. It does not validate them.
type Writer struct {
	output *bufio.Writer
	// One of the two is nil.
	csvOutput  *csv.Writer
	jsonOutput *json.Encoder
}

// NewCSVWriter returns a buffered Writer. The caller must call Flush.
func NewCSVWriter(output io.Writer) *Writer {
	writer := &Writer{output: bufio.NewWriterSize(output, 64<<10)}
	writer.csvOutput = csv.NewWriter(writer.output) // It keeps a buffered writer that is large enough.
	_ = writer.csvOutput.Write(columnNames[:])      // The header fits the buffer.
	return writer
}

// NewJSONWriter is NewCSVWriter for JSON Lines.
func NewJSONWriter(output io.Writer) *Writer {
	writer := &Writer{output: bufio.NewWriterSize(output, 64<<10)}
	writer.jsonOutput = json.NewEncoder(writer.output)
	return writer
}

// fileEntry is an entry of any kind, with the names of its fields in JSON Lines.
type fileEntry struct {
	Kind            string   `json:"kind"`
	ID              string   `json:"id,omitempty"`
	AgentAddress    string   `json:"agent_address,omitempty"`
	FailoverGroup   string   `json:"failover_group,omitempty"`
	Zone            string   `json:"zone,omitempty"`
	Rack            string   `json:"rack,omitempty"`
	Tenant          string   `json:"tenant,omitempty"`
	RouterIDs       []string `json:"router_ids,omitempty"`
	GatewayIDs      []string `json:"gateway_ids,omitempty"`
	VM              string   `json:"vm,omitempty"`
	Name            string   `json:"name,omitempty"`
	SwitchID        string   `json:"switch_id,omitempty"`
	NetworkID       string   `json:"network_id,omitempty"`
	Addresses       []string `json:"addresses,omitempty"`
	PublicAddresses []string `json:"public_addresses,omitempty"`
	Source          string   `json:"import_source,omitempty"`
}

// WriteEntries writes one line for each entry.
func (w *Writer) WriteEntries(entries *pb.InventoryEntries) error {
	for _, entry := range entries.GetSwitches() {
		if err := w.writeEntry(&fileEntry{
			Kind: kindSwitch, ID: entry.GetId(), AgentAddress: entry.GetAgentAddress(), FailoverGroup: entry.GetFailoverGroup(),
			Zone: entry.GetZone(), Rack: entry.GetRack(), Source: entry.GetSource(),
		}); err != nil {
			return err
		}
	}
	for _, entry := range entries.GetNetworks() {
		if err := w.writeEntry(&fileEntry{
			Kind: kindNetwork, ID: entry.GetId(), Tenant: entry.GetTenant(), RouterIDs: entry.GetRouterIds(), GatewayIDs: entry.GetGatewayIds(), Source: entry.GetSource(),
		}); err != nil {
			return err
		}
	}
	for _, entry := range entries.GetNics() {
		if err := w.writeEntry(&fileEntry{
			Kind: kindNIC, VM: entry.GetVm(), Name: entry.GetName(), SwitchID: entry.GetSwitchId(), NetworkID: entry.GetNetworkId(),
			Addresses: entry.GetAddresses(), PublicAddresses: entry.GetPublicAddresses(), GatewayIDs: entry.GetGatewayIds(), Source: entry.GetSource(),
		}); err != nil {
			return err
		}
	}
	return nil
}

func (w *Writer) writeEntry(entry *fileEntry) error {
	if w.jsonOutput != nil {
		return w.jsonOutput.Encode(entry)
	}
	cells := row{
		columnKind: entry.Kind, columnID: entry.ID, columnAgentAddress: entry.AgentAddress, columnFailoverGroup: entry.FailoverGroup,
		columnZone: entry.Zone, columnRack: entry.Rack, columnTenant: entry.Tenant, columnSource: entry.Source,
		columnRouterIDs: strings.Join(entry.RouterIDs, " "), columnGatewayIDs: strings.Join(entry.GatewayIDs, " "),
		columnVM: entry.VM, columnName: entry.Name, columnSwitchID: entry.SwitchID, columnNetworkID: entry.NetworkID,
		columnAddresses: strings.Join(entry.Addresses, " "), columnPublicAddresses: strings.Join(entry.PublicAddresses, " "),
	}
	for index, cell := range cells {
		cells[index] = rowfile.EscapeCell(cell)
	}
	return w.csvOutput.Write(cells[:])
}

// Flush writes the buffered lines.
func (w *Writer) Flush() error {
	if w.csvOutput != nil {
		w.csvOutput.Flush()
	}
	return w.output.Flush()
}
