package auth

import (
	"cmp"
	"context"
	"crypto"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"strings"

	"github.com/coreos/go-oidc/v3/oidc"
	"github.com/go-jose/go-jose/v4"
)

// oidcNamePrefix keeps a provider's user apart from a token of the same name.
const oidcNamePrefix = "oidc:"

const allTenantsValue = "*"

// OIDCConfig describes an OpenID Connect provider.
type OIDCConfig struct {
	IssuerURL string
	// ClientID must be in the audience of a token.
	ClientID string
	// TrustedAudiences may be in the audience beside ClientID.
	TrustedAudiences []string
	// TrustedParties may be the authorized party, azp, in place of ClientID.
	TrustedParties []string
	NameClaim      string
	// RoleClaim is a string or a list of strings. Dots select a claim inside an object.
	RoleClaim string
	// RolesByValue maps values of RoleClaim to roles. A caller has the highest role that matches.
	RolesByValue map[string]Role
	// TenantClaim, unless it is empty, lists the tenants of each caller who is not an admin, or allTenantsValue.
	TenantClaim string
	// HTTPClient fetches the provider's configuration and keys. It must have a timeout.
	HTTPClient *http.Client
	Logger     *slog.Logger
}

// OIDC authenticates JSON Web Tokens of one provider. It contacts the provider at the first token,
// so that a controller starts, and serves its token file, while the provider is down.
type OIDC struct {
	config OIDCConfig
	keys   *keyCache
}

// NewOIDC validates config.
func NewOIDC(config OIDCConfig) (*OIDC, error) {
	switch {
	case !strings.HasPrefix(config.IssuerURL, "https://"):
		return nil, fmt.Errorf("the OIDC issuer is %q, expected an https:// URL", config.IssuerURL)
	case config.ClientID == "":
		return nil, errors.New("the OIDC client ID is empty, expected the audience of this service's tokens")
	case len(config.RolesByValue) == 0:
		return nil, fmt.Errorf("no OIDC role is mapped, expected at least one value of claim %q", config.RoleClaim)
	}
	config.Logger = cmp.Or(config.Logger, slog.Default())
	return &OIDC{config: config, keys: newKeyCache(&config)}, nil
}

// Authenticate implements Authenticator. A valid token without a mapped role gets the zero Role.
func (o *OIDC) Authenticate(ctx context.Context, token string) (Identity, error) {
	if strings.Count(token, ".") != 2 {
		return Identity{}, ErrUnknownToken
	}
	claims, err := o.verifyToken(ctx, token)
	if err != nil {
		return Identity{}, err
	}
	names := getClaimValues(claims, o.config.NameClaim)
	if len(names) != 1 || names[0] == "" {
		return Identity{}, fmt.Errorf("claim %q of the token is %q, expected the caller's name", o.config.NameClaim, names)
	}
	// Some providers let a user enter any address, and mark it as unverified.
	if isVerified := string(getClaim(claims, "email_verified")); o.config.NameClaim == "email" && isVerified != "" && !strings.EqualFold(strings.Trim(isVerified, `"`), "true") {
		return Identity{}, fmt.Errorf("the provider has not verified the email address %q", names[0])
	}
	identity := Identity{Name: oidcNamePrefix + names[0]}
	for _, value := range getClaimValues(claims, o.config.RoleClaim) {
		identity.Role = max(identity.Role, o.config.RolesByValue[value])
	}
	if o.config.TenantClaim == "" || identity.Role == RoleAdmin {
		return identity, nil
	}
	tenants := getClaimValues(claims, o.config.TenantClaim)
	if len(tenants) == 0 || slices.Contains(tenants, "") {
		return Identity{}, fmt.Errorf("claim %q of the token is %q, expected the caller's tenants or %q", o.config.TenantClaim, tenants, allTenantsValue)
	}
	if !slices.Contains(tenants, allTenantsValue) {
		identity.Tenants = sortTenants(tenants)
	}
	return identity, nil
}

// verifyToken returns the claims of token, after the checks of OpenID Connect Core 1.0, section 3.1.3.7.
func (o *OIDC) verifyToken(ctx context.Context, token string) (json.RawMessage, error) {
	signed, err := jose.ParseSignedCompact(token, asymmetricAlgorithms)
	if err != nil {
		return nil, fmt.Errorf("the token is malformed: %.200s", err.Error())
	}
	signer, algorithms, err := o.keys.findSigner(ctx, signed)
	if err != nil {
		return nil, err
	}
	verified, err := oidc.NewVerifier(o.config.IssuerURL, &oidc.StaticKeySet{PublicKeys: []crypto.PublicKey{signer.Key}},
		&oidc.Config{ClientID: o.config.ClientID, SupportedSigningAlgs: algorithms}).Verify(ctx, token)
	if err != nil {
		return nil, err
	}
	for _, audience := range verified.Audience {
		if audience != o.config.ClientID && !slices.Contains(o.config.TrustedAudiences, audience) {
			return nil, fmt.Errorf("the token also has the audience %q, which the controller does not trust", audience)
		}
	}
	var claims json.RawMessage
	if err := verified.Claims(&claims); err != nil {
		return nil, err
	}
	if claim := getClaim(claims, "azp"); claim != nil {
		var party string
		if json.Unmarshal(claim, &party) != nil || party != o.config.ClientID && !slices.Contains(o.config.TrustedParties, party) {
			return nil, fmt.Errorf("the token's azp is %s, expected %q or a client that the controller trusts", claim, o.config.ClientID)
		}
	}
	return claims, nil
}

// getClaim returns nil if the claim is absent. A key that contains dots, such as a URL, is
// preferred to a path.
func getClaim(object json.RawMessage, path string) json.RawMessage {
	var fields map[string]json.RawMessage
	if json.Unmarshal(object, &fields) != nil {
		return nil
	}
	head, rest, isNested := strings.Cut(path, ".")
	if value, isPresent := fields[path]; isPresent || !isNested {
		return value
	}
	return getClaim(fields[head], rest)
}

func getClaimValues(claims json.RawMessage, path string) []string {
	claim := getClaim(claims, path)
	var values []string
	if json.Unmarshal(claim, &values) == nil {
		return values
	}
	var value string
	if json.Unmarshal(claim, &value) == nil {
		return []string{value}
	}
	return nil
}
