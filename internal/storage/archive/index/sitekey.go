package index

import (
	"time"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// ListSiteKeys returns the Incident.key of each loss site of verdict, in order.
func ListSiteKeys(verdict *pb.Verdict) (keys []string) {
	for _, direction := range verdict.GetDirections() {
		for _, site := range direction.GetLossSites() {
			keys = append(keys, FormatIncidentKey(newSiteShare(site).GetKey()))
		}
	}
	return keys
}

// HasIncident reports whether the incident with key counts verdict.
func HasIncident(verdict *pb.Verdict, key uint64) bool {
	summary := &Summary{}
	AddVerdict(summary, time.Time{}, verdict)
	return findShare(summary, key) != nil
}
