package client

import (
	"cmp"
	"crypto/tls"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/spf13/pflag"

	"github.com/curiocloud/hoptrace/internal/security/pki"
)

// Flags are the command-line flags and environment variables by which a command reaches the API.
type Flags struct {
	servers, caFile, tokenFile string
	retryTimeout               time.Duration
}

// Register adds the flags to set.
func (f *Flags) Register(set *pflag.FlagSet) {
	set.StringVar(&f.servers, "server", "", "controllers' API addresses, as `host:port,...` (default $HOPTRACE_SERVER)")
	set.StringVar(&f.caFile, "ca-file", "", "PEM `file` of the cluster's certificate authority (default $HOPTRACE_CA_FILE, or the system's)")
	set.StringVar(&f.tokenFile, "token-file", "", "`file` that holds the API token (default: the token in $HOPTRACE_TOKEN)")
	set.DurationVar(&f.retryTimeout, "retry-timeout", 15*time.Second, "how long a request is retried when no controller answers; 0 for no limit")
}

// LoadConfig reads the environment and the files that the flags name.
func (f *Flags) LoadConfig() (Config, error) {
	config := Config{TLS: &tls.Config{MinVersion: tls.VersionTLS12}, RetryTimeout: f.retryTimeout}
	config.Servers = strings.Fields(strings.ReplaceAll(cmp.Or(f.servers, os.Getenv("HOPTRACE_SERVER")), ",", " "))
	if len(config.Servers) == 0 {
		return Config{}, errors.New("no server is set: pass --server host:port,... or set HOPTRACE_SERVER")
	}
	if caFile := cmp.Or(f.caFile, os.Getenv("HOPTRACE_CA_FILE")); caFile != "" {
		encoded, err := os.ReadFile(caFile)
		if err != nil {
			return Config{}, fmt.Errorf("read --ca-file: %w", err)
		}
		if config.TLS, err = pki.NewAPIClientConfig(encoded); err != nil {
			return Config{}, fmt.Errorf("--ca-file %s: %w", caFile, err)
		}
	}
	token := os.Getenv("HOPTRACE_TOKEN")
	if f.tokenFile != "" {
		encoded, err := os.ReadFile(f.tokenFile)
		if err != nil {
			return Config{}, fmt.Errorf("read --token-file: %w", err)
		}
		token = strings.TrimPrefix(string(encoded), "\ufeff")
	}
	switch words := strings.Fields(token); len(words) {
	case 0:
		return Config{}, errors.New("no token is set: pass --token-file or set HOPTRACE_TOKEN")
	case 1:
		config.Token = words[0]
		return config, nil
	default:
		return Config{}, fmt.Errorf("the token in --token-file or HOPTRACE_TOKEN has %d words, expected the token alone", len(words))
	}
}
