package simulation

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/curiocloud/hoptrace/internal/lab/faults"
	"github.com/curiocloud/hoptrace/internal/lab/history"
	"github.com/curiocloud/hoptrace/internal/lab/traffic"
	"github.com/curiocloud/hoptrace/internal/lab/vswitch"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const (
	maxScriptSize = 1 << 20
	// expectationSeparator precedes the expected verdicts.
	expectationSeparator = "----"
)

// Script is the text form of a Schedule, with the verdicts that it must give. docs/simulation.md has the syntax.
type Script struct {
	Comment  string
	Schedule *Schedule
	// Expected has lines of Outcome.DescribeVerdicts, each of which may leave out any word but the first.
	Expected []string
}

// The values of the keys that a line leaves out.
var (
	defaultSettings = Schedule{
		FormatVersion: FormatVersion, TransitBound: time.Second, LinkDelay: 200 * time.Microsecond, AgentDelay: 500 * time.Microsecond,
		StoreDelay: 2 * time.Millisecond, CollectorCount: 1,
	}
	defaultFlow         = Flow{ID: 1, Protocol: "tcp", Pattern: traffic.Steady}
	defaultStage        = Stage{Link: pb.Link_geneve}
	defaultTrace        = Trace{FlowID: 1, MarksPerSecond: 10, Window: 8 * time.Second, Deadline: time.Minute}
	defaultNetworkFault = history.NetworkFault{Fault: vswitch.Fault{Probability: 1}}
)

func listSettingsFields(s *Schedule) fieldList {
	return append(listFields(s, "format_version", "baseline"), listFields(&s.Baseline)...)
}

func listNetworkFaultFields(injected *history.NetworkFault) fieldList {
	return append(listFields(&injected.Fault, "start_after", "duration"), listFields(injected, "fault")...)
}

func listAllFields[Struct any](target *Struct) fieldList { return listFields(target) }

func writeLine[Struct any](text *strings.Builder, command string, value *Struct, defaults Struct, list func(*Struct) fieldList) {
	words := list(value).format(list(&defaults))
	// The kind of a fault and its switch lead, because a reader looks for them first.
	slices.SortStableFunc(words, func(left, right string) int { return cmp.Compare(rankWord(left), rankWord(right)) })
	fmt.Fprintln(text, strings.Join(append([]string{command}, words...), " "))
}

func rankWord(word string) int {
	key, _, _ := strings.Cut(word, "=")
	return -slices.Index([]string{"switch_id", "switches", "node", "kind"}, key)
}

// String returns the text that ReadScript parses.
func (s *Script) String() string {
	text, schedule := &strings.Builder{}, s.Schedule
	for line := range strings.Lines(s.Comment) {
		fmt.Fprintln(text, strings.TrimSpace("# "+line))
	}
	writeLine(text, "settings", schedule, defaultSettings, listSettingsFields)
	writeRoute := func(route []Stage) {
		for _, stage := range route {
			writeLine(text, "  stage", &stage, defaultStage, listAllFields)
		}
	}
	for _, f := range schedule.Flows {
		writeLine(text, "flow", &f, defaultFlow, listAllFields)
		for _, size := range f.Sizes {
			writeLine(text, "  size", &size, traffic.SizeRange{}, listAllFields)
		}
		if writeRoute(f.Route); f.Change != nil {
			writeLine(text, "reroute", f.Change, RouteChange{}, listAllFields)
			writeRoute(f.Change.Route)
		}
	}
	for _, trace := range schedule.Traces {
		writeLine(text, "trace", &trace, defaultTrace, listAllFields)
	}
	for _, fault := range schedule.NetworkFaults {
		writeLine(text, "network-fault", fault, defaultNetworkFault, listNetworkFaultFields)
	}
	for _, fault := range schedule.TracerFaults {
		writeLine(text, "tracer-fault", fault, faults.Fault{}, listAllFields)
	}
	for _, fault := range schedule.NodeFaults {
		writeLine(text, "node-fault", &fault, NodeFault{}, listAllFields)
	}
	if len(s.Expected) > 0 {
		fmt.Fprintln(text, strings.Join(append([]string{expectationSeparator}, s.Expected...), "\n"))
	}
	return text.String()
}

// ReadScript parses and validates a script, or the JSON form of a Schedule.
func ReadScript(reader io.Reader) (*Script, error) {
	content, err := io.ReadAll(io.LimitReader(transform.NewReader(reader, unicode.BOMOverride(unicode.UTF8.NewDecoder())), maxScriptSize+1))
	if err != nil {
		return nil, err
	}
	if len(content) > maxScriptSize {
		return nil, fmt.Errorf("the script is larger than %d bytes", maxScriptSize)
	}
	parse := parseScript
	if bytes.HasPrefix(bytes.TrimSpace(content), []byte("{")) {
		parse = parseJSON
	}
	script, err := parse(content)
	if err != nil {
		return nil, err
	}
	return script, script.Schedule.validate()
}

func parseJSON(content []byte) (*Script, error) {
	decoder, schedule := json.NewDecoder(bytes.NewReader(content)), &Schedule{}
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(schedule); err != nil {
		return nil, fmt.Errorf("parse schedule: %w", err)
	}
	return &Script{Schedule: schedule}, nil
}

func parseScript(content []byte) (*Script, error) {
	script, isExpectation := &Script{Schedule: new(defaultSettings)}, false
	for index, line := range strings.Split(string(content), "\n") {
		words := strings.Fields(line)
		switch {
		case len(words) == 0:
		case strings.HasPrefix(words[0], "#"):
			script.Comment += strings.TrimSpace(strings.TrimSpace(line)[1:]) + "\n"
		case words[0] == expectationSeparator:
			isExpectation = true
		case isExpectation:
			script.Expected = append(script.Expected, strings.Join(words, " "))
		default:
			fields, err := script.Schedule.addElement(words[0])
			if err == nil {
				err = fields.parse(words[1:])
			}
			if err != nil {
				return nil, fmt.Errorf("line %d: %s: %w", index+1, words[0], err)
			}
		}
	}
	return script, nil
}

// appendElement appends element to list, and returns its address there.
func appendElement[Element any](list *[]Element, element Element) *Element {
	*list = append(*list, element)
	return &(*list)[len(*list)-1]
}

// addElement adds to s what a line with command describes, and returns its fields.
func (s *Schedule) addElement(command string) (fieldList, error) {
	switch command {
	case "settings":
		return listSettingsFields(s), nil
	case "flow":
		return listFields(appendElement(&s.Flows, defaultFlow)), nil
	case "size", "stage", "reroute":
		if len(s.Flows) == 0 {
			return nil, errors.New("no flow precedes it")
		}
		return s.Flows[len(s.Flows)-1].addElement(command), nil
	case "trace":
		return listFields(appendElement(&s.Traces, defaultTrace)), nil
	case "network-fault":
		return listNetworkFaultFields(*appendElement(&s.NetworkFaults, new(defaultNetworkFault))), nil
	case "tracer-fault":
		return listFields(*appendElement(&s.TracerFaults, &faults.Fault{})), nil
	case "node-fault":
		return listFields(appendElement(&s.NodeFaults, NodeFault{})), nil
	}
	return nil, errors.New("unknown command, expected settings, flow, size, stage, reroute, trace, network-fault, tracer-fault or node-fault")
}

func (f *Flow) addElement(command string) fieldList {
	switch {
	case command == "size":
		return listFields(appendElement(&f.Sizes, traffic.SizeRange{}))
	case command == "reroute":
		f.Change = cmp.Or(f.Change, &RouteChange{})
		return listFields(f.Change)
	case f.Change != nil:
		return listFields(appendElement(&f.Change.Route, defaultStage))
	}
	return listFields(appendElement(&f.Route, defaultStage))
}

// Run simulates the schedule of s, and adds a failure for each expected verdict that it does not give.
func (s *Script) Run() Outcome {
	outcome := Run(s.Schedule)
	actualLines := outcome.DescribeVerdicts()
	for _, expected := range s.Expected {
		if !slices.ContainsFunc(actualLines, func(actual string) bool {
			return !slices.ContainsFunc(strings.Fields(expected), func(word string) bool { return !slices.Contains(strings.Fields(actual), word) })
		}) {
			outcome.Failures = append(outcome.Failures, Failure{Kind: "unexpected_verdict", Cause: fmt.Sprintf("verdicts are %q, expected %q", actualLines, expected)})
		}
	}
	return outcome
}

// DescribeVerdicts returns a line for each trace: its name, its outcome, its reason and that of its replies, and each site.
func (o *Outcome) DescribeVerdicts() []string {
	if o.History == nil {
		return nil
	}
	var lines []string
	for _, trace := range o.History.Traces {
		decided := trace.Final.GetVerdict()
		words := []string{trace.Name, fmt.Sprint("outcome=", decided.GetOutcome())}
		if decided.GetOutcome() == pb.Outcome_inconclusive {
			words = append(words, fmt.Sprint("reason=", decided.GetReason()))
		}
		for _, direction := range decided.GetDirections() {
			if cause := direction.GetCause(); direction.GetDirection() == pb.Direction_reply && cause != nil {
				words = append(words, fmt.Sprint("reply_reason=", cause.GetReason()))
			}
			for _, site := range direction.GetLossSites() {
				location := site.GetSwitchId()
				if site.GetKind() == pb.SiteKind_before_hop {
					location = site.GetPreviousSwitchId() + ">" + location
				}
				words = append(words, fmt.Sprintf("%s_site=%s", direction.GetDirection(), location))
			}
		}
		lines = append(lines, strings.Join(slices.Compact(words), " "))
	}
	return lines
}
