// Package protofield reads some top-level fields of an encoded message without decoding the others.
package protofield

import (
	"fmt"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// GetNumbers returns the numbers of the fields with names. message may be a nil pointer.
func GetNumbers(message proto.Message, names ...protoreflect.Name) (numbers []protowire.Number) {
	for _, name := range names {
		numbers = append(numbers, message.ProtoReflect().Descriptor().Fields().ByName(name).Number())
	}
	return numbers
}

// Visit passes each field of encoded, with its tag, to visit. content is nil unless the field is length-delimited.
func Visit(encoded []byte, visit func(number protowire.Number, field, content []byte) error) error {
	for len(encoded) > 0 {
		number, wireType, size := protowire.ConsumeField(encoded)
		if size < 0 {
			return fmt.Errorf("cannot parse a field: %w", protowire.ParseError(size))
		}
		var content []byte
		if wireType == protowire.BytesType {
			_, _, tagBytes := protowire.ConsumeTag(encoded)
			content, _ = protowire.ConsumeBytes(encoded[tagBytes:])
		}
		if err := visit(number, encoded[:size], slices.Clip(content)); err != nil {
			return err
		}
		encoded = encoded[size:]
	}
	return nil
}

// AppendSelected appends the fields of encoded that have numbers to output.
func AppendSelected(output, encoded []byte, numbers []protowire.Number) ([]byte, error) {
	err := Visit(encoded, func(number protowire.Number, field, _ []byte) error {
		if slices.Contains(numbers, number) {
			output = append(output, field...)
		}
		return nil
	})
	return output, err
}

// UnmarshalSelected is proto.Unmarshal of the fields with numbers. Of the others it checks only the framing.
func UnmarshalSelected(encoded []byte, message proto.Message, numbers []protowire.Number) error {
	selected, err := AppendSelected(nil, encoded, numbers)
	if err != nil {
		return err
	}
	return proto.Unmarshal(selected, message)
}
