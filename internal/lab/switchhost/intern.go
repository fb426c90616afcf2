package switchhost

import (
	"cmp"

	"github.com/curiocloud/hoptrace/internal/lab/vswitch"
)

// internID returns the one copy of a switch's ID, or id if there is no such switch. A packet's peers are hashed and
// compared about ten times at each hop. A shared copy stays in the cache, and equals itself without being read.
func (f *fleet) internID(id string) string {
	return cmp.Or(f.peers[f.addresses[id].resolveTunnel(tunnelLinks[0])], id)
}

// internPeers applies internID to the routes and translations of tables.
func (f *fleet) internPeers(tables *vswitch.Tables) {
	for index := range tables.Routes {
		route := &tables.Routes[index]
		route.Match.PreviousHop = f.internID(route.Match.PreviousHop)
		for index := range route.NextHops {
			route.NextHops[index].Peer = f.internID(route.NextHops[index].Peer)
		}
	}
	for index := range tables.Translations {
		match := &tables.Translations[index].Match
		match.PreviousHop = f.internID(match.PreviousHop)
	}
}
