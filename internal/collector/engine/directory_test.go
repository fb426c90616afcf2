package engine

import (
	"testing"

	"google.golang.org/protobuf/proto"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func TestPartialDirectoryChangesOnlyItsSwitches(t *testing.T) {
	held := mergeDirectory(nil, &pb.AgentDirectory{
		Id: 1, IsPartial: true, Addresses: map[string]string{"kept": "a", "moved": "b", "removed": "c"}, Zones: map[string]string{"kept": "z", "moved": "z", "removed": "z"},
	})
	held = mergeDirectory(mergeDirectory(held, nil), &pb.AgentDirectory{
		Id: 3, IsPartial: true, Addresses: map[string]string{"moved": "d", "added": "e"}, Zones: map[string]string{"added": "y"}, RemovedSwitchIds: []string{"removed"},
	})
	expected := &pb.AgentDirectory{Id: 3, Addresses: map[string]string{"kept": "a", "moved": "d", "added": "e"}, Zones: map[string]string{"kept": "z", "added": "y"}}
	if !proto.Equal(held, expected) {
		t.Errorf("directory = %v, expected %v", held, expected)
	}
}
