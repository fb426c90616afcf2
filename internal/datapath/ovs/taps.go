package ovs

import (
	"errors"

	"golang.org/x/sys/unix"

	"github.com/curiocloud/hoptrace/internal/datapath/ovs/wiretap"
)

// underlaySet has the index of each interface on which Geneve packets can arrive, and whether --underlay-interface lists it.
// The user-space datapath decapsulates only packets that a port of one of its bridges has received.
type underlaySet map[int]bool

type tapHandler func(packet *wiretap.Packet, isListed bool)

// tapSet has a packet socket on each of underlays while it has a filter.
type tapSet struct {
	filter    wiretap.Filter
	underlays underlaySet
	taps      map[int]*wiretap.Tap
}

func (s *tapSet) setFilter(filter wiretap.Filter) (err error) {
	s.filter = filter
	for _, tap := range s.taps {
		err = errors.Join(err, tap.SetFilter(filter))
	}
	return errors.Join(err, s.setInterfaces(s.underlays))
}

// setInterfaces opens the missing sockets. read closes those of removed interfaces, once it has emptied them.
func (s *tapSet) setInterfaces(underlays underlaySet) error {
	if s.underlays = underlays; s.taps == nil {
		s.taps = map[int]*wiretap.Tap{}
	}
	for index, isListed := range underlays {
		if s.filter == nil || s.taps[index] != nil {
			continue
		}
		// The database may still have an interface that was deleted.
		if tap, err := wiretap.Open(index, s.filter); err == nil {
			s.taps[index] = tap
		} else if isListed || !errors.Is(err, unix.ENODEV) {
			return err
		}
	}
	return nil
}

// read is wiretap.Tap.Read for all sockets.
func (s *tapSet) read(handle tapHandler) (totalDropCount uint32, err error) {
	for index, tap := range s.taps {
		isListed, found := s.underlays[index]
		dropCount, err := tap.Read(func(packet *wiretap.Packet) { handle(packet, isListed) })
		if err != nil {
			return 0, err
		}
		if totalDropCount += dropCount; !found {
			tap.Close()
			delete(s.taps, index)
		}
	}
	return totalDropCount, nil
}

// close closes the sockets, until the next setFilter.
func (s *tapSet) close() {
	for _, tap := range s.taps {
		tap.Close()
	}
	s.filter, s.taps = nil, nil
}
