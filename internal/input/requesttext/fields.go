package requesttext

import (
	"strings"

	"google.golang.org/protobuf/types/known/durationpb"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// FormSection is a group of inputs in the web page's form.
type FormSection string

// The sections, from the top of the form. The flow has an input of its own.
const (
	SectionSubject FormSection = "subject"
	SectionFilter  FormSection = "filter"
	SectionMode    FormSection = "mode"
	SectionLimits  FormSection = "limits"
)

// Field is one field of a request: a column of a batch file, and optionally a flag and an input of the form.
type Field struct {
	// Name is that of the column and of the input.
	Name string
	// GetTarget returns a pointer to the value in a request: a *string, *bool, *uint32, *float64, *pb.Directions or **durationpb.Duration.
	// It is nil for a part of the flow or of the filter, which are parsed together.
	GetTarget func(*pb.TraceRequest) any
	// FlagUsage is empty unless trace, rerun and batch all have the flag.
	FlagUsage string
	// Section is empty if the form has no input for the field.
	Section            FormSection
	Label, Placeholder string
	// example completes the error for a malformed duration.
	example string
	// isFlowPart is set for the five fields that can replace the field flow.
	isFlowPart bool
	// mayBeInteger is set if a field without a GetTarget may have an integer.
	mayBeInteger bool
}

// Fields lists every field. A new one needs only a row here.
var Fields = []Field{
	{Name: "vm", GetTarget: func(r *pb.TraceRequest) any { return &r.Vm }, Section: SectionSubject, Label: "VM", Placeholder: "optional"},
	{Name: "nic", GetTarget: func(r *pb.TraceRequest) any { return &r.Nic }, Section: SectionSubject, Label: "NIC", Placeholder: "optional"},
	{Name: "flow"},
	{Name: "protocol", isFlowPart: true, mayBeInteger: true},
	{Name: "source_address", isFlowPart: true},
	{Name: "source_port", isFlowPart: true, mayBeInteger: true},
	{Name: "destination_address", isFlowPart: true},
	{Name: "destination_port", isFlowPart: true, mayBeInteger: true},
	{
		Name: "tenant", GetTarget: func(r *pb.TraceRequest) any { return &r.Tenant },
		FlagUsage: "the tenant in whose networks a private address is looked up, without a VM",
		Section:   SectionSubject, Label: "Tenant", Placeholder: "optional",
	},
	{
		Name: "network", GetTarget: func(r *pb.TraceRequest) any { return &r.Network },
		FlagUsage: "the network in which a private address is looked up, without a VM",
		Section:   SectionSubject, Label: "Network", Placeholder: "optional",
	},
	{
		Name:      "tcp_flags",
		FlagUsage: "only packets with these `flags` set or, after -, clear: syn,-ack; any removes the condition",
		Section:   SectionFilter, Label: "TCP flags", Placeholder: "such as syn,-ack",
	},
	{
		Name: "packet_size", mayBeInteger: true,
		FlagUsage: "only IP packets of this `size` in bytes: 1500, 100-200 or 1400-; any removes the condition",
		Section:   SectionFilter, Label: "Packet size", Placeholder: "such as 1400-1500",
	},
	{
		Name: "wait_for_loss", GetTarget: func(r *pb.TraceRequest) any { return &r.WaitForLoss },
		FlagUsage: "watch the flow's counters for the window (default 10m), and spend most of the cap when loss begins",
		Section:   SectionMode, Label: "Wait for loss: watch the flow's counters for the window, 10 minutes by default, and spend the cap when loss begins",
	},
	{
		Name: "direction", GetTarget: func(r *pb.TraceRequest) any { return &r.Directions },
		FlagUsage: "whether replies are traced too (default both; forward with --probe)",
		Section:   SectionLimits, Label: "Direction",
	},
	{
		Name: "probe", GetTarget: func(r *pb.TraceRequest) any { return &r.Probe },
		FlagUsage: "trace synthetic packets, for a flow that is idle (not from a Linux or Open vSwitch host)",
		Section:   SectionMode,
		Label:     "Send probes: synthetic packets for an idle flow, which never reach a guest or leave the cloud. Linux and Open vSwitch hosts cannot send them",
	},
	{
		Name: "packet_cap", GetTarget: func(r *pb.TraceRequest) any { return &r.PacketCap },
		FlagUsage: "most packets to mark, in both directions together (default: the controller's)",
		Section:   SectionLimits, Label: "Packet cap", Placeholder: "default",
	},
	{
		Name: "rate", GetTarget: func(r *pb.TraceRequest) any { return &r.MarksPerSecond },
		FlagUsage: "most marks per second (default: the controller's, or the cap spread over --window)",
		Section:   SectionLimits, Label: "Marks per second", Placeholder: "default",
	},
	{
		Name: "window", GetTarget: func(r *pb.TraceRequest) any { return &r.Window }, example: "30s",
		FlagUsage: "how long packets are marked (default: the controller's)",
		Section:   SectionLimits, Label: "Window", Placeholder: "such as 60s",
	},
	{
		Name: "deadline", GetTarget: func(r *pb.TraceRequest) any { return &r.Deadline }, example: "5m",
		FlagUsage: "time after which the verdict is given, proven or not; up to 5s later if its collector fails (default: the controller's)",
		Section:   SectionLimits, Label: "Deadline", Placeholder: "such as 5m",
	},
	{
		Name: "note", GetTarget: func(r *pb.TraceRequest) any { return &r.Note },
		FlagUsage: "free text stored with the trace, such as a ticket number",
		Section:   SectionSubject, Label: "Note", Placeholder: "ticket number",
	},
}

// FieldNames has the Name of each of Fields.
var FieldNames = ListFieldNames(func(Field) bool { return true })

// ListFieldNames returns the names of the fields that isSelected accepts.
func ListFieldNames(isSelected func(Field) bool) (names []string) {
	for _, field := range Fields {
		if isSelected(field) {
			names = append(names, field.Name)
		}
	}
	return names
}

// Kind is the type of a field's value.
type Kind string

// The kinds.
const (
	KindText      Kind = "text"
	KindBoolean   Kind = "boolean"
	KindCount     Kind = "count"
	KindNumber    Kind = "number"
	KindDirection Kind = "direction"
	KindDuration  Kind = "duration"
)

// GetKind returns KindText for a field without a GetTarget.
func (f Field) GetKind() Kind {
	switch f.findTarget(&pb.TraceRequest{}).(type) {
	case *bool:
		return KindBoolean
	case *uint32:
		return KindCount
	case *float64:
		return KindNumber
	case *pb.Directions:
		return KindDirection
	case **durationpb.Duration:
		return KindDuration
	}
	return KindText
}

// GetFlagName returns the name of the field's flag, without the leading dashes.
func (f Field) GetFlagName() string { return strings.ReplaceAll(f.Name, "_", "-") }

// findTarget returns nil for a field without a GetTarget.
func (f Field) findTarget(request *pb.TraceRequest) any {
	if f.GetTarget == nil {
		return nil
	}
	return f.GetTarget(request)
}
