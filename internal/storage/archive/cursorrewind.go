package archive

import (
	"context"
	"fmt"
)

// ReadHistoryID returns a text that changes whenever earlier cursors become foreign. It is empty until the manifest is loaded.
func (a *Archive) ReadHistoryID(ctx context.Context) (string, error) {
	current, _ := a.view.get()
	if current == nil || current.head == nil {
		return "", nil
	}
	vouchCount, err := a.store.ReadVouchCount(ctx)
	return fmt.Sprintf("%016x-%d", current.head.GetArchiveId(), vouchCount), err
}

// RewindCursor returns a valid cursor that repeats each verdict which the reader of foreign may lack. foreign must have been read
// from the store, so that a rollback has affected it like the verdicts, and is nil if it is damaged. followsGap is set if an unknown
// number of verdicts is skipped all the same.
func (a *Archive) RewindCursor(ctx context.Context, foreign *VerdictCursor) (rewound VerdictCursor, followsGap bool, err error) {
	current, err := a.readView(ctx)
	if err != nil {
		return rewound, false, err
	}
	vouchCount, err := a.store.ReadVouchCount(ctx)
	if err != nil {
		return rewound, false, err
	}
	// Revision 0 repeats all decided traces in etcd.
	rewound = VerdictCursor{ArchiveID: current.head.GetArchiveId(), VouchCount: vouchCount, Position: current.removedPosition}
	switch {
	case foreign == nil:
		return rewound, true, nil
	case foreign.ArchiveID != rewound.ArchiveID:
		rewound.Position = min(rewound.Position, current.head.GetRestoredEndPosition())
		return rewound, true, nil
	default:
		followsGap, rewound.Position = foreign.Position > rewound.Position, min(rewound.Position, foreign.Position)
		return rewound, followsGap, nil
	}
}
