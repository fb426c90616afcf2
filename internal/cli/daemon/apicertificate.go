package daemon

import (
	"crypto/tls"
	"fmt"

	"github.com/spf13/pflag"

	"github.com/curiocloud/hoptrace/internal/security/pki"
)

type apiCertificateOptions struct{ certificatePath, keyPath string }

func (o *apiCertificateOptions) register(flags *pflag.FlagSet) {
	flags.StringVar(&o.certificatePath, "api-certificate-file", "", "PEM `file` with a certificate of your own authority, which the API serves under its DNS names (default: only node.pem)")
	flags.StringVar(&o.keyPath, "api-key-file", "", "PEM `file` with the key of --api-certificate-file")
}

// newServerConfig returns the TLS configuration of the API's listener.
func (o *apiCertificateOptions) newServerConfig(node *pki.Credentials) (*tls.Config, error) {
	if o.certificatePath == "" && o.keyPath == "" {
		return node.APIServerConfig(), nil
	}
	certificate, err := pki.LoadAPICertificate(o.certificatePath, o.keyPath, node)
	if err != nil {
		return nil, fmt.Errorf("--api-certificate-file is %q and --api-key-file is %q: %w", o.certificatePath, o.keyPath, err)
	}
	return certificate.ServerConfig(), nil
}
