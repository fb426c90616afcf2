package prefetch

import (
	"os"
	"runtime/debug"
	"testing"

	"golang.org/x/sys/unix"
)

func TestRequestsDoNotFault(t *testing.T) {
	unreadable, err := unix.Mmap(-1, 0, os.Getpagesize(), unix.PROT_NONE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err != nil {
		t.Fatal(err)
	}
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if fault := recover(); fault != nil {
			t.Errorf("a request panicked with %v, expected no effect", fault)
		}
		if err := unix.Munmap(unreadable); err != nil {
			t.Error(err)
		}
	}()
	Value[[100]byte](nil)
	Value(&struct{}{})
	Tail[int](nil, 1)
	for _, count := range []int{-1, 0, 1, len(unreadable), len(unreadable) + 1} {
		Tail(unreadable, count)
	}
}
