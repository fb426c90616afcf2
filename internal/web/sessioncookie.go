package web

import (
	"context"
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
)

const (
	// cookieName has the prefix that makes browsers bind the cookie to this host and to HTTPS.
	cookieName = "__Host-hoptrace-token"
	// overflowCookieName has the part of a session beyond maxCookieValueBytes.
	overflowCookieName = cookieName + "-2"
	// maxCookieValueBytes keeps a cookie within the 4,096 bytes that browsers store.
	maxCookieValueBytes = 4000
	sessionDuration     = 12 * time.Hour
	// encryptedPrefix starts an encrypted session. The cookie of 0.2.0 is the result of url.QueryEscape, which has no colon.
	encryptedPrefix = "1:"
	expiryBytes     = 8
)

// SessionKey encrypts the token in a cookie, because browsers send cookies to every port of a host. All controllers have the
// same key. The zero value has none yet.
type SessionKey struct{ cipher atomic.Value }

// SetSecret derives the key from the cluster's secret.
func (k *SessionKey) SetSecret(secret []byte) { k.cipher.Store(newSessionCipher(secret)) }

type sessionCipherKey struct{}

// WrapHandler makes a result of NewHandler use k.
func (k *SessionKey) WrapHandler(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		handler.ServeHTTP(writer, request.WithContext(context.WithValue(request.Context(), sessionCipherKey{}, k.cipher.Load())))
	})
}

// getProcessCipher stands in while a controller has not read the cluster's secret.
var getProcessCipher = sync.OnceValue(func() cipher.AEAD { return newSessionCipher([]byte(rand.Text())) })

func newSessionCipher(secret []byte) cipher.AEAD {
	key := sha256.Sum256(secret)
	block, _ := aes.NewCipher(key[:])              // It fails only for another key size.
	aead, _ := cipher.NewGCMWithRandomNonce(block) // It fails only for another cipher.
	return aead
}

// session is the content of the cookies.
type session struct {
	token  string
	expiry time.Time
}

func storeToken(writer http.ResponseWriter, request *http.Request, token string) {
	writeSession(writer, request, session{token, time.Now().Add(sessionDuration)})
}

func writeSession(writer http.ResponseWriter, request *http.Request, current session) {
	aead, hasClusterKey := request.Context().Value(sessionCipherKey{}).(cipher.AEAD)
	if !hasClusterKey {
		aead = getProcessCipher()
	}
	plaintext := append(binary.BigEndian.AppendUint64(nil, uint64(current.expiry.Unix())), current.token...)
	value := encryptedPrefix + base64.RawURLEncoding.EncodeToString(aead.Seal(nil, nil, plaintext, nil))
	setSessionCookies(writer, request, value, int(time.Until(current.expiry).Round(time.Second).Seconds()))
}

// readSessionToken returns the token of the session whose first cookie has value. It encrypts the session again if only this
// process can read it.
func readSessionToken(writer http.ResponseWriter, request *http.Request, value string) (string, error) {
	encoded, isEncrypted := strings.CutPrefix(value, encryptedPrefix)
	if !isEncrypted {
		token, _ := url.QueryUnescape(value) // A malformed value gives the empty token, which is refused.
		return token, nil
	}
	if overflow, err := request.Cookie(overflowCookieName); err == nil && len(value) == maxCookieValueBytes {
		encoded += overflow.Value
	}
	ciphertext, _ := base64.RawURLEncoding.DecodeString(encoded) // A malformed value is not authentic.
	aead, hasClusterKey := request.Context().Value(sessionCipherKey{}).(cipher.AEAD)
	if current, isValid := decryptSession(getProcessCipher(), ciphertext); isValid {
		if hasClusterKey {
			writeSession(writer, request, current)
		}
		return current.token, nil
	}
	if !hasClusterKey {
		return "", connect.NewError(connect.CodeUnavailable, errors.New("this controller has not yet read the key of the sessions"))
	}
	if current, isValid := decryptSession(aead, ciphertext); isValid {
		return current.token, nil
	}
	return "", connect.NewError(connect.CodeUnauthenticated, errors.New("the session has expired, or is not of this cluster"))
}

func decryptSession(aead cipher.AEAD, ciphertext []byte) (_ session, isValid bool) {
	plaintext, err := aead.Open(nil, nil, ciphertext, nil)
	if err != nil {
		return session{}, false
	}
	current := session{string(plaintext[expiryBytes:]), time.Unix(int64(binary.BigEndian.Uint64(plaintext)), 0)}
	return current, time.Now().Before(current.expiry)
}

// setSessionCookies uses SameSite=Lax, so that a link in a ticket opens its trace. No GET request changes state.
func setSessionCookies(writer http.ResponseWriter, request *http.Request, value string, maxAgeSeconds int) {
	firstBytes := min(len(value), maxCookieValueBytes)
	cookie := &http.Cookie{Name: cookieName, Value: value[:firstBytes], Path: "/", MaxAge: maxAgeSeconds, Secure: true, HttpOnly: true, SameSite: http.SameSiteLaxMode}
	http.SetCookie(writer, cookie)
	if cookie.Name, cookie.Value = overflowCookieName, value[firstBytes:]; cookie.Value == "" {
		cookie.MaxAge = -1
	}
	if cookie.Value != "" || len(request.CookiesNamed(overflowCookieName)) > 0 {
		http.SetCookie(writer, cookie)
	}
}
