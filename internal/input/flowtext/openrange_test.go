package flowtext

import (
	"reflect"
	"testing"
)

func TestOpenPortRangeIsNotOnePort(t *testing.T) {
	const rule = "iptables -A FORWARD -s 10.0.1.5 -d 10.0.2.9 -p tcp "
	for open, closed := range map[string]string{
		"--sport 1024: --dport 443": "--sport 1024:65535 --dport 443", "--dport :1023 -j DROP": "--dport 0:1023 -j DROP",
		"--sport 1024: --dport :1023": "--sport 1024:65535 --dport 0:1023", "--destination-port 1000:": "--destination-port 1000:65535",
		`--sport "1024:" --dport 443`: `--sport "1024:65535" --dport 443`, "--dport ':1023'": "--dport '0:1023'", "--dport ssh:": "--dport ssh:65535",
		"--dport=1000:": "--dport=1000:65535", "-m multiport --dports 22,1000:": "-m multiport --dports 22,1000:65535",
	} {
		actual, actualError := Parse(rule + open)
		if expected, expectedError := Parse(rule + closed); !reflect.DeepEqual(actual, expected) || (actualError == nil) != (expectedError == nil) {
			t.Errorf("%s gives %v, %v, expected %v, %v", open, actual, actualError, expected, expectedError)
		}
	}
	for _, text := range []string{"tcp 10.0.1.5 -> 10.0.2.9:1024 and above", "tcp 10.0.1.5 -> 10.0.2.9:1023 or lower"} {
		if result, err := Parse(text); err == nil {
			t.Errorf("%s gives %v, expected a refusal", text, result)
		}
	}
}
