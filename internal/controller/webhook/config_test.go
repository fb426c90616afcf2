package webhook

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/curiocloud/hoptrace/internal/testutil/testrequire"
)

const testSecret = "whsec_MfKQ9r8GKYqrTwjUPD8ILPZIo2LaLaSw"

func loadTestFile(t *testing.T, content string) ([]*Destination, error) {
	directory := t.TempDir()
	for name, text := range map[string]string{"webhooks.yaml": content, "secret": "\ufeff" + testSecret + "\r\n", "short": "c2hvcnQ="} {
		testrequire.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte(text), 0o600))
	}
	return LoadDestinations(filepath.Join(directory, "webhooks.yaml"))
}

func TestFileFromAnotherSystemLoads(t *testing.T) {
	destinations, err := loadTestFile(t, "\ufeffwebhooks:\r\n  - name: tickets\r\n    url: http://[::1]:80/a\r\n    secret_file: secret\r\n    tenants: [\"007\"]\r\n")
	if err != nil || len(destinations) != 1 || destinations[0].Tenants[0] != "007" || len(destinations[0].Events) != 2 {
		t.Errorf("destinations = %v with error %v, expected one for tenant 007 with both events", destinations, err)
	}
}

func TestInvalidFileIsRefusedWithoutItsURL(t *testing.T) {
	const valid = "name: a, url: https://example.com/hidden, secret_file: secret"
	for entries, expectedText := range map[string]string{
		"{" + valid + ", tenant: acme}":                            `unknown field "tenant"`,
		"{" + valid + ", tenants: []}":                             "tenants is empty",
		"{" + valid + ", tenants: [a, 004711]}":                    "tenants has a value that YAML reads as 2505",
		"{" + valid + ", tenants: [True]}":                         "put it in quotes",
		"{" + valid + ", tenants: null}":                           "tenants is empty",
		"{" + valid + ", events: [drop]}":                          `events has "drop"`,
		"{" + valid + ", outcomes: [lost]}":                        `outcomes has "lost"`,
		"{" + valid + ", ca_file: secret}":                         "has no PEM certificate",
		"{" + valid + "}, {" + valid + "}":                         `webhook 2: name is "a", as for an earlier webhook`,
		"null":                                                     "it is empty",
		"{name: a/b}":                                              `name is "a/b"`,
		"{name: a, url: https://example.com}":                      "secret_file is absent",
		"{name: a, url: http://example.com/hidden}":                "url is invalid",
		"{name: a, url: https://example.com, secret_file: short}":  "expected 24 or more bytes",
		"{name: a, url: https://example.com, secret_file: absent}": "no such file",
	} {
		_, err := loadTestFile(t, "webhooks: ["+entries+"]")
		if err == nil || !strings.Contains(err.Error(), expectedText) || strings.Contains(err.Error(), "hidden") {
			t.Errorf("%s: error = %v, expected %q and no URL", entries, err, expectedText)
		}
	}
}
