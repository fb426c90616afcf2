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
	"sync"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"github.com/go-jose/go-jose/v4"
)

// oidcNamePrefix keeps a provider's user apart from a token of the same name.
const oidcNamePrefix = "oidc:"

// subjectNamePrefix keeps a subject apart from a verified email address, whose local part cannot have an unquoted colon.
const subjectNamePrefix = "sub:"

// ListOIDCNames returns the names under which a provider's user with the name or subject claim is recorded.
func ListOIDCNames(claim string) []string {
	return []string{oidcNamePrefix + claim, oidcNamePrefix + subjectNamePrefix + claim}
}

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
	// TrustsEmail accepts the NameClaim "email" of a token that has no email_verified.
	TrustsEmail bool
	// RoleClaim is a string or a list of strings. Dots select a claim inside an object.
	RoleClaim string
	// RolesByValue maps values of RoleClaim to roles. A caller has the highest role that matches.
	RolesByValue map[string]Role
	// TenantClaim, unless it is empty, lists the tenants of each caller who is not an admin, or allTenantsValue.
	TenantClaim string
	// MaxKeyAge is the longest time for which keys are used while the provider fails. 0 selects DefaultMaxKeyAge.
	MaxKeyAge time.Duration
	// HTTPClient fetches the provider's configuration and keys. It must have a timeout.
	HTTPClient *http.Client
	Logger     *slog.Logger
}

// OIDC authenticates JSON Web Tokens of one provider. It contacts the provider at the first token,
// so that a controller starts, and serves its token file, while the provider is down.
type OIDC struct {
	config         OIDCConfig
	keys           *keyCache
	subjectWarning sync.Once
}

// NewOIDC validates config.
func NewOIDC(config OIDCConfig) (*OIDC, error) {
	config.MaxKeyAge = cmp.Or(config.MaxKeyAge, DefaultMaxKeyAge)
	switch {
	case config.MaxKeyAge < keyRefreshAge:
		return nil, fmt.Errorf("the maximum age of OIDC keys is %s, expected at least %s", config.MaxKeyAge, keyRefreshAge)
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
	name, err := o.getCallerName(claims)
	if err != nil {
		return Identity{}, err
	}
	if getClaim(claims, o.config.RoleClaim) == nil && isOmittedForSize(claims, o.config.RoleClaim) {
		return Identity{}, fmt.Errorf("the provider omitted claim %q from the token, because the user has too many groups; "+
			"limit it to the application's groups, or use application roles with --oidc-role-claim roles", o.config.RoleClaim)
	}
	identity := Identity{Name: oidcNamePrefix + name}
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

// getCallerName returns the value of NameClaim. Some providers let a user enter any email address. If the provider does not say
// whether it has verified the address, the caller is named by the token's subject, which the user cannot choose.
func (o *OIDC) getCallerName(claims json.RawMessage) (string, error) {
	claimName := o.config.NameClaim
	verification := strings.ToLower(strings.Trim(string(getClaim(claims, "email_verified")), `"`))
	if claimName == "email" && verification == "" && !o.config.TrustsEmail {
		claimName = "sub"
		o.subjectWarning.Do(func() {
			o.config.Logger.Warn("an OIDC token has no email_verified, so its caller is named by sub; set --oidc-name-claim or --oidc-trust-email")
		})
	}
	names := getClaimValues(claims, claimName)
	if len(names) != 1 || names[0] == "" {
		return "", fmt.Errorf("claim %q of the token is %q, expected the caller's name", claimName, names)
	}
	switch {
	case claimName != o.config.NameClaim:
		return subjectNamePrefix + names[0], nil
	case claimName == "email" && verification != "" && verification != "true":
		return "", fmt.Errorf("the provider has not verified the email address %q", names[0])
	}
	return names[0], nil
}

// isOmittedForSize reports whether claims refer to another source for the claim name, as those of Entra ID do above 200 groups.
// See OpenID Connect Core 1.0, section 5.6.2. A token in a URL has hasgroups instead.
func isOmittedForSize(claims json.RawMessage, name string) bool {
	return getClaim(getClaim(claims, "_claim_names"), name) != nil || name == "groups" && string(getClaim(claims, "hasgroups")) == "true"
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
