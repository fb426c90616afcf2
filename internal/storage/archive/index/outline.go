package index

import (
	"cmp"
	"fmt"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// The numbers of pb.Verdict.directions, and of the fields of a pb.DirectionResult that AddVerdict reads.
var (
	directionsNumber = (*pb.Verdict)(nil).ProtoReflect().Descriptor().Fields().ByName("directions").Number()
	outlineNumbers   = getFieldNumbers((*pb.DirectionResult)(nil), "cause", "loss_sites", "uncertainties")
)

func getFieldNumbers(message proto.Message, names ...protoreflect.Name) (numbers []protowire.Number) {
	for _, name := range names {
		numbers = append(numbers, message.ProtoReflect().Descriptor().Fields().ByName(name).Number())
	}
	return numbers
}

// DecodeOutline decodes the fields of a verdict that AddVerdict reads. The paths, which it skips, are most of a verdict.
func DecodeOutline(encoded []byte) (*pb.Verdict, error) {
	outline := make([]byte, 0, 256)
	err := visitFields(encoded, func(number protowire.Number, field []byte) error {
		_, _, tagBytes := protowire.ConsumeTag(field)
		direction, size := protowire.ConsumeBytes(field[tagBytes:])
		if number != directionsNumber || size < 0 {
			outline = append(outline, field...)
			return nil
		}
		kept := make([]byte, 0, 256)
		err := visitFields(direction, func(number protowire.Number, field []byte) error {
			if slices.Contains(outlineNumbers, number) {
				kept = append(kept, field...)
			}
			return nil
		})
		outline = protowire.AppendBytes(append(outline, field[:tagBytes]...), kept)
		return err
	})
	verdict := &pb.Verdict{}
	if err = cmp.Or(err, proto.Unmarshal(outline, verdict)); err != nil {
		return nil, fmt.Errorf("decode a stored Verdict: %w", err)
	}
	return verdict, nil
}

// visitFields passes each field of an encoded message, with its tag, to visit.
func visitFields(encoded []byte, visit func(number protowire.Number, field []byte) error) error {
	for len(encoded) > 0 {
		number, _, size := protowire.ConsumeField(encoded)
		if size < 0 {
			return protowire.ParseError(size)
		}
		if err := visit(number, encoded[:size]); err != nil {
			return err
		}
		encoded = encoded[size:]
	}
	return nil
}
