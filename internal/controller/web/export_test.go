package web

import (
	"net/http"
	"net/http/httptest"
)

// NewSessionCookies returns the cookies of a sign-in with token, which need not be valid.
func NewSessionCookies(token string) []*http.Cookie {
	response := httptest.NewRecorder()
	startSession(response, httptest.NewRequest(http.MethodPost, "/sign-in", nil), token)
	return response.Result().Cookies()
}
