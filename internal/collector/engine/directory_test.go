package engine

import (
	"slices"
	"strconv"
	"sync"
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

func TestTracersListFailoverGroupsInParallel(t *testing.T) {
	const groupCount = 10_000
	directory, e := &pb.AgentDirectory{Id: 1, FailoverGroups: map[string]string{}}, &Engine{}
	for index := range 2 * groupCount {
		directory.FailoverGroups[strconv.Itoa(index)] = "group-" + strconv.Itoa(index%groupCount)
	}
	e.updateDirectory(directory)
	var tracers sync.WaitGroup
	for range 8 {
		tracers.Go(func() {
			if memberIDs := e.listFailoverGroup("1"); !slices.Equal(memberIDs, []string{"1", "10001"}) {
				t.Errorf("memberIDs = %v, expected 1 and 10001", memberIDs)
			}
		})
	}
	tracers.Wait()
}
