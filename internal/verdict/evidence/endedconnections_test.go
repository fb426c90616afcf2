package evidence

import (
	"slices"
	"testing"
)

func TestReusedPortIsNoLastingConnection(t *testing.T) {
	for name, test := range map[string]struct {
		// markTimes are those of the connection under test. Each of the 100 others has one mark, and lastingCount of them a second.
		markTimes    []int64
		lastingCount int
		isListed     bool
	}{
		"one mark":                              {markTimes: []int64{990}},
		"reused port":                           {markTimes: []int64{200, 900}},
		"reused port with two marks each":       {markTimes: []int64{200, 201, 900, 901}},
		"lasting among short connections":       {markTimes: []int64{200, 550, 900}, isListed: true},
		"two marks among lasting connections":   {markTimes: []int64{200, 900}, lastingCount: 30, isListed: true},
		"early marks among lasting connections": {markTimes: []int64{100, 200, 300}, lastingCount: 30},
	} {
		t.Run(name, func(t *testing.T) {
			flows := []markedFlow{{packetIDs: []int{0}, undeliveredCount: len(test.markTimes), isConnection: true, markTimes: test.markTimes}}
			for index := range 100 {
				other := markedFlow{undeliveredCount: 1, isConnection: true, markTimes: []int64{10 * int64(index)}}
				if index < test.lastingCount {
					other.markTimes = append(other.markTimes, 1000)
				}
				flows = append(flows, other)
			}
			isListed := slices.ContainsFunc(omitEndedConnections(flows), func(marked markedFlow) bool { return marked.packetIDs != nil })
			if isListed != test.isListed {
				t.Errorf("isListed is %t, expected %t", isListed, test.isListed)
			}
		})
	}
}
