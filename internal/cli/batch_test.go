package cli

import (
	"encoding/json"
	"strings"
	"testing"
	"unicode/utf16"

	"google.golang.org/protobuf/proto"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const batchFile = "vm,nic,flow,probe,note\n" +
	"denied,eth0," + exampleFlow + ",,ticket 1\n" +
	`no-loss,,"udp,nw_src=10.0.1.5,nw_dst=10.0.2.9,tp_dst=53",true,` + "\n"

func encodeUTF16(text string) string {
	var encoded []byte
	for _, unit := range utf16.Encode([]rune("\ufeff" + text)) {
		encoded = append(encoded, byte(unit), byte(unit>>8))
	}
	return string(encoded)
}

func TestBatchFilesAsPeopleSaveThem(t *testing.T) {
	expectedRows, _, err := readBatch(strings.NewReader(batchFile), &pb.TraceRequest{})
	if err != nil || len(expectedRows) != 2 || !expectedRows[1].request.GetProbe() || expectedRows[1].request.GetFlow().GetDestinationPort() != 53 {
		t.Fatalf("rows %v, error %v", expectedRows, err)
	}
	for name, text := range map[string]string{
		"BOM and CRLF": "\ufeff" + strings.ReplaceAll(batchFile, "\n", "\r\n"),
		"UTF-16":       encodeUTF16(batchFile),
		"semicolons": "sep=;\n\n VM ;Note;NIC;Flow;Probe;\n;;;;;\ndenied;ticket 1;eth0;\"tcp 10.0.1.5:51514\n-> 10.0.2.9:443\";FALSE;\n" +
			"no-loss;;;udp 10.0.1.5 -> 10.0.2.9:53;Yes;\n\n",
		"tuple columns": "vm\tnic\tProtocol\tSource address\tSource port\tdestination-address\tdestination_port\tprobe\tnote\n" +
			"denied\teth0\tTCP\t10.0.1.5\t51514\t10.0.2.9\t443\t\tticket 1\nno-loss\t\t17\t10.0.1.5\t*\t10.0.2.9\t53\t1",
		"integers with a fraction": "vm;nic;protocol;source_address;source_port;destination_address;destination_port;probe;note\n# a \"comment\n" +
			"denied;eth0;6.0;10.0.1.5;51514.0;10.0.2.9;443,00;0.0;ticket 1\n#vm-9;eth0\n#TODO! ask\nno-loss;;17.0;10.0.1.5;;10.0.2.9;53.00;1.0",
		"JSON Lines": `{"vm":"denied","nic":"eth0","flow":"` + exampleFlow + `","note":"ticket 1"}` + "\n\n" +
			`{"vm":"no-loss","protocol":"udp","source_address":"10.0.1.5","source_port":null,"destination_address":"10.0.2.9","destination_port":53,"probe":true}`,
	} {
		rows, _, err := readBatch(strings.NewReader(text), &pb.TraceRequest{})
		if err != nil || len(rows) != 2 || !proto.Equal(rows[0].request, expectedRows[0].request) || !proto.Equal(rows[1].request, expectedRows[1].request) {
			t.Errorf("%s: rows %v, error %v", name, rows, err)
		}
	}
}

func TestBatchPacketCapMayHaveAZeroFraction(t *testing.T) {
	rows, _, err := readBatch(strings.NewReader("vm,flow,packet_cap\n10.0,"+exampleFlow+",10.0"), &pb.TraceRequest{})
	if err != nil || rows[0].request.GetPacketCap() != 10 || rows[0].request.GetVm() != "10.0" {
		t.Errorf("rows %v, error %v, expected a cap of 10 and the VM 10.0", rows, err)
	}
}

func TestBatchWithMalformedRowsSubmitsNothing(t *testing.T) {
	service := useService(t)
	for text, expectedMessages := range map[string][]string{
		batchFile + "mtu,,10.0.1.5 -> db\n,eth0,":       {"line 4: the source or destination address is missing", "line 5: the flow is empty"},
		"vm;flow;rate\nmtu;" + exampleFlow + ";1,5":     {`line 2: rate is "1,5"`},
		"vm,flow,window\nmtu," + exampleFlow + ",30":    {`window is "30", expected a duration`},
		"vm,flow,protocol\nmtu," + exampleFlow + ",udp": {"both flow and protocol"},
		"vm,flw\nmtu," + exampleFlow:                    {`line 1: header: field "flw" is unknown`},
		"vm,flow,note\nmtu," + exampleFlow + ",caf\xe9": {"line 2: note is", "UTF-8"},
		"vm,flow\n": {"no rows"},
		"vm,flow,packet_cap\nmtu," + exampleFlow + ",1.000\nmtu," + exampleFlow + ",10.5": {`line 2: packet_cap is "1.000"`, `line 3: packet_cap is "10.5"`},
		batchFile + "#DIV/0!,," + exampleFlow:                                             {`line 4: vm is "#DIV/0!"`},
		"vm\tflow\n#N/A\t" + exampleFlow:                                                  {`line 2: vm is "#N/A"`},
		batchFile + "mtu,#REF!," + exampleFlow:                                            {`line 4: nic is "#REF!"`},
		"Ticket 4711\n" + batchFile:                                                       {"line 1: header", "start a line above the header with #"},
		"vm,protocol,source_address,destination_address,destination_port\n" +
			"mtu,udp,10.0.1.5,10.0.2.9,5\u00a0353\nmtu,tcp,10.0.1.5,10.0.2.9,\"80\n443\"\nmtu,tcp,10.0.1.5,10.0.2.9,80&443": {
			"line 2: destination_port is", "line 3: destination_port is", "line 5: destination_port is",
		},
		"vm,flow\n" + strings.Repeat("mtu,"+exampleFlow+"\n", 20_001): {"more than 20000 rows"},
	} {
		runWithInput(t.Context(), text, "batch", "-").assert(t, exitInvalidInput, expectedMessages...)
	}
	if requestCount := len(service.ListRequests()); requestCount != 0 {
		t.Errorf("request count = %d, expected 0", requestCount)
	}
}

func TestCorrectedBatchTracesNoRowTwice(t *testing.T) {
	service := useService(t)
	const repeatedRows = "mtu,," + exampleFlow + "\nmtu,," + exampleFlow + "\n"
	runWithInput(t.Context(), batchFile+"absent,,"+exampleFlow, "batch", "-", "--idempotency-key", "k", "--packet-cap", "20").
		assert(t, exitInvalidInput, "66/66 at host-2 (rule 120)", `1 of 3 rows failed, first line 4: vm is "absent"`, "--idempotency-key k")
	corrected := strings.Replace(batchFile, "note\n", "note\n"+repeatedRows, 1)
	output := runWithInput(t.Context(), corrected, "batch", "-", "--idempotency-key", "k", "--packet-cap", "20", "-o", "json").assert(t, exitDropped).output
	var parsed struct {
		Results []struct {
			Line  int
			Trace struct{ Verdict struct{ Outcome string } }
		}
	}
	if err := json.Unmarshal([]byte(output), &parsed); err != nil || len(parsed.Results) != 4 ||
		parsed.Results[2].Line != 4 || parsed.Results[2].Trace.Verdict.Outcome != "denied" {
		t.Errorf("error %v, results %+v", err, parsed.Results)
	}
	if requests := service.ListRequests(); len(requests) != 4 || requests[0].GetPacketCap() != 20 {
		t.Errorf("requests = %v, expected 4 with packet_cap 20", requests)
	}
}

func TestBatchIgnoresAnExtraColumnWithANotice(t *testing.T) {
	rows, notice, err := readBatch(strings.NewReader("Remarks,vm,flow\n#4711,vm-1,"+exampleFlow), &pb.TraceRequest{})
	if err != nil || len(rows) != 1 || notice != `Ignored the column "Remarks".` {
		t.Errorf("rows %v, notice %q, error %v, expected one row and a notice", rows, notice, err)
	}
}
