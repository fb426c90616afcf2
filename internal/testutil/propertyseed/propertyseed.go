// Package propertyseed gives property tests the seed 1. A test imports it for that side effect.
// RAPID_SEED or -rapid.seed selects another seed, and 0 a random one.
package propertyseed

import (
	"flag"
	"os"

	_ "pgregory.net/rapid" // Defines the flag rapid.seed.
)

func init() {
	if _, isSet := os.LookupEnv("RAPID_SEED"); isSet {
		return
	}
	if err := flag.Set("rapid.seed", "1"); err != nil {
		panic(err)
	}
}
