package architecture_test

import (
	"io/fs"
	"maps"
	"slices"
	"testing"

	"github.com/goccy/go-yaml"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"github.com/curiocloud/hoptrace/internal/testutil/testrequire"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func TestOpenAPIFileHasEveryMethodAndField(t *testing.T) {
	content, err := fs.ReadFile(repository, "docs/openapi.yaml")
	testrequire.NoError(t, err)
	var document struct {
		Paths      map[string]any
		Components struct {
			Schemas map[string]struct {
				Properties map[string]any
				Enum       []any
			}
		}
	}
	testrequire.NoError(t, yaml.Unmarshal(content, &document))
	for _, service := range []protoreflect.ServiceDescriptor{
		pb.File_hoptrace_v1_api_proto.Services().ByName("TraceService"), pb.File_hoptrace_v1_inventory_proto.Services().ByName("InventoryService"),
	} {
		for index := range service.Methods().Len() {
			method := service.Methods().Get(index)
			_, hasPath := document.Paths["/"+string(service.FullName())+"/"+string(method.Name())]
			if _, hasSchema := document.Components.Schemas[string(method.Output().FullName())]; !hasPath || !hasSchema {
				t.Errorf("the file lacks the method %s; run buf generate", method.FullName())
			}
		}
	}
	for name, schema := range document.Components.Schemas {
		found, _ := protoregistry.GlobalFiles.FindDescriptorByName(protoreflect.FullName(name)) // The schemas of Connect have none.
		switch descriptor := found.(type) {
		case protoreflect.EnumDescriptor:
			if len(schema.Enum) != descriptor.Values().Len() {
				t.Errorf("%s has the values %v, expected %d; run buf generate", name, schema.Enum, descriptor.Values().Len())
			}
		case protoreflect.MessageDescriptor:
			if descriptor.ParentFile().Package() != "hoptrace.v1" {
				continue
			}
			for index := range descriptor.Fields().Len() {
				field := descriptor.Fields().Get(index)
				isInOneof := field.ContainingOneof() != nil && !field.HasOptionalKeyword()
				if schema.Properties[string(field.Name())] == nil && !isInOneof {
					t.Errorf("%s has the fields %s, expected %s too; run buf generate", name, slices.Sorted(maps.Keys(schema.Properties)), field.Name())
				}
			}
		}
	}
}
