package commitservice

import (
	"cmp"
	"iter"
	"slices"
	"time"

	"github.com/curiocloud/hoptrace/internal/controller/ownership"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// maxDirectoryPartSize switches take about 40 KB. A collector leaves a controller from which no whole message arrives for 600 ms.
const maxDirectoryPartSize = 256

// directoryRequest is what a collector has said about its directory when it asked for assignments.
type directoryRequest struct {
	directoryID                  uint64
	acceptsPartial, acceptsParts bool
}

// sendDirectory sends what the collector of c lacks of the directory, and returns the rest for the next message, or nil. Only the
// writer calls it, without Service.mutex, because building a whole directory takes long.
func (c *session) sendDirectory(send func(*pb.ControllerMessage) error) (last *pb.AgentDirectory, err error) {
	request, source := c.directoryRequest.Load(), c.service.config.Store
	if request == nil {
		return nil, nil
	}
	heldID := cmp.Or(c.sentDirectoryID, request.directoryID)
	if heldID == source.GetDirectoryID() {
		return nil, nil
	}
	sendPart := func(part *pb.AgentDirectory) error {
		return send(&pb.ControllerMessage{SendTime: int64(c.service.now()), DirectoryPart: part})
	}
	var directory *pb.AgentDirectory
	if request.acceptsPartial {
		directory = source.GetDirectoryChanges(heldID)
	}
	if directory == nil {
		built := make(chan *pb.AgentDirectory, 1)
		c.goroutines.Go(func() { built <- source.GetDirectory() })
		for directory == nil && err == nil {
			select {
			case directory = <-built:
			case <-time.After(ownership.HeartbeatInterval):
				err = sendPart(&pb.AgentDirectory{})
			}
		}
	}
	if c.sentDirectoryID = directory.GetId(); err != nil || !request.acceptsParts || len(directory.GetAddresses())+len(directory.GetRemovedSwitchIds()) <= maxDirectoryPartSize {
		return directory, err
	}
	for part := range splitDirectory(directory) {
		if err := sendPart(part); err != nil {
			return nil, err
		}
	}
	return &pb.AgentDirectory{Id: directory.GetId(), IsPartial: directory.GetIsPartial()}, nil
}

// splitDirectory returns the entries of directory in parts of at most maxDirectoryPartSize switches.
func splitDirectory(directory *pb.AgentDirectory) iter.Seq[*pb.AgentDirectory] {
	newPart := func() *pb.AgentDirectory {
		return &pb.AgentDirectory{Addresses: map[string]string{}, Zones: map[string]string{}, FailoverGroups: map[string]string{}}
	}
	return func(yield func(*pb.AgentDirectory) bool) {
		for removedIDs := range slices.Chunk(directory.GetRemovedSwitchIds(), maxDirectoryPartSize) {
			if !yield(&pb.AgentDirectory{RemovedSwitchIds: removedIDs}) {
				return
			}
		}
		part := newPart()
		for switchID, address := range directory.GetAddresses() {
			if len(part.Addresses) == maxDirectoryPartSize {
				if !yield(part) {
					return
				}
				part = newPart()
			}
			part.Addresses[switchID] = address
			if zone := directory.GetZones()[switchID]; zone != "" {
				part.Zones[switchID] = zone
			}
			if group := directory.GetFailoverGroups()[switchID]; group != "" {
				part.FailoverGroups[switchID] = group
			}
		}
		yield(part)
	}
}
