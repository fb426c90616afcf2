package auth

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/curiocloud/hoptrace/internal/expectedfailure"
)

func TestWithdrawnOIDCKeyIsRefusedWhileTheProviderFails(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		authenticator, provider := newTestOIDC(t, "")
		token := signToken("first", "first", validClaims)
		expectResult(t, authenticator, token, "<nil>")
		provider.setState("second", "/keys")
		time.Sleep(10 * time.Minute)
		_, err := authenticator.Authenticate(t.Context(), token)
		expectedfailure.Run(t, "a withdrawn key serves for 15 minutes if the provider's keys cannot be fetched", func(t testing.TB) {
			if err == nil {
				t.Error("the token is accepted 10 minutes after its key was withdrawn, expected an error")
			}
		})
	})
}
