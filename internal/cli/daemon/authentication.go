package daemon

import (
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/url"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/spf13/pflag"
	"go.etcd.io/etcd/client/pkg/v3/transport"

	"github.com/curiocloud/hoptrace/internal/security/auth"
	"github.com/curiocloud/hoptrace/internal/util/externalproxy"
)

const oidcTimeout = 5 * time.Second

type authenticationOptions struct {
	tokenPath         string
	oidc              auth.OIDCConfig
	oidcRoles         []string
	oidcAuthorityPath string
	pageURL           *url.URL // Nil if the page is served under every host name.
	apiCertificate    apiCertificateOptions
	audit             auditOptions
	enrolment         enrolmentOptions
}

func (o *authenticationOptions) register(flags *pflag.FlagSet) {
	flags.StringVar(&o.tokenPath, "token-file", "", "`file` of token hashes, as written by 'hoptrace token create'")
	flags.StringVar(&o.oidc.IssuerURL, "oidc-issuer", "", "`URL` of an OpenID Connect provider whose tokens are accepted")
	flags.StringVar(&o.oidc.ClientID, "oidc-client-id", "", "audience that an OIDC token must have")
	flags.StringSliceVar(&o.oidc.TrustedAudiences, "oidc-trusted-audience", nil, "further audiences that an OIDC token may have")
	flags.StringSliceVar(&o.oidc.TrustedParties, "oidc-trusted-party", nil, "client IDs, other than --oidc-client-id, that an OIDC token may have as azp")
	flags.StringVar(&o.oidc.TenantClaim, "oidc-tenant-claim", "", "claim that lists the tenants of a caller who is not an admin, or * for all (default: every caller has all)")
	flags.StringVar(&o.oidc.NameClaim, "oidc-name-claim", "email", "claim with the caller's name")
	flags.StringVar(&o.oidc.RoleClaim, "oidc-role-claim", "groups", "claim whose values select the role; dots select nested claims")
	flags.StringArrayVar(&o.oidcRoles, "oidc-role", nil, "`value=role` that gives callers with that claim value a role (repeatable)")
	flags.StringVar(&o.oidcAuthorityPath, "oidc-ca-file", "", "CA `file` that verifies the provider (default: the system's)")
	flags.DurationVar(&o.oidc.MaxKeyAge, "oidc-max-key-age", auth.DefaultMaxKeyAge, "time for which the provider's keys are used while they cannot be fetched; at least 1m")
	flags.BoolVar(&o.oidc.TrustsEmail, "oidc-trust-email", false, "accept an email claim without email_verified, for a provider whose users cannot choose their address")
	flags.Func("web-url", "`URL` under whose host name alone the web page is served (default: every name of the controller)", o.setPageURL)
	o.apiCertificate.register(flags)
	o.audit.register(flags)
	o.enrolment.register(flags)
}

func (o *authenticationOptions) newAuthenticator(node *node, audit *auth.AuditLog) (auth.Authenticator, error) {
	logger := node.logger
	var chain auth.Chain
	if o.tokenPath != "" {
		tokens, err := auth.OpenTokenFile(o.tokenPath, logger)
		if err != nil {
			return nil, fmt.Errorf("--token-file: %w", err)
		}
		chain = append(chain, tokens)
	}
	if o.oidc.IssuerURL != "" || o.oidc.ClientID != "" || len(o.oidcRoles) > 0 {
		provider, err := o.newOIDC(logger)
		if err != nil {
			return nil, err
		}
		chain = append(chain, provider)
	}
	if len(chain) == 0 {
		return nil, errors.New("--token-file or --oidc-issuer is required, because the API has no anonymous access")
	}
	failures := promauto.With(node.registry).NewCounter(prometheus.CounterOpts{
		Name: "hoptrace_controller_failed_sign_ins_total", Help: "Tokens that were unknown, expired or otherwise not valid.",
	})
	return auth.AuditedAuthenticator{Authenticator: chain, Audit: audit, CountFailure: failures.Inc}, nil
}

func (o *authenticationOptions) newOIDC(logger *slog.Logger) (*auth.OIDC, error) {
	roleNames, err := parsePairs("oidc-role", "VALUE=ROLE", o.oidcRoles)
	if err != nil {
		return nil, err
	}
	config := o.oidc
	if config.MaxKeyAge == 0 {
		return nil, errors.New("--oidc-max-key-age is 0s, expected at least 1m")
	}
	config.Logger = logger
	config.RolesByValue = map[string]auth.Role{}
	for value, roleName := range roleNames {
		if config.RolesByValue[value], err = auth.ParseRole(roleName); err != nil {
			return nil, fmt.Errorf("--oidc-role for %q: %w", value, err)
		}
	}
	roundTripper, err := transport.NewTransport(transport.TLSInfo{TrustedCAFile: o.oidcAuthorityPath}, oidcTimeout)
	if err != nil {
		return nil, fmt.Errorf("--oidc-ca-file: %w", err)
	}
	roundTripper.Proxy = externalproxy.Select
	config.HTTPClient = &http.Client{Transport: roundTripper, Timeout: oidcTimeout}
	return auth.NewOIDC(config)
}
