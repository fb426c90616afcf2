package main

import (
	"go/parser"
	"go/token"
	"testing"
)

// TestMutationsApply fails when a change to the product leaves a mutation behind.
func TestMutationsApply(t *testing.T) {
	mutations, err := listMutations("../../..")
	if err != nil {
		t.Fatal(err)
	}
	for _, m := range mutations {
		source, err := m.apply("../../..")
		if err == nil {
			_, err = parser.ParseFile(token.NewFileSet(), m.path, source, 0)
		}
		if err != nil {
			t.Errorf("%s: %v", m.description, err)
		}
	}
}
