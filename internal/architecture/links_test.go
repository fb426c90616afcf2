package architecture_test

import (
	"io/fs"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/curiocloud/hoptrace/internal/testutil/testrequire"
)

var (
	codePattern    = regexp.MustCompile("(?ms)^ *```.*?^ *```")
	linkPattern    = regexp.MustCompile(`\]\(([^):\s]+)\)`)
	headingPattern = regexp.MustCompile(`(?m)^#+ (.*)`)
	// An anchor is its heading in lower case, with hyphens for spaces and without punctuation.
	punctuationPattern = regexp.MustCompile(`[^\w -]`)
	// installedPattern matches the entries of the Debian package that keep their paths from the repository.
	installedPattern = regexp.MustCompile(`dst: /usr/share/doc/hoptrace/([\w.]+)`)
	// unlinkedPattern matches the directories whose links packaging/build.sh turns into text.
	unlinkedPattern = regexp.MustCompile(`\?\(\(([a-z|]+)\)/`)
)

func readProse(t *testing.T, filePath string) string {
	content, err := fs.ReadFile(repository, filePath)
	testrequire.NoError(t, err)
	return codePattern.ReplaceAllString(string(content), "")
}

func listAnchors(t *testing.T, filePath string) (anchors []string) {
	for _, heading := range headingPattern.FindAllStringSubmatch(readProse(t, filePath), -1) {
		anchors = append(anchors, strings.ReplaceAll(punctuationPattern.ReplaceAllString(strings.ToLower(heading[1]), ""), " ", "-"))
	}
	return anchors
}

func TestLinksOfTheManualWorkInThePackage(t *testing.T) {
	var pages []string
	for _, pattern := range []string{"*.md", "docs/*.md", "journal/*.md", "journal/bugs/README.md", "scenarios/README.md", "internal/lab/checker/README.md", "internal/verdict/README.md"} {
		matches, err := fs.Glob(repository, pattern)
		testrequire.NoError(t, err)
		pages = append(pages, matches...)
	}
	unlinkedMatch := unlinkedPattern.FindStringSubmatch(readProse(t, "packaging/build.sh"))
	if unlinkedMatch == nil {
		t.Fatalf("packaging/build.sh has no match of %s", unlinkedPattern)
	}
	allowedNames := strings.Split(unlinkedMatch[1], "|")
	for _, match := range installedPattern.FindAllStringSubmatch(readProse(t, "packaging/debian/nfpm.yaml"), -1) {
		allowedNames = append(allowedNames, match[1])
	}
	for _, page := range pages {
		for _, link := range linkPattern.FindAllStringSubmatch(readProse(t, page), -1) {
			relativePath, anchor, _ := strings.Cut(link[1], "#")
			target := page
			if relativePath != "" {
				target = path.Join(path.Dir(page), relativePath)
			}
			firstName, _, _ := strings.Cut(target, "/")
			if _, err := fs.Stat(repository, target); err != nil || !slices.Contains(allowedNames, firstName) {
				t.Errorf("%s links to %s, which the package does not have", page, link[1])
			} else if anchor != "" && !slices.Contains(listAnchors(t, target), anchor) {
				t.Errorf("%s links to %s, expected one of the anchors %q", page, link[1], listAnchors(t, target))
			}
		}
	}
}
