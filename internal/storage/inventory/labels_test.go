package inventory

import (
	"bytes"
	"io"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/curiocloud/hoptrace/internal/testutil/testrequire"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func TestLabelsOfSwitchesSurviveAnExport(t *testing.T) {
	entries, err := NewReader(strings.NewReader("kind,id,agent_address,tenant,Zone,Rack\nswitch,s,h:1,,east 1,=r7\nnetwork,n,,acme,east 1,r7\n")).ReadBatch()
	testrequire.NoError(t, err)
	expected := &pb.InventoryEntries{
		Switches: []*pb.Switch{{Id: "s", AgentAddress: "h:1", Zone: "east 1", Rack: "=r7"}}, Networks: []*pb.Network{{Id: "n", Tenant: "acme"}},
	}
	for _, newWriter := range []func(io.Writer) *Writer{NewCSVWriter, NewJSONWriter} {
		var file bytes.Buffer
		writer := newWriter(&file)
		testrequire.NoError(t, writer.WriteEntries(entries))
		testrequire.NoError(t, writer.Flush())
		if actual, err := NewReader(&file).ReadBatch(); err != nil || !proto.Equal(actual, expected) {
			t.Errorf("entries = %v, %v, expected %v", actual, err, expected)
		}
	}
}

func TestColumnsThatResembleLabelsAreIgnored(t *testing.T) {
	entries, err := NewReader(strings.NewReader("id,agent_address,DNS zone,Rack unit\ns,h:1,example.com,12\n")).ReadBatch()
	if expected := (&pb.Switch{Id: "s", AgentAddress: "h:1"}); err != nil || !proto.Equal(entries.GetSwitches()[0], expected) {
		t.Errorf("entries = %v, %v, expected %v", entries, err, expected)
	}
}

func TestInvalidLabelIsRefused(t *testing.T) {
	if err := ValidateSwitch(&pb.Switch{Id: "s", AgentAddress: "h:1", Rack: "a\x1b"}); err == nil || !strings.HasPrefix(err.Error(), "rack is") {
		t.Errorf("error = %v, expected one that names rack", err)
	}
}
