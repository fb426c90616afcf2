package commitservice

import (
	"cmp"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// takeDirectory returns what the collector of c lacks of the directory, or nil. Only the writer calls it, without Service.mutex,
// because building a whole directory takes tens of milliseconds.
func (c *session) takeDirectory() *pb.AgentDirectory {
	request, source := c.directoryRequest.Load(), c.service.config.Store
	if request == nil {
		return nil
	}
	heldID := cmp.Or(c.sentDirectoryID, request.directoryID)
	if heldID == source.GetDirectoryID() {
		return nil
	}
	var directory *pb.AgentDirectory
	if request.acceptsPartial {
		directory = source.GetDirectoryChanges(heldID)
	}
	if directory == nil {
		directory = source.GetDirectory()
	}
	c.sentDirectoryID = directory.GetId()
	return directory
}

// directoryRequest is what a collector has said about its directory when it asked for assignments.
type directoryRequest struct {
	directoryID    uint64
	acceptsPartial bool
}
