package web_test

import (
	"net/http"
	"net/url"
	"testing"

	"github.com/curiocloud/hoptrace/internal/testutil/apitest"
)

func TestRerunFormKeepsTheLinesOfANote(t *testing.T) {
	const note, shownNote = "ticket 4711\nurgent\r\nagain", "ticket 4711 urgent again"
	for _, test := range []struct{ rerunID, submitted, expected string }{
		{"trace-1", shownNote, note}, {"trace-1", "ticket 4712", "ticket 4712"}, {"trace-1", "", ""}, {"absent", shownNote, shownNote},
	} {
		site := newSite()
		form := url.Values{"vm": {"denied"}, "nic": {"eth1"}, "flow": {exampleFlow}, "note": {note}}
		site.send(apitest.TracerToken, "/traces", form)
		for _, path := range []string{"/?rerun=trace-1", "/?note=" + url.QueryEscape(note)} {
			assertResponse(t, site.send(apitest.TracerToken, path, nil), http.StatusOK, `name="note" value="`+shownNote+`"`)
		}
		form.Set("rerun", test.rerunID)
		form.Set("note", test.submitted)
		site.send(apitest.TracerToken, "/traces", form)
		if requests := site.service.ListRequests(); len(requests) != 2 || requests[1].GetNote() != test.expected {
			t.Errorf("%q gives the requests %v, expected a second with the note %q", test, requests, test.expected)
		}
	}
}
