package linux

import (
	"context"

	"github.com/curiocloud/hoptrace/internal/datapath/linux/nftrace"
)

// chooseCarrier returns the field by which nftables can select the marked packets, after checkMarkReaders.
func (d *datapath) chooseCarrier() nftrace.Carrier {
	switch {
	case !d.usesTCIndex.Load():
		return nftrace.SocketMark
	case d.markReaders.MayReadPriority():
		return nftrace.NoCarrier
	default:
		return nftrace.Priority
	}
}

func (d *datapath) useCarrier(carrier nftrace.Carrier) {
	d.hooks.UsePriority(carrier == nftrace.Priority)
	d.carrier.Store(uint32(carrier))
}

// getCarrier returns the carrier of a packet that arrives now.
func (d *datapath) getCarrier() nftrace.Carrier {
	carrier := nftrace.Carrier(d.carrier.Load())
	if isOutdated := (carrier == nftrace.SocketMark) == d.usesTCIndex.Load(); isOutdated {
		return nftrace.NoCarrier
	}
	return carrier
}

// refreshTracingTables installs the tables for the present carrier. No packet gets a priority while no table would clear it.
func (d *datapath) refreshTracingTables(ctx context.Context) error {
	carrier := d.chooseCarrier()
	if carrier != nftrace.Carrier(d.carrier.Load()) {
		d.useCarrier(nftrace.NoCarrier)
	}
	err := d.nftables.InstallTables(ctx, carrier)
	if err != nil {
		carrier = nftrace.NoCarrier
	}
	d.useCarrier(carrier)
	return err
}
