package web

import (
	"maps"
	"net/http"
	"net/url"
	"strings"

	"connectrpc.com/connect"

	"github.com/curiocloud/hoptrace/internal/verdict/explain"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

type checkPage struct {
	frame
	Query url.Values
	// Result is nil until the form has been submitted. NextURL is empty on the last page.
	Result   *pb.CheckSwitchesResponse
	Summary  string
	Findings []*explain.CheckFinding
	NextURL  string
}

// showCheck checks one page of switches once its form has been submitted.
func (s *server) showCheck(writer http.ResponseWriter, request *http.Request) error {
	page := checkPage{frame: newFrame(request, "Check", "check"), Query: request.Form}
	if !request.Form.Has("vm") && !request.Form.Has("switches") {
		render(s, writer, http.StatusOK, "check", page)
		return nil
	}
	response, err := s.service.CheckSwitches(request.Context(), connect.NewRequest(&pb.CheckSwitchesRequest{
		Vm: strings.TrimSpace(request.Form.Get("vm")), PageToken: request.Form.Get("page"),
		SwitchIds: strings.Fields(strings.ReplaceAll(request.Form.Get("switches"), ",", " ")),
	}))
	if err != nil {
		render(s, writer, page.fail(err), "check", &page)
		return nil
	}
	page.Result, page.Summary, page.Findings = response.Msg, explain.SummarizeChecks(response.Msg.GetChecks()), explain.GroupLimitations(response.Msg.GetChecks())
	if token := response.Msg.GetNextPageToken(); token != "" {
		next := maps.Clone(request.Form)
		next.Set("page", token)
		page.NextURL = "/check?" + next.Encode()
	}
	render(s, writer, http.StatusOK, "check", page)
	return nil
}
