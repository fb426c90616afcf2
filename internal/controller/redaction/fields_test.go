package redaction

import (
	"maps"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func TestEveryFieldThatCanHoldTextHasAClass(t *testing.T) {
	unusedClasses, isVisited := maps.Clone(fieldClasses), map[protoreflect.FullName]bool{}
	var visit func(protoreflect.MessageDescriptor)
	visit = func(message protoreflect.MessageDescriptor) {
		if message == nil || isVisited[message.FullName()] {
			return
		}
		isVisited[message.FullName()] = true
		for index := range message.Fields().Len() {
			field := message.Fields().Get(index)
			if getFieldClass(field) == unclassifiedField || field.IsMap() {
				t.Errorf("%s is hidden from every caller who is limited to tenants, expected a class in fieldClasses, and no map", field.FullName())
			}
			delete(unusedClasses, field.FullName())
			visit(field.Message())
		}
	}
	for _, root := range []proto.Message{&pb.Trace{}, &pb.Progress{}, &pb.DropHistory{}} {
		visit(root.ProtoReflect().Descriptor())
	}
	for name := range unusedClasses {
		t.Errorf("%s has a class, but no reply has such a field", name)
	}
}

func TestUnknownFieldsAndForeignPortsAreHidden(t *testing.T) {
	node := &pb.PathNode{SwitchId: "host-1", EntryPort: "own/eth0", Exits: []*pb.PathExit{{Port: "other/eth0"}, {Port: "own/eth0"}}}
	node.ProtoReflect().SetUnknown(protowire.AppendString(protowire.AppendTag(nil, 9999, protowire.BytesType), "other/eth0"))
	isOwn := func(name string) bool { return name == "own/eth0" }
	expected := &pb.PathNode{SwitchId: "host-1", EntryPort: "own/eth0", Exits: []*pb.PathExit{{Port: Placeholder}, {Port: "own/eth0"}}}
	if hasChanged := hideUnprovenFields(node.ProtoReflect(), isOwn); !hasChanged || !proto.Equal(node, expected) {
		t.Errorf("node = %v and hasChanged = %t, expected %v and true", node, hasChanged, expected)
	}
	unclassified := &pb.NIC{Vm: "other"}
	if hideUnprovenFields(unclassified.ProtoReflect(), isOwn); unclassified.GetVm() != "" {
		t.Errorf("vm = %q, expected a field without a class to be hidden", unclassified.GetVm())
	}
}
