package web_test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/curiocloud/hoptrace/internal/testutil/apitest"
)

func TestCheckPageShowsEachLimitationAsText(t *testing.T) {
	s := newSite()
	if response := s.send(apitest.TracerToken, "/check", nil); strings.Contains(response.Body.String(), "check-summary") {
		t.Error("the page has checked the switches before its form was submitted")
	}
	assertResponse(t, s.send(apitest.TracerToken, "/check?vm=", nil), http.StatusOK, "1 can be traced in full", "one page of 2 switches", "page=host-1")
	assertResponse(t, s.send(apitest.TracerToken, "/check?vm=&page=host-1", nil), http.StatusOK, "not traceable", `host-2: &lt;refused&gt;\x1b`, "Start the agent.")
}
