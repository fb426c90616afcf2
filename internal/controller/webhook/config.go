package webhook

import (
	"bytes"
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net/netip"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/goccy/go-yaml"
	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// The values of pb.WebhookEvent.Type. A destination that gets verdicts also gets omissionEvent.
const (
	verdictEvent  = "verdict"
	incidentEvent = "incident"
	omissionEvent = "verdicts_omitted"
)

const (
	maxDestinationCount  = 32
	defaultMinTraceCount = 3
	// minSecretLength is that of 24 bytes in base64.
	minSecretLength = 32
)

var namePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,62}$`)

// Destination is one entry of the file of webhooks. docs/webhooks.md describes its keys.
type Destination struct {
	Name          string   `yaml:"name"`
	URL           string   `yaml:"url"`
	SecretFile    string   `yaml:"secret_file"`
	CAFile        string   `yaml:"ca_file"`
	Events        []string `yaml:"events"`
	Tenants       []string `yaml:"tenants"`
	Outcomes      []string `yaml:"outcomes"`
	MinTraceCount uint32   `yaml:"min_trace_count"`

	signer    *standardwebhooks.Webhook
	tlsConfig *tls.Config
}

// LoadDestinations reads and validates the file at path. Relative paths in it start at its directory.
func LoadDestinations(path string) ([]*Destination, error) {
	content, err := readText(path)
	if err != nil {
		return nil, err
	}
	var file struct {
		Webhooks []*Destination `yaml:"webhooks"`
	}
	if err := yaml.UnmarshalWithOptions([]byte(content), &file, yaml.Strict()); err != nil {
		return nil, fmt.Errorf("%s: %s", path, yaml.FormatError(err, false, false)) // The source may have a secret URL.
	}
	if len(file.Webhooks) > maxDestinationCount {
		return nil, fmt.Errorf("%s has %d webhooks, expected at most %d", path, len(file.Webhooks), maxDestinationCount)
	}
	// A key without a value decodes like an absent one, which for tenants would stand for all of them.
	var keys struct {
		Webhooks []map[string]any `yaml:"webhooks"`
	}
	if err := yaml.Unmarshal([]byte(content), &keys); err != nil {
		return nil, fmt.Errorf("%s: %s", path, yaml.FormatError(err, false, false))
	}
	for index, destination := range file.Webhooks {
		err := validateValues(keys.Webhooks[index])
		if err == nil {
			err = destination.load(filepath.Dir(path))
		}
		if err == nil && slices.ContainsFunc(file.Webhooks[:index], func(other *Destination) bool { return other.Name == destination.Name }) {
			err = fmt.Errorf("name is %q, as for an earlier webhook", destination.Name)
		}
		if err != nil {
			return nil, fmt.Errorf("%s: webhook %d: %w", path, index+1, err)
		}
	}
	return file.Webhooks, nil
}

func readText(path string) (string, error) {
	content, err := os.ReadFile(path)
	return strings.ReplaceAll(string(bytes.TrimPrefix(content, []byte("\ufeff"))), "\r\n", "\n"), err
}

func validateValues(values map[string]any) error {
	if len(values) == 0 {
		return errors.New("it is empty, expected a name, a url and a secret_file")
	}
	for key, value := range values {
		if list, isList := value.([]any); value == nil || isList && len(list) == 0 {
			return fmt.Errorf("%s is empty, expected a value or no such key", key)
		}
		// The decoder would format a number again, and turn 004711 into 2505.
		elements, isList := value.([]any)
		if !isList {
			elements = []any{value}
		}
		for _, element := range elements {
			if _, isText := element.(string); !isText && key != "min_trace_count" {
				return fmt.Errorf("%s has a value that YAML reads as %.40s, expected text; put it in quotes", key, fmt.Sprint(element))
			}
		}
	}
	return nil
}

// load validates d, sets its defaults, and reads the files that it names.
func (d *Destination) load(directory string) error {
	if !namePattern.MatchString(d.Name) {
		return fmt.Errorf("name is %.80q, expected 1 to 63 letters, digits, dots, hyphens or underscores", d.Name)
	}
	if !isAllowedURL(d.URL) {
		return errors.New("url is invalid, expected https://HOST/PATH, or http:// with a loopback address")
	}
	if d.Events == nil {
		d.Events = []string{verdictEvent, incidentEvent}
	}
	for _, event := range d.Events {
		if event != verdictEvent && event != incidentEvent {
			return fmt.Errorf("events has %.40q, expected %s or %s", event, verdictEvent, incidentEvent)
		}
	}
	for _, outcome := range d.Outcomes {
		if pb.Outcome_value[outcome] == 0 {
			return fmt.Errorf("outcomes has %.40q, expected denied, dropped, no_loss or inconclusive", outcome)
		}
	}
	d.MinTraceCount = cmp.Or(d.MinTraceCount, defaultMinTraceCount)
	return errors.Join(d.loadSecret(directory), d.loadAuthority(directory))
}

func isAllowedURL(text string) bool {
	parsed, err := url.Parse(text)
	if err != nil || parsed.Hostname() == "" {
		return false
	}
	address, _ := netip.ParseAddr(parsed.Hostname()) // A name gives the zero address.
	return parsed.Scheme == "https" || parsed.Scheme == "http" && (address.IsLoopback() || parsed.Hostname() == "localhost")
}

func resolvePath(directory, path string) string {
	if filepath.IsAbs(path) {
		return path
	}
	return filepath.Join(directory, path)
}

func (d *Destination) loadSecret(directory string) error {
	if d.SecretFile == "" {
		return errors.New("secret_file is absent, expected a file with the output of `openssl rand -base64 32`")
	}
	secret, err := readText(resolvePath(directory, d.SecretFile))
	if err != nil {
		return fmt.Errorf("secret_file: %w", err)
	}
	secret = strings.TrimPrefix(strings.TrimSpace(secret), "whsec_")
	if d.signer, err = standardwebhooks.NewWebhook(secret); err != nil || len(secret) < minSecretLength {
		return fmt.Errorf("secret_file %s is invalid, expected 24 or more bytes in base64", d.SecretFile)
	}
	return nil
}

func (d *Destination) loadAuthority(directory string) error {
	if d.CAFile == "" {
		return nil
	}
	certificates, err := readText(resolvePath(directory, d.CAFile))
	if err != nil {
		return fmt.Errorf("ca_file: %w", err)
	}
	d.tlsConfig = &tls.Config{RootCAs: x509.NewCertPool()}
	if !d.tlsConfig.RootCAs.AppendCertsFromPEM([]byte(certificates)) {
		return fmt.Errorf("ca_file %s has no PEM certificate", d.CAFile)
	}
	return nil
}
