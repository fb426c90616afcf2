package web

import (
	"fmt"
	"maps"
	"net/url"
	"slices"
	"strings"

	"github.com/curiocloud/hoptrace/internal/verdict/explain"
)

// describeIgnoredParameters returns the notices, one or none, on the values of query that a page ignores if it reads the first of each of usedNames.
func describeIgnoredParameters(query url.Values, usedNames ...string) []string {
	var ignored []string
	for _, name := range slices.Sorted(maps.Keys(query)) {
		switch values := query[name]; {
		case strings.Join(values, "") == "":
		case !slices.Contains(usedNames, name):
			ignored = append(ignored, name)
		case len(values) > 1:
			ignored = append(ignored, "further values of "+name)
		}
	}
	if len(ignored) == 0 {
		return nil
	}
	return []string{explain.Sanitize(fmt.Sprintf("These query parameters were ignored: %.200s. Expected: %s.", strings.Join(ignored, ", "), strings.Join(usedNames, ", ")))}
}
