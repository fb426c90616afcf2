// Package slowtest keeps the tests that start processes, wait on real clocks or run long campaigns out of `go test -short`.
package slowtest

import (
	"flag"
	"fmt"
	"testing"
)

// RunPackage is m.Run for a package whose tests are all slow.
func RunPackage(m *testing.M) (exitCode int) {
	if flag.Parse(); testing.Short() {
		fmt.Println("the package is skipped with -short")
		return 0
	}
	return m.Run()
}

// Skip ends t with -short.
func Skip(t *testing.T) {
	t.Helper()
	if testing.Short() {
		t.Skip("the test is slow")
	}
}
