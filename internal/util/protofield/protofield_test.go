package protofield_test

import (
	"testing"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/descriptorpb"

	"github.com/curiocloud/hoptrace/internal/util/protofield"
)

func TestUnmarshalSelectedKeepsOnlyTheNamedFields(t *testing.T) {
	expected := &descriptorpb.FileDescriptorProto{Name: new("a"), Dependency: []string{"b", "c"}, Edition: descriptorpb.Edition_EDITION_2023.Enum()}
	whole := proto.CloneOf(expected)
	whole.Package, whole.PublicDependency = new("d"), []int32{1}
	encoded, _ := proto.Marshal(whole)
	numbers, actual := protofield.GetNumbers(expected, "name", "dependency", "edition"), &descriptorpb.FileDescriptorProto{}
	if err := protofield.UnmarshalSelected(encoded, actual, numbers); err != nil || !proto.Equal(actual, expected) {
		t.Errorf("message = %v with error %v, expected %v", actual, err, expected)
	}
	if err := protofield.UnmarshalSelected(encoded[:2], actual, nil); err == nil {
		t.Error("a truncated field was accepted, expected an error")
	}
}

func TestVisitTellsEmptyContentFromNone(t *testing.T) {
	hasContent := map[protowire.Number]bool{}
	err := protofield.Visit([]byte{0x08, 0x00, 0x12, 0x00}, func(number protowire.Number, _, content []byte) error {
		hasContent[number] = content != nil
		return nil
	})
	if err != nil || len(hasContent) != 2 || hasContent[1] || !hasContent[2] {
		t.Errorf("fields with content = %v with error %v, expected only field 2 of two", hasContent, err)
	}
}
