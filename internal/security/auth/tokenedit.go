package auth

import (
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"strings"

	"github.com/curiocloud/hoptrace/internal/util/atomicfile"
)

// CreateToken is GrantToken for a token that does not expire.
func CreateToken(path string, identity Identity) (string, error) {
	return GrantToken(path, Grant{Identity: identity})
}

// GrantToken adds a token for grant to the file at path, which it creates if necessary, and
// returns the token. The file stores only its hash. A name may have several tokens, for rotation.
func GrantToken(path string, grant Grant) (string, error) {
	token := tokenPrefix + rand.Text()
	if err := grant.validate(); err != nil {
		return "", err
	}
	lock, err := atomicfile.Lock(path)
	if err != nil {
		return "", err
	}
	defer lock.Close()
	lines, err := readLines(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return "", err
	}
	if _, err := parseTokenLines(path, lines); err != nil {
		return "", err
	}
	return token, writeLines(path, append(lines, grant.formatLine(sha256.Sum256([]byte(token)))))
}

// RevokeTokens removes every token of name from the file at path.
func RevokeTokens(path, name string) error {
	lock, err := atomicfile.Lock(path)
	if err != nil {
		return err
	}
	defer lock.Close()
	lines, err := readLines(path)
	if err != nil {
		return err
	}
	keptLines := slices.DeleteFunc(slices.Clone(lines), func(line string) bool {
		fields := splitTokenLine(line)
		return len(fields) > 0 && fields[0] == name
	})
	if len(keptLines) == len(lines) {
		return fmt.Errorf("%s has no token with name %q", path, name)
	}
	return writeLines(path, keptLines)
}

// ListTokens returns the grant of every token in the file at path, sorted by name and expiry.
func ListTokens(path string) ([]Grant, error) {
	tokens, err := readTokenTable(path)
	return slices.SortedFunc(maps.Values(tokens), func(a, b Grant) int {
		return cmp.Or(strings.Compare(a.Name, b.Name), a.Expiry.Compare(b.Expiry))
	}), err
}

func writeLines(path string, lines []string) error {
	if !slices.Contains(lines, lineFeedNotice) {
		lines = slices.Insert(lines, 0, lineFeedNotice)
	}
	return atomicfile.WriteBytes(path, []byte(strings.Join(append(lines, ""), "\n")), 0o644)
}
