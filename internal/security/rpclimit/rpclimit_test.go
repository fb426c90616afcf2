package rpclimit

import (
	"bytes"
	"compress/gzip"
	"io"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/curiocloud/hoptrace/internal/testutil/testrequire"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func TestCodecsRefuseManyElementsBeforeDecoding(t *testing.T) {
	const maxDecodedBytes = 64 << 10
	newRequest := func(nics ...*pb.NIC) *pb.UpdateInventoryRequest {
		return &pb.UpdateInventoryRequest{Put: &pb.InventoryEntries{Nics: nics}}
	}
	for name, test := range map[string]struct {
		request   *pb.UpdateInventoryRequest
		isRefused bool
	}{
		"100 empty NICs":        {newRequest(make([]*pb.NIC, 100)...), false},
		"brackets in a text":    {newRequest(&pb.NIC{Vm: strings.Repeat(`\"{[,`, 10000)}), false},
		"10000 empty NICs":      {newRequest(make([]*pb.NIC, 10000)...), true},
		"10000 empty addresses": {newRequest(&pb.NIC{Vm: `\`, Addresses: make([]string, 10000)}), true},
	} {
		for isJSON, marshal := range map[bool]func(proto.Message) ([]byte, error){false: proto.Marshal, true: protojson.Marshal} {
			encoded, err := marshal(test.request)
			testrequire.NoError(t, err)
			var decoded pb.UpdateInventoryRequest
			err = codec{isJSON: isJSON, maxDecodedBytes: maxDecodedBytes}.Unmarshal(encoded, &decoded)
			if (err != nil) != test.isRefused || (decoded.GetPut() == nil) != test.isRefused {
				t.Errorf("%s, isJSON %t: error is %v with %d NICs decoded, expected refusal = %t", name, isJSON, err, len(decoded.GetPut().GetNics()), test.isRefused)
			}
		}
	}
}

func TestDecompressionStopsAtTheLimit(t *testing.T) {
	const maxBytes = 64 << 10
	decompressor := &limitedDecompressor{maxBytes: maxBytes}
	for _, inputBytes := range []int{100 * maxBytes, maxBytes} {
		var compressed bytes.Buffer
		writer := gzip.NewWriter(&compressed)
		_, err := writer.Write(make([]byte, inputBytes))
		testrequire.NoError(t, err)
		testrequire.NoError(t, writer.Close())
		testrequire.NoError(t, decompressor.Reset(&compressed))
		if outputBytes, err := io.Copy(io.Discard, decompressor); (err != nil) != (inputBytes > maxBytes) || outputBytes < maxBytes || outputBytes > 2*maxBytes {
			t.Errorf("%d bytes were decompressed to %d with error %v, expected about %d", inputBytes, outputBytes, err, maxBytes)
		}
	}
}

func FuzzCountsCoverTheDecodedMessage(f *testing.F) {
	f.Add([]byte("\x0a\x06\x1a\x00\x1a\x02\x2a\x00"))
	f.Add([]byte(`{"put":{"nics":[{},{"vm":"\"","addresses":["",""]}]}}`))
	f.Fuzz(func(t *testing.T, data []byte) {
		var request pb.UpdateInventoryRequest
		var counts elementCounts
		if protojson.Unmarshal(data, &request) == nil {
			counts.addJSON(data)
		} else if counts.addWire(data, request.ProtoReflect().Descriptor(), 0); proto.Unmarshal(data, &request) != nil {
			return
		}
		addressCount := 0
		for _, nic := range request.GetPut().GetNics() {
			addressCount += len(nic.GetAddresses())
		}
		if nicCount := len(request.GetPut().GetNics()); counts.messageCount < nicCount || counts.valueCount < addressCount {
			t.Errorf("counts are %+v, expected at least %d messages and %d values", counts, nicCount, addressCount)
		}
	})
}
