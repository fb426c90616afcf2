package auth

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net/url"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
	"unicode/utf8"
)

// A token file has one line for each token: NAME ROLE sha256:HEX, then optionally class=batch, expires=TIME and
// any number of tenant=NAME, with NAME percent-encoded. Blank lines and lines that start
// with # are ignored. The hash prefix is the version of the format. A token has 130 random bits,
// so the file is not secret and an unsalted hash suffices.
const (
	hashPrefix  = "sha256:"
	tokenPrefix = "hoptrace_"
	// lineFeedNotice makes a last line without a line feed invalid. An incomplete copy may have cut its restrictions off.
	lineFeedNotice = "# hoptrace tokens. A line is valid only with its line feed."
	// tokenReloadInterval is the longest time for which a revoked token is accepted.
	tokenReloadInterval = time.Second
)

var tokenNamePattern = regexp.MustCompile(`^[\pL\pN][\pL\pN@._+/-]*$`)

type tokenHash [sha256.Size]byte

// Grant is what a token permits.
type Grant struct {
	Identity
	// Expiry is zero for a token that does not expire.
	Expiry time.Time
}

func (g Grant) validate() error {
	if _, err := ParseRole(g.Role.String()); err != nil {
		return err
	}
	if g.Role == RoleAdmin && g.Tenants != nil {
		return errors.New("role is admin with tenants, expected viewer or tracer: an admin can replace the inventory and read a backup of all tenants")
	}
	if slices.Contains(g.Tenants, "") {
		return errors.New("a tenant is empty, expected its name in the inventory")
	}
	return validateTokenName(g.Name)
}

// formatLine returns the line of the token file for g.
func (g Grant) formatLine(hash tokenHash) string {
	line := fmt.Sprintf("%s %s %s%x", g.Name, g.Role, hashPrefix, hash[:])
	if g.Class != ClassInteractive {
		line += " class=" + g.Class.String()
	}
	if !g.Expiry.IsZero() {
		line += " expires=" + g.Expiry.UTC().Format(time.RFC3339)
	}
	for _, tenant := range sortTenants(g.Tenants) {
		line += " tenant=" + url.PathEscape(tenant)
	}
	return line
}

type tokenTable map[tokenHash]Grant

// TokenFile authenticates the tokens of a file, and follows changes of the file.
type TokenFile struct {
	path   string
	logger *slog.Logger
	// tokens is nil while the file exists and cannot be read.
	tokens atomic.Pointer[tokenTable]

	reloadMutex sync.Mutex // Guards loadTime and loadError.
	loadTime    time.Time
	loadError   string
}

// OpenTokenFile reads the token file at path. It logs an invalid line, and fails for it only if no line is valid.
func OpenTokenFile(path string, logger *slog.Logger) (*TokenFile, error) {
	file := &TokenFile{path: path, logger: logger}
	if tokens, err := file.reload(); err != nil && len(tokens) == 0 {
		return nil, err
	}
	return file, nil
}

// Authenticate implements Authenticator.
func (f *TokenFile) Authenticate(_ context.Context, token string) (Identity, error) {
	f.reloadIfDue()
	tokens := f.tokens.Load()
	if tokens == nil && strings.HasPrefix(token, tokenPrefix) {
		return Identity{}, fmt.Errorf("%w: this controller cannot read its token file", ErrProviderUnavailable)
	} else if tokens == nil {
		return Identity{}, ErrUnknownToken
	}
	grant, isKnown := (*tokens)[sha256.Sum256([]byte(token))]
	if !isKnown {
		return Identity{}, ErrUnknownToken
	}
	if !grant.Expiry.IsZero() && !time.Now().Before(grant.Expiry) {
		return Identity{}, fmt.Errorf("the token of %q expired at %s", grant.Name, grant.Expiry.UTC().Format(time.RFC3339))
	}
	return grant.Identity, nil
}

func (f *TokenFile) reloadIfDue() {
	f.reloadMutex.Lock()
	defer f.reloadMutex.Unlock()
	if time.Since(f.loadTime) >= tokenReloadInterval || f.tokens.Load() == nil {
		_, _ = f.reload() // It logs the error.
	}
}

// reload replaces the table by the valid lines of the file. Keeping the previous table after
// an error was rejected: an invalid line would then cancel a revocation made in the same edit.
func (f *TokenFile) reload() (tokenTable, error) {
	tokens, err := readTokenTable(f.path)
	f.loadTime = time.Now()
	if tokens == nil && !errors.Is(err, fs.ErrNotExist) {
		f.tokens.Store(nil)
	} else {
		f.tokens.Store(&tokens)
	}
	if err == nil {
		f.loadError = ""
	} else if err.Error() != f.loadError {
		f.loadError = err.Error()
		f.logger.Error("the token file is invalid; only its valid lines are in effect", "error", err)
	}
	return tokens, err
}

// readLines returns the complete lines, also together with an error.
func readLines(path string) (lines []string, err error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read token file: %w", err)
	}
	for line := range strings.Lines(strings.TrimPrefix(string(content), "\ufeff")) {
		if !strings.HasSuffix(line, "\n") && len(splitTokenLine(line)) > 0 && slices.Contains(lines, lineFeedNotice) {
			return lines, fmt.Errorf("%s line %d has no line feed, so it may be cut off; add one if the line is complete", path, len(lines)+1)
		}
		lines = append(lines, strings.TrimRight(line, "\r\n"))
	}
	return lines, nil
}

// readTokenTable returns the tokens of the valid lines, also together with an error. They are nil if the file cannot be read.
func readTokenTable(path string) (tokenTable, error) {
	lines, readError := readLines(path)
	if lines == nil && readError != nil {
		return nil, readError
	}
	tokens, err := parseTokenLines(path, lines)
	return tokens, cmp.Or(err, readError)
}

func parseTokenLines(path string, lines []string) (tokenTable, error) {
	tokens := make(tokenTable, len(lines))
	var firstError error
	for index, line := range lines {
		fields := splitTokenLine(line)
		if len(fields) == 0 {
			continue
		}
		hash, grant, err := parseTokenFields(fields)
		if previous, isDuplicate := tokens[hash]; err == nil && isDuplicate && previous.formatLine(hash) != grant.formatLine(hash) {
			err = fmt.Errorf("the hash already belongs to name %q with role %s", previous.Name, previous.Role)
		}
		if err == nil {
			tokens[hash] = grant
		} else if firstError == nil {
			firstError = fmt.Errorf("%s line %d: %w", path, index+1, err)
		}
	}
	return tokens, firstError
}

func splitTokenLine(line string) []string {
	content, _, _ := strings.Cut(line, "#")
	return strings.Fields(content)
}

// parseTokenFields does not quote a field that it does not know, which may be a token that was pasted in place of its hash.
func parseTokenFields(fields []string) (tokenHash, Grant, error) {
	if len(fields) < 3 {
		return tokenHash{}, Grant{}, fmt.Errorf("found %d fields, expected NAME ROLE %sHEX", len(fields), hashPrefix)
	}
	role, err := ParseRole(fields[1])
	if err != nil {
		return tokenHash{}, Grant{}, err
	}
	digits, hasPrefix := strings.CutPrefix(strings.ToLower(fields[2]), hashPrefix)
	hash, err := hex.DecodeString(digits)
	if !hasPrefix || err != nil || len(hash) != sha256.Size {
		return tokenHash{}, Grant{}, fmt.Errorf("the third field is not %s followed by %d hexadecimal digits", hashPrefix, 2*sha256.Size)
	}
	grant := Grant{Identity: Identity{Name: fields[0], Role: role}}
	for index, field := range fields[3:] {
		if err := grant.parseRestriction(field); err != nil {
			return tokenHash{}, Grant{}, fmt.Errorf("field %d: %w", index+4, err)
		}
	}
	grant.Tenants = sortTenants(grant.Tenants)
	return tokenHash(hash), grant, grant.validate()
}

func (g *Grant) parseRestriction(field string) error {
	switch key, value, _ := strings.Cut(field, "="); strings.ToLower(key) {
	case "class":
		class, err := ParseClass(value)
		g.Class = max(g.Class, class)
		return err
	case "expires":
		expiry, err := time.Parse(time.RFC3339, value)
		if err != nil || expiry.IsZero() || !g.Expiry.IsZero() {
			return fmt.Errorf("expires is %.40q, expected one time such as 2030-01-31T00:00:00Z", value)
		}
		g.Expiry = expiry
		return nil
	case "tenant":
		tenant, err := url.PathUnescape(value)
		g.Tenants = append(g.Tenants, tenant)
		return err
	}
	return errors.New("expected class=CLASS, expires=TIME or tenant=NAME")
}

func validateTokenName(name string) error {
	if utf8.RuneCountInString(name) > 128 || !tokenNamePattern.MatchString(name) {
		return fmt.Errorf("name is %q, expected 1 to 128 letters, digits or @._+/- that start with a letter or digit", name)
	}
	return nil
}
