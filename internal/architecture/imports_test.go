// Package architecture_test checks the imports of every package against the table in docs/architecture.md, and the links of the manual.
package architecture_test

import (
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path"
	"regexp"
	"strings"
	"testing"
)

const (
	modulePrefix = "github.com/curiocloud/hoptrace/"
	labPrefix    = "internal/lab/"
)

var repository = os.DirFS("../..")

// readRowIndexes returns the index of the row of each package pattern in the table.
func readRowIndexes(t *testing.T) map[string]int {
	manual, err := fs.ReadFile(repository, "docs/architecture.md")
	if err != nil {
		t.Fatal(err)
	}
	_, section, _ := strings.Cut(string(manual), "\n## Packages\n")
	section, _, _ = strings.Cut(section, "\n## ")
	rowIndexes := map[string]int{}
	for index, row := range regexp.MustCompile("(?m)^\\| `(.*?)` \\|").FindAllStringSubmatch(section, -1) {
		for pattern := range strings.SplitSeq(row[1], "`, `") {
			if _, err := fs.Stat(repository, strings.TrimSuffix(pattern, "/...")); err != nil {
				t.Errorf("the table lists %s: %v", pattern, err)
			}
			rowIndexes[pattern] = index
		}
	}
	return rowIndexes
}

// findPattern returns the pattern that matches directory, or the empty string.
func findPattern(rowIndexes map[string]int, directory string) string {
	if _, found := rowIndexes[directory]; found {
		return directory
	}
	for ; directory != "."; directory = path.Dir(directory) {
		if _, found := rowIndexes[directory+"/..."]; found {
			return directory + "/..."
		}
	}
	return ""
}

func TestImportsPointDownTheTable(t *testing.T) {
	rowIndexes := readRowIndexes(t)
	err := fs.WalkDir(repository, ".", func(filePath string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(filePath, ".go") || strings.HasSuffix(filePath, "_test.go") {
			return err
		}
		content, err := fs.ReadFile(repository, filePath)
		if err != nil {
			return err
		}
		file, err := parser.ParseFile(token.NewFileSet(), filePath, content, parser.ImportsOnly)
		if err != nil {
			return err
		}
		pattern := findPattern(rowIndexes, path.Dir(filePath))
		if pattern == "" {
			t.Errorf("the package of %s is not in the table", filePath)
		}
		mayImportLab := strings.HasPrefix(filePath, labPrefix) || strings.HasPrefix(filePath, "cmd/hoptrace-lab/")
		for _, declaration := range file.Imports {
			imported, isOwn := strings.CutPrefix(strings.Trim(declaration.Path.Value, `"`), modulePrefix)
			importedPattern := findPattern(rowIndexes, imported)
			switch {
			case !isOwn:
			case strings.HasPrefix(imported, labPrefix) && !mayImportLab:
				t.Errorf("%s imports %s, which is part of the lab", filePath, imported)
			case importedPattern != pattern && rowIndexes[importedPattern] <= rowIndexes[pattern]:
				t.Errorf("%s imports %s, which is not in a lower row of the table", filePath, imported)
			}
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
}
