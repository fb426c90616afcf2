package evidence

import (
	"testing"

	"github.com/curiocloud/hoptrace/internal/input/flowtext"
)

func TestWildcardNarrowsToAServiceAndThenToAConnection(t *testing.T) {
	for _, test := range []struct{ wildcard, connection, expected string }{
		{"any 10.0.0.1 -> *", "tcp 10.0.0.1:50000 -> 10.0.0.2:443", "tcp 10.0.0.1:* -> 10.0.0.2:443"},
		{"any 10.0.0.1 -> *", "udp 10.0.0.1:53 -> 10.0.0.2:50000", "udp 10.0.0.1:53 -> 10.0.0.2:*"},
		{"any 10.0.0.1 -> *", "icmp 10.0.0.1 -> 10.0.0.2", "icmp 10.0.0.1 -> 10.0.0.2"},
		{"tcp * -> 10.0.0.2:50051", "tcp 10.0.0.1:40000 -> 10.0.0.2:50051", "tcp 10.0.0.1:* -> 10.0.0.2:50051"},
		{"tcp 10.0.0.1 -> 10.0.0.2:443", "tcp 10.0.0.1:50000 -> 10.0.0.2:443", "tcp 10.0.0.1:50000 -> 10.0.0.2:443"},
	} {
		wildcard, wildcardError := flowtext.Parse(test.wildcard)
		connection, connectionError := flowtext.Parse(test.connection)
		if actual := narrowWildcard(wildcard.Selector, connection.Selector.FirstTuple()); wildcardError != nil || connectionError != nil || actual.String() != test.expected {
			t.Errorf("%s narrows %s to %s (errors %v, %v), expected %s", test.connection, test.wildcard, actual, wildcardError, connectionError, test.expected)
		}
	}
}
