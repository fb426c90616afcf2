//go:build amd64 || arm64

package prefetch

import "unsafe"

// requestLines prefetches each 64-byte line that holds one of the size bytes at address.
//
//go:noescape
func requestLines(address unsafe.Pointer, size uintptr)
