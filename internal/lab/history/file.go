package history

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/curiocloud/hoptrace/internal/lab/faults"
	"github.com/curiocloud/hoptrace/internal/lab/ledger"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// FormatVersion is the version of the JSON Lines form. Version 1 has a subset of its lines and fields.
const FormatVersion = 2

// line is one line of the file. The first has FormatVersion and Run, and each later one has one other field.
type line struct {
	FormatVersion   int                `json:"format_version,omitempty"`
	Run             *Run               `json:"run,omitempty"`
	NetworkFault    *NetworkFault      `json:"network_fault,omitempty"`
	TracerFault     *faults.Fault      `json:"tracer_fault,omitempty"`
	NodeFault       *NodeFault         `json:"node_fault,omitempty"`
	Trace           *encodedTrace      `json:"trace,omitempty"`
	Listed          *ListedTrace       `json:"listed,omitempty"`
	Usage           *Usage             `json:"usage,omitempty"`
	Switch          *ledger.Switch     `json:"switch,omitempty"`
	Hop             *ledger.Hop        `json:"hop,omitempty"`
	FlowCounts      *ledger.FlowCounts `json:"flow_counts,omitempty"`
	Notice          *Notice            `json:"notice,omitempty"`
	IncidentReading *IncidentReading   `json:"incident_reading,omitempty"`
	Unjudged        *UnjudgedTrace     `json:"unjudged,omitempty"`
	StoreSize       *StoreSize         `json:"store_size,omitempty"`
	// End is set on the last line, so that a truncated file is detected.
	End bool `json:"end,omitempty"`
}

// encodedTrace holds the messages of a Trace in the API's JSON form.
type encodedTrace struct {
	Trace
	Request json.RawMessage `json:"request,omitempty"`
	Final   json.RawMessage `json:"final,omitempty"`
}

// Write writes h as JSON Lines.
func (h *History) Write(writer io.Writer) error {
	buffered := bufio.NewWriterSize(writer, 1<<20)
	encoder := json.NewEncoder(buffered)
	var err error
	writeLine := func(entry line) {
		if err == nil {
			err = encoder.Encode(entry)
		}
	}
	writeLine(line{FormatVersion: FormatVersion, Run: &h.Run})
	for _, fault := range h.NetworkFaults {
		writeLine(line{NetworkFault: fault})
	}
	for _, fault := range h.TracerFaults {
		writeLine(line{TracerFault: fault})
	}
	for _, fault := range h.NodeFaults {
		writeLine(line{NodeFault: fault})
	}
	for _, trace := range h.Traces {
		encoded, encodeErr := encodeTrace(trace)
		if encodeErr != nil {
			return fmt.Errorf("encode trace %s: %w", trace.Name, encodeErr)
		}
		writeLine(line{Trace: encoded})
	}
	for index := range h.Listed {
		writeLine(line{Listed: &h.Listed[index]})
	}
	for index := range h.Usage {
		writeLine(line{Usage: &h.Usage[index]})
	}
	for _, switchLedger := range h.Ledger.Switches {
		writeLine(line{Switch: switchLedger})
	}
	for _, hop := range h.Ledger.Hops {
		writeLine(line{Hop: hop})
	}
	for _, counts := range h.Ledger.Flows {
		writeLine(line{FlowCounts: counts})
	}
	for index := range h.Notices {
		writeLine(line{Notice: &h.Notices[index]})
	}
	for index := range h.IncidentReadings {
		writeLine(line{IncidentReading: &h.IncidentReadings[index]})
	}
	for index := range h.Unjudged {
		writeLine(line{Unjudged: &h.Unjudged[index]})
	}
	for index := range h.StoreSizes {
		writeLine(line{StoreSize: &h.StoreSizes[index]})
	}
	writeLine(line{End: true})
	if err != nil {
		return fmt.Errorf("write history: %w", err)
	}
	return buffered.Flush()
}

func encodeTrace(trace *Trace) (*encodedTrace, error) {
	encoded := &encodedTrace{Trace: *trace}
	options := protojson.MarshalOptions{UseProtoNames: true}
	var requestErr, finalErr error
	if trace.Request != nil {
		encoded.Request, requestErr = options.Marshal(trace.Request)
	}
	if trace.Final != nil {
		encoded.Final, finalErr = options.Marshal(trace.Final)
	}
	return encoded, errors.Join(requestErr, finalErr)
}

func (e *encodedTrace) decode() (*Trace, error) {
	trace := &e.Trace
	var requestErr, finalErr error
	if e.Request != nil {
		trace.Request = &pb.TraceRequest{}
		requestErr = protojson.Unmarshal(e.Request, trace.Request)
	}
	if e.Final != nil {
		trace.Final = &pb.Trace{}
		finalErr = protojson.Unmarshal(e.Final, trace.Final)
	}
	e.Request, e.Final = nil, nil
	return trace, errors.Join(requestErr, finalErr)
}

// Read parses what Write wrote. It accepts a byte order mark, CRLF and blank lines.
func Read(reader io.Reader) (*History, error) {
	buffered := bufio.NewReaderSize(reader, 1<<20)
	var history *History
	for lineNumber := 1; ; lineNumber++ {
		text, readErr := buffered.ReadBytes('\n')
		if readErr != nil && !errors.Is(readErr, io.EOF) {
			return nil, fmt.Errorf("read history: %w", readErr)
		}
		if text = bytes.TrimSpace(bytes.TrimPrefix(text, []byte("\uFEFF"))); len(text) > 0 {
			var entry line
			decoder := json.NewDecoder(bytes.NewReader(text))
			decoder.DisallowUnknownFields()
			err := decoder.Decode(&entry)
			switch {
			case history == nil && (entry.FormatVersion < 1 || entry.FormatVersion > FormatVersion || entry.Run == nil):
				err = fmt.Errorf("format_version is %d, expected 1 to %d and a run", entry.FormatVersion, FormatVersion)
			case err != nil:
			case history == nil:
				history = &History{Run: *entry.Run}
			case entry.End:
				return history, nil
			default:
				err = history.addLine(&entry)
			}
			if err != nil {
				return nil, fmt.Errorf("history line %d: %w", lineNumber, err)
			}
		}
		if readErr != nil {
			return nil, fmt.Errorf(`history is truncated at line %d, expected a last line {"end":true}`, lineNumber)
		}
	}
}

func (h *History) addLine(entry *line) error {
	switch {
	case entry.NetworkFault != nil:
		h.NetworkFaults = append(h.NetworkFaults, entry.NetworkFault)
	case entry.TracerFault != nil:
		h.TracerFaults = append(h.TracerFaults, entry.TracerFault)
	case entry.NodeFault != nil:
		h.NodeFaults = append(h.NodeFaults, entry.NodeFault)
	case entry.Trace != nil:
		trace, err := entry.Trace.decode()
		h.Traces = append(h.Traces, trace)
		return err
	case entry.Listed != nil:
		h.Listed = append(h.Listed, *entry.Listed)
	case entry.Usage != nil:
		h.Usage = append(h.Usage, *entry.Usage)
	case entry.Switch != nil:
		h.Ledger.Switches = append(h.Ledger.Switches, entry.Switch)
	case entry.Hop != nil:
		h.Ledger.Hops = append(h.Ledger.Hops, entry.Hop)
		return validateHop(entry.Hop)
	case entry.FlowCounts != nil:
		h.Ledger.Flows = append(h.Ledger.Flows, entry.FlowCounts)
	case entry.Notice != nil:
		h.Notices = append(h.Notices, *entry.Notice)
	case entry.IncidentReading != nil:
		h.IncidentReadings = append(h.IncidentReadings, *entry.IncidentReading)
	case entry.Unjudged != nil:
		h.Unjudged = append(h.Unjudged, *entry.Unjudged)
	case entry.StoreSize != nil:
		h.StoreSizes = append(h.StoreSizes, *entry.StoreSize)
	default:
		return errors.New("no entry, expected network_fault, tracer_fault, node_fault, trace, listed, usage, switch, hop, flow_counts, notice, incident_reading, unjudged, store_size or end")
	}
	return nil
}

// validateHop checks the indexes in hop.
func validateHop(hop *ledger.Hop) error {
	for index, event := range hop.Events {
		if int(event.DetailIndex) >= len(hop.Details) {
			return fmt.Errorf("events[%d] has detail_index %d, expected less than %d", index, event.DetailIndex, len(hop.Details))
		}
	}
	for index, epoch := range hop.Epochs {
		if epoch == nil {
			return fmt.Errorf("epochs[%d] is null, expected an object", index)
		}
		for sequence, record := range epoch.Records {
			if int(record.HandoverNumber) > len(epoch.Handovers) {
				return fmt.Errorf("epochs[%d].records[%d] has handover_number %d, expected at most %d",
					index, sequence, record.HandoverNumber, len(epoch.Handovers))
			}
		}
	}
	return nil
}
