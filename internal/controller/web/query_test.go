package web_test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/curiocloud/hoptrace/internal/testutil/apitest"
)

func TestNoQueryParameterIsSilentlyIgnored(t *testing.T) {
	site := newSite()
	for _, test := range []struct {
		path     string
		status   int
		expected string
	}{
		{
			"/?protocol=tcp&source_address=10.0.1.5&destination_address=10.0.2.9&destination_port=443", http.StatusOK,
			">protocol=tcp source_address=10.0.1.5 destination_address=10.0.2.9 destination_port=443</textarea>",
		},
		{"/?source_address=10.0.1.5", http.StatusOK, ">source_address=10.0.1.5</textarea>"},
		{"/?flow=tcp+10.0.1.5+10.0.2.9&destination_port=443", http.StatusBadRequest, "both flow and destination_port=443"},
		{"/?destination_port=80&destination_port=443", http.StatusOK, "ignored: further values of destination_port"},
		{"/?vm=denied&dport=443", http.StatusOK, "ignored: dport"},
		{"/?rerun=denied&note=4711", http.StatusOK, "ignored: note"},
		{"/traces?source_address=10.0.1.5", http.StatusOK, "ignored: source_address"},
		{"/incidents?tenant=a", http.StatusOK, "ignored: tenant"},
	} {
		assertResponse(t, site.send(apitest.TracerToken, test.path, nil), test.status, test.expected)
	}
	for _, path := range []string{
		"/?vm=denied&note=4711", "/?rerun=denied", "/incidents?period=2h", "/traces?vm=denied&tenant=a&switch=s&submitter=s&note=n&outcome=denied&since=2h&until=1h",
	} {
		if body := site.send(apitest.TracerToken, path, nil).Body.String(); strings.Contains(body, "were ignored") {
			t.Errorf("%s reports an ignored parameter, expected none", path)
		}
	}
}
