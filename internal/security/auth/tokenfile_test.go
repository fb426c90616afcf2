package auth

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/curiocloud/hoptrace/internal/testutil/testrequire"
)

// createTokenPair returns a file with an admin's token and then one that is limited to a tenant.
func createTokenPair(t *testing.T) (path, adminToken, limitedToken string) {
	path = filepath.Join(t.TempDir(), "tokens")
	adminToken, adminError := CreateToken(path, Identity{Name: "admin", Role: RoleAdmin})
	limitedToken, limitedError := CreateToken(path, Identity{Name: "portal", Role: RoleViewer, Tenants: []string{"acme"}})
	testrequire.NoError(t, errors.Join(adminError, limitedError))
	return path, adminToken, limitedToken
}

func TestNoPrefixOfTheFileWidensATokenOrStopsTheStart(t *testing.T) {
	path, adminToken, limitedToken := createTokenPair(t)
	content, err := os.ReadFile(path)
	testrequire.NoError(t, err)
	for size := strings.Index(string(content), "portal"); size < len(content); size++ {
		testrequire.NoError(t, os.WriteFile(path, content[:size], 0o600))
		file, err := OpenTokenFile(path, slog.New(slog.DiscardHandler))
		testrequire.NoError(t, err)
		_, err = file.Authenticate(t.Context(), adminToken)
		testrequire.NoError(t, err)
		if identity, err := file.Authenticate(t.Context(), limitedToken); err == nil {
			t.Fatalf("the file %q gives %+v, expected a refusal", content[:size], identity)
		}
	}
}

func TestRevocationFollowsASymbolicLink(t *testing.T) {
	path, _, _ := createTokenPair(t)
	link := filepath.Join(t.TempDir(), "link")
	testrequire.NoError(t, errors.Join(os.Symlink(path, link), RevokeTokens(link, "admin")))
	if grants, err := ListTokens(path); err != nil || len(grants) != 1 {
		t.Errorf("the link's target has %+v with error %v, expected one token", grants, err)
	}
}

func TestUnreadableTokenFileIsUnavailableAndNotInvalid(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path, adminToken, _ := createTokenPair(t)
		file, err := OpenTokenFile(path, slog.New(slog.DiscardHandler))
		testrequire.NoError(t, errors.Join(err, os.Rename(path, path+".saved"), os.Mkdir(path, 0o700)))
		time.Sleep(tokenReloadInterval)
		if _, err := file.Authenticate(t.Context(), adminToken); !errors.Is(err, ErrProviderUnavailable) {
			t.Errorf("the error is %v, expected %v", err, ErrProviderUnavailable)
		}
		testrequire.NoError(t, errors.Join(os.Remove(path), os.Rename(path+".saved", path)))
		_, err = file.Authenticate(t.Context(), adminToken)
		testrequire.NoError(t, err)
	})
}
