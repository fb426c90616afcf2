package index

import (
	"cmp"
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/curiocloud/hoptrace/internal/util/protofield"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// The numbers of pb.Verdict.directions, and of the fields of a pb.DirectionResult that AddVerdict reads.
var (
	directionsNumber = protofield.GetNumbers((*pb.Verdict)(nil), "directions")[0]
	outlineNumbers   = protofield.GetNumbers((*pb.DirectionResult)(nil), "cause", "loss_sites", "uncertainties", "interruptions")
)

// DecodeOutline decodes the fields of a verdict that AddVerdict reads. The paths, which it skips, are most of a verdict.
func DecodeOutline(encoded []byte) (*pb.Verdict, error) {
	outline := make([]byte, 0, 256)
	err := protofield.Visit(encoded, func(number protowire.Number, field, direction []byte) error {
		if number != directionsNumber || direction == nil {
			outline = append(outline, field...)
			return nil
		}
		kept, err := protofield.AppendSelected(make([]byte, 0, 256), direction, outlineNumbers)
		outline = protowire.AppendBytes(protowire.AppendTag(outline, number, protowire.BytesType), kept)
		return err
	})
	verdict := &pb.Verdict{}
	if err = cmp.Or(err, proto.Unmarshal(outline, verdict)); err != nil {
		return nil, fmt.Errorf("decode a stored Verdict: %w", err)
	}
	return verdict, nil
}
