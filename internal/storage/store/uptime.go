package store

import (
	"encoding/binary"
	"os"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/curiocloud/hoptrace/internal/storage/store/layout"
)

// getMonotonicClockID is equal for the processes that share CLOCK_MONOTONIC. It is empty if that is unknown.
var getMonotonicClockID = sync.OnceValue(func() string {
	bootID, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil {
		return ""
	}
	offsets, _ := os.ReadFile("/proc/self/timens_offsets") // It is absent if the kernel has no time namespaces.
	return strings.Join(strings.Fields(string(bootID)+string(offsets)), " ")
})

func readUptime() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &now) // Every kernel has this clock.
	return time.Duration(now.Nano())
}

// encodeUptime returns the current value for layout.RetentionUptimeKey.
func encodeUptime() string { return layout.EncodeUint64(uint64(readUptime())) + getMonotonicClockID() }

// measureTimeSinceUptime takes a result of encodeUptime. It returns 0 if that is from another machine or boot.
func measureTimeSinceUptime(encoded []byte) time.Duration {
	if len(encoded) <= 8 || string(encoded[8:]) != getMonotonicClockID() {
		return 0
	}
	return max(readUptime()-time.Duration(binary.BigEndian.Uint64(encoded)), 0)
}
