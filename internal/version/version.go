// Package version reports the version of the running program.
package version

import (
	"runtime/debug"
	"sync"
)

// release is set by a release build, with -ldflags "-X".
var release string

// Get returns the release's version, or else the module version that the Go toolchain recorded.
func Get() string { return getOnce() }

var getOnce = sync.OnceValue(readVersion)

func readVersion() string {
	if info, found := debug.ReadBuildInfo(); found && release == "" && info.Main.Version != "" {
		return info.Main.Version
	}
	return release
}
