package auth

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"github.com/go-jose/go-jose/v4"
	"golang.org/x/sync/singleflight"
	"golang.org/x/time/rate"
)

const (
	// keyRefreshAge is the longest time for which a withdrawn key is accepted while the provider answers.
	keyRefreshAge = time.Minute
	// DefaultMaxKeyAge is the default of OIDCConfig.MaxKeyAge.
	DefaultMaxKeyAge = 15 * time.Minute
	// The provider gets one fetch in each minFetchInterval, after a burst of fetchBurstCount, whatever callers send.
	minFetchInterval = 5 * time.Second
	fetchBurstCount  = 3
	maxKeySetBytes   = 1 << 20
)

// asymmetricAlgorithms excludes "none", and the MACs, whose key is a client secret.
var asymmetricAlgorithms = []jose.SignatureAlgorithm{
	jose.RS256, jose.RS384, jose.RS512, jose.PS256, jose.PS384, jose.PS512, jose.ES256, jose.ES384, jose.ES512, jose.EdDSA,
}

// providerKeys is an immutable copy of a provider's signing keys.
type providerKeys struct {
	keys       []jose.JSONWebKey
	algorithms []string
	// fetchTime is the start of the last fetch that succeeded. It is zero before the first.
	fetchTime time.Time
	// hasFailed is set if a later fetch failed.
	hasFailed bool
}

// findSigner returns nil if no key verifies token.
func (p *providerKeys) findSigner(token *jose.JSONWebSignature) *jose.JSONWebKey {
	header := token.Signatures[0].Header
	for index, key := range p.keys {
		if header.KeyID != "" && header.KeyID != key.KeyID {
			continue
		}
		if _, err := token.Verify(key); err == nil {
			return &p.keys[index]
		}
	}
	return nil
}

// keyCache replaces oidc.RemoteKeySet, which keeps a key for ever, fetches for every unknown one, and does not tell a
// failed fetch from a wrong signature.
type keyCache struct {
	config       *OIDCConfig
	current      atomic.Pointer[providerKeys]
	fetches      singleflight.Group
	fetchLimiter *rate.Limiter
}

func newKeyCache(config *OIDCConfig) *keyCache {
	cache := &keyCache{config: config, fetchLimiter: rate.NewLimiter(rate.Every(minFetchInterval), fetchBurstCount)}
	cache.current.Store(&providerKeys{})
	return cache
}

// findSigner returns the key that signed token, and the algorithms of the provider. The error is ErrProviderUnavailable
// if a later attempt may find the key.
func (c *keyCache) findSigner(ctx context.Context, token *jose.JSONWebSignature) (*jose.JSONWebKey, []string, error) {
	startTime, keys := time.Now(), c.current.Load()
	signer, age := keys.findSigner(token), startTime.Sub(keys.fetchTime)
	if signer != nil && age < keyRefreshAge {
		return signer, keys.algorithms, nil
	}
	refreshed := c.fetches.DoChan("", func() (any, error) { c.refresh(); return nil, nil })
	// A provider that has just failed may hang again, which must not delay callers whose key is known.
	if signer == nil || !keys.hasFailed || age >= c.config.MaxKeyAge {
		select {
		case <-refreshed:
		case <-ctx.Done():
			return nil, nil, ErrProviderUnavailable
		}
		keys = c.current.Load()
		signer = keys.findSigner(token)
	}
	switch {
	case signer != nil && startTime.Sub(keys.fetchTime) < c.config.MaxKeyAge:
		return signer, keys.algorithms, nil
	case keys.hasFailed:
		return nil, nil, fmt.Errorf("%w: its signing keys could not be fetched; the controller's log has the cause", ErrProviderUnavailable)
	case keys.fetchTime.Before(startTime) && isIssuedAfter(token, keys.fetchTime):
		return nil, nil, fmt.Errorf("%w: the token is newer than the known signing keys; retry in %s", ErrProviderUnavailable, minFetchInterval)
	}
	return nil, nil, errors.New("failed to verify signature: no current key of the provider signed the token")
}

// isIssuedAfter reads an unverified claim, which only selects between two refusals. The claim has whole seconds.
func isIssuedAfter(token *jose.JSONWebSignature, limit time.Time) bool {
	var claims struct {
		IssueTime float64 `json:"iat"`
	}
	return json.Unmarshal(token.UnsafePayloadWithoutVerification(), &claims) == nil && claims.IssueTime >= float64(limit.Unix())
}

// refresh does nothing beyond the rate limit. The cause of a failure is logged, and not returned to callers, because it
// may hold the provider's error page.
func (c *keyCache) refresh() {
	if !c.fetchLimiter.Allow() {
		return
	}
	keys, err := c.fetchKeys()
	if err != nil {
		c.config.Logger.Warn("cannot fetch the keys of the OIDC provider", "error", fmt.Sprintf("%.500s", err))
		keys = new(*c.current.Load())
		keys.hasFailed = true
	}
	c.current.Store(keys)
}

func (c *keyCache) fetchKeys() (*providerKeys, error) {
	keys, client := &providerKeys{fetchTime: time.Now()}, *c.config.HTTPClient
	client.CheckRedirect = checkRedirect
	provider, err := oidc.NewProvider(oidc.ClientContext(context.Background(), &client), c.config.IssuerURL)
	if err != nil {
		return nil, err
	}
	var metadata struct {
		KeysURL    string   `json:"jwks_uri"`
		Algorithms []string `json:"id_token_signing_alg_values_supported"`
	}
	if err := provider.Claims(&metadata); err != nil {
		return nil, err
	}
	if !strings.HasPrefix(metadata.KeysURL, "https://") {
		return nil, fmt.Errorf("jwks_uri is %q, expected an https:// URL", metadata.KeysURL)
	}
	keys.algorithms = slices.DeleteFunc(metadata.Algorithms, func(name string) bool {
		return !slices.Contains(asymmetricAlgorithms, jose.SignatureAlgorithm(name))
	})
	keys.keys, err = fetchKeySet(&client, metadata.KeysURL)
	return keys, err
}

// checkRedirect keeps the provider's keys from coming over a connection that does not authenticate the server.
func checkRedirect(request *http.Request, earlier []*http.Request) error {
	const maxRedirectCount = 10
	if request.URL.Scheme != "https" || len(earlier) >= maxRedirectCount {
		return fmt.Errorf("redirect %d leads to %s, expected fewer than %d, to https:// URLs", len(earlier), request.URL.Redacted(), maxRedirectCount)
	}
	return nil
}

// fetchKeySet skips keys for encryption, and keys of unknown types as RFC 7517, section 5, advises.
func fetchKeySet(client *http.Client, url string) ([]jose.JSONWebKey, error) {
	response, err := client.Get(url)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("GET %s: status is %s, expected 200", url, response.Status)
	}
	var keySet struct {
		Keys []json.RawMessage `json:"keys"`
	}
	if err := json.NewDecoder(io.LimitReader(response.Body, maxKeySetBytes)).Decode(&keySet); err != nil || keySet.Keys == nil {
		return nil, errors.Join(fmt.Errorf("GET %s: expected a JSON Web Key Set of at most %d bytes", url, maxKeySetBytes), err)
	}
	var keys []jose.JSONWebKey
	for _, encoded := range keySet.Keys {
		var key jose.JSONWebKey
		if key.UnmarshalJSON(encoded) == nil && key.IsPublic() && key.Use != "enc" {
			keys = append(keys, key)
		}
	}
	return keys, nil
}
