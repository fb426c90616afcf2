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
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
)

const (
	// cookieName has the prefix that makes browsers bind the cookie to this host and to HTTPS.
	cookieName = "__Host-hoptrace-token"
	// maxCookieValueBytes keeps a cookie within the 4,096 bytes that browsers store.
	maxCookieValueBytes = 4000
	// maxCookieCount holds a session with a token of auth.MaxTokenLength.
	maxCookieCount  = 6
	sessionDuration = 12 * time.Hour
	// encryptedPrefix starts the value of a session's cookies.
	encryptedPrefix = "1:"
	expiryBytes     = 8
	nonceBytes      = 12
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
	block, _ := aes.NewCipher(key[:]) // It fails only for another key size.
	aead, _ := cipher.NewGCM(block)   // It fails only for another cipher.
	return aead
}

// session is the content of the cookies.
type session struct {
	token  string
	expiry time.Time
	// nonce is random, and stays the same when the session is encrypted with another key.
	nonce [nonceBytes]byte
	// needsClusterKey says that the cookies are encrypted with the key of this process, although the cluster's is known.
	needsClusterKey bool
}

// getID returns the arguments with which a SignOutLog identifies s.
func (s session) getID() (shard byte, sessionID uint64) {
	return sha256.Sum256([]byte(s.token))[0], uint64(s.expiry.Add(-sessionDuration).Unix())<<32 | uint64(binary.BigEndian.Uint32(s.nonce[:]))
}

func startSession(writer http.ResponseWriter, request *http.Request, token string) {
	started := session{token: token, expiry: time.Now().Add(sessionDuration)}
	rand.Read(started.nonce[:])
	writeSession(writer, request, started)
}

func writeSession(writer http.ResponseWriter, request *http.Request, current session) {
	aead, hasClusterKey := request.Context().Value(sessionCipherKey{}).(cipher.AEAD)
	if !hasClusterKey {
		aead = getProcessCipher()
	}
	plaintext := append(binary.BigEndian.AppendUint64(nil, uint64(current.expiry.Unix())), current.token...)
	value := encryptedPrefix + base64.RawURLEncoding.EncodeToString(aead.Seal(current.nonce[:], current.nonce[:], plaintext, nil))
	setSessionCookies(writer, request, value, int(time.Until(current.expiry).Round(time.Second).Seconds()))
}

var errSessionInvalid = connect.NewError(connect.CodeUnauthenticated, errors.New("the session has expired, or is not of this cluster"))

// decodeSession returns the session of value, a result of readSessionCookies.
func decodeSession(ctx context.Context, value string) (session, error) {
	encoded, isEncrypted := strings.CutPrefix(value, encryptedPrefix)
	if !isEncrypted {
		return session{}, errSessionInvalid
	}
	ciphertext, _ := base64.RawURLEncoding.DecodeString(encoded) // A malformed value is not authentic.
	aead, hasClusterKey := ctx.Value(sessionCipherKey{}).(cipher.AEAD)
	if current, isValid := decryptSession(getProcessCipher(), ciphertext); isValid {
		current.needsClusterKey = hasClusterKey
		return current, nil
	}
	if !hasClusterKey {
		return session{}, connect.NewError(connect.CodeUnavailable, errors.New("this controller has not yet read the key of the sessions"))
	}
	if current, isValid := decryptSession(aead, ciphertext); isValid {
		return current, nil
	}
	return session{}, errSessionInvalid
}

func decryptSession(aead cipher.AEAD, ciphertext []byte) (current session, isValid bool) {
	ciphertext = ciphertext[copy(current.nonce[:], ciphertext):]
	plaintext, err := aead.Open(nil, current.nonce[:], ciphertext, nil)
	if err != nil {
		return session{}, false
	}
	current.token, current.expiry = string(plaintext[expiryBytes:]), time.Unix(int64(binary.BigEndian.Uint64(plaintext)), 0)
	return current, time.Now().Before(current.expiry)
}

func formatCookieName(index int) string {
	if index == 0 {
		return cookieName
	}
	return fmt.Sprintf("%s-%d", cookieName, index+1)
}

// readSessionCookies returns the value that setSessionCookies has split, or "".
func readSessionCookies(request *http.Request) (value string) {
	for index := 0; index < maxCookieCount && len(value) == index*maxCookieValueBytes; index++ {
		if cookie, err := request.Cookie(formatCookieName(index)); err == nil {
			value += cookie.Value
		}
	}
	return value
}

// setSessionCookies splits value over as many cookies as it needs, and deletes the others of request.
func setSessionCookies(writer http.ResponseWriter, request *http.Request, value string, maxAgeSeconds int) {
	for index := range maxCookieCount {
		name, part := formatCookieName(index), value[:min(len(value), maxCookieValueBytes)]
		value = value[len(part):]
		if part != "" {
			setCookie(writer, name, part, maxAgeSeconds)
		} else if index == 0 || len(request.CookiesNamed(name)) > 0 {
			setCookie(writer, name, "", -1)
		}
	}
}

// setCookie uses SameSite=Lax, so that a link in a ticket opens its trace. No GET request changes state.
func setCookie(writer http.ResponseWriter, name, value string, maxAgeSeconds int) {
	http.SetCookie(writer, &http.Cookie{Name: name, Value: value, Path: "/", MaxAge: maxAgeSeconds, Secure: true, HttpOnly: true, SameSite: http.SameSiteLaxMode})
}
