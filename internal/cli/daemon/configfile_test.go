package daemon

import (
	"fmt"
	"strings"
	"testing"

	"github.com/spf13/pflag"
)

func TestApplyConfig(t *testing.T) {
	for _, test := range []struct{ content, flagName, expected string }{
		{"\ufeff# comment\r\n\r\nname: 007 # note\r\n", "name", "007"},
		{"---\nMax_Packet_Cap: 500\n", "max-packet-cap", "500"},
		{"# only a comment\n", "log-level", "info"},
		{"", "log-level", "info"},
		{"pprof: true", "pprof", "true"},
		{"api-address: ':7443'", "api-address", ":7443"},
		{"log-format: json", "log-format", "text"}, // The command line takes precedence.
		{"initial-cluster: a=h:1,b=h:2", "initial-cluster", "[a=h:1,b=h:2]"},
		{"initial-cluster: [a=h:1, b=h:2]", "initial-cluster", "[a=h:1,b=h:2]"},
		{"initial-cluster:\n  a: h:1\n  b: '[::1]:2'", "initial-cluster", "[a=h:1,b=[::1]:2]"},
		{"oidc-role:\n  cn=sre,dc=example: admin", "oidc-role", `["cn=sre,dc=example=admin"]`},
		{"name: a\nretension: 1h", "", `line 2: key "retension": unknown key`},
		{"config: other.yaml", "", "unknown key"},
		{"retention: 30", "", `invalid argument "30" for "--retention"`},
		{"name: [a, b]", "", "expected a string, number or boolean"},
		{"name:", "", "expected a string, number or boolean"},
		{"name: a\nname: b", "", "already defined"},
		{"log-level: warn\nlog_level: info", "", "already set"},
		{"- name", "", "expected a mapping"},
	} {
		flags := newControllerCommand().Flags()
		if err := flags.Set("log-format", "text"); err != nil {
			t.Fatal(err)
		}
		err := applyConfig(flags, []byte(test.content))
		if test.flagName == "" && !strings.Contains(fmt.Sprint(err), test.expected) {
			t.Errorf("%q: error is %v, expected %q", test.content, err, test.expected)
		}
		if flag := flags.Lookup(test.flagName); flag != nil && (err != nil || flag.Value.String() != test.expected) {
			t.Errorf("%q: value is %s with error %v, expected %s", test.content, flag.Value, err, test.expected)
		}
	}
}

func FuzzApplyConfig(f *testing.F) {
	f.Add("name: a\ninitial-cluster:\n  a: h:1\nstore-endpoints: [a, b]\n")
	f.Fuzz(func(t *testing.T, content string) {
		flags := newControllerCommand().Flags()
		_ = applyConfig(flags, []byte(content))
		flags.Visit(func(flag *pflag.Flag) {
			if flag.Name == configFlag {
				t.Fatalf("the file set --%s", configFlag)
			}
		})
	})
}
