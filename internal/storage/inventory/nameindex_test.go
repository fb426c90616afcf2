package inventory

import (
	"fmt"
	"strings"
	"testing"
)

func TestHashCollisionIsNoDuplicateNIC(t *testing.T) {
	const nameCount = 5000 // Their records fill two chunks.
	checker := NewChecker("line")
	computeHash := checker.nicNames.computeHash
	checker.nicNames.computeHash = func(name string) uint32 { return computeHash(name) | 0x00ffffff }
	formatName := func(position int) string { return fmt.Sprint(strings.Repeat("x", 500), position) }
	for position := range nameCount {
		if err := checker.defineNIC(formatName(position), position); err != nil {
			t.Fatalf("NIC %d: %v, expected no duplicate", position, err)
		}
	}
	for position := range nameCount {
		if err, expected := checker.defineNIC(formatName(position), nameCount), fmt.Sprint("already defined in line ", position); fmt.Sprint(err) != expected {
			t.Fatalf("error = %v, expected %q", err, expected)
		}
	}
}
