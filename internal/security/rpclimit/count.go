package rpclimit

import (
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// The memory of a decoded element without its text: a generated struct, and an element of a growing slice. An empty
// message takes 2 bytes on the wire, so the encoded size alone bounds nothing.
const (
	bytesPerMessage = 160
	bytesPerValue   = 32
)

// EstimateDecodedBytes returns about how much memory a message of descriptor takes beyond its encoding, data, when it is decoded.
func EstimateDecodedBytes(data []byte, descriptor protoreflect.MessageDescriptor) int {
	var counts elementCounts
	counts.addWire(data, descriptor, 0)
	return counts.estimateBytes()
}

// elementCounts counts the elements of an encoded message without allocating. Counting stops at malformed input,
// which the decoder then reports.
type elementCounts struct{ messageCount, valueCount int }

func (c *elementCounts) estimateBytes() int {
	return c.messageCount*bytesPerMessage + c.valueCount*bytesPerValue
}

func (c *elementCounts) addWire(data []byte, descriptor protoreflect.MessageDescriptor, depth int) {
	fields := descriptor.Fields()
	for len(data) > 0 && depth < protowire.DefaultRecursionLimit {
		number, wireType, fieldBytes := protowire.ConsumeField(data)
		if fieldBytes < 0 {
			return
		}
		encodedField := data[:fieldBytes]
		data = data[fieldBytes:]
		field := fields.ByNumber(number)
		if field == nil || wireType != protowire.BytesType || field.Kind() == protoreflect.StringKind || field.Kind() == protoreflect.BytesKind {
			c.valueCount++
			continue
		}
		_, _, tagBytes := protowire.ConsumeTag(encodedField)
		content, _ := protowire.ConsumeBytes(encodedField[tagBytes:])
		if field.Message() == nil {
			c.valueCount += len(content) // A packed list has at most one value in each byte.
			continue
		}
		c.messageCount++
		c.addWire(content, field.Message(), depth+1)
	}
}

func (c *elementCounts) addJSON(data []byte) {
	isInString := false
	for index := 0; index < len(data); index++ {
		switch character := data[index]; {
		case character == '"':
			isInString = !isInString
		case isInString && character == '\\':
			index++
		case isInString:
		case character == '{':
			c.messageCount++
		case character == ',' || character == '[':
			c.valueCount++
		}
	}
}
