package auth_test

import (
	"log/slog"
	"path/filepath"
	"testing"

	"github.com/curiocloud/hoptrace/internal/security/auth"
)

func TestTokenKeepsItsClass(t *testing.T) {
	for _, class := range []auth.Class{auth.ClassInteractive, auth.ClassBatch} {
		path := filepath.Join(t.TempDir(), "tokens")
		token, err := auth.CreateToken(path, auth.Identity{Name: "caller", Role: auth.RoleTracer, Class: class})
		if err != nil {
			t.Fatal(err)
		}
		file, err := auth.OpenTokenFile(path, slog.Default())
		if err != nil {
			t.Fatal(err)
		}
		if identity, err := file.Authenticate(t.Context(), token); err != nil || identity.Class != class {
			t.Errorf("identity = %+v with error %v, expected class %s", identity, err, class)
		}
	}
	if _, err := auth.ParseClass("urgent"); err == nil {
		t.Error(`class "urgent" was accepted`)
	}
}
