package web

import (
	"net/http"
	"net/url"
	"time"

	"connectrpc.com/connect"

	"github.com/curiocloud/hoptrace/internal/cli/client"
	"github.com/curiocloud/hoptrace/internal/controller/web/drawing"
	"github.com/curiocloud/hoptrace/internal/input/requesttext"
	"github.com/curiocloud/hoptrace/internal/verdict/explain"
)

type dropsPage struct {
	frame
	Query   url.Values
	Notices []string
	// Nonce is as in formPage.
	Nonce, Caveat string
	Histories     []dropsSection
}

type dropsSection struct {
	*explain.Drops
	Plot *drawing.DropPlot
}

// showDrops reads the drop histories once the query has a VM or a switch.
func (s *server) showDrops(writer http.ResponseWriter, request *http.Request) error {
	page := &dropsPage{
		frame: newFrame(request, "Drops", "drops"), Query: request.Form, Notices: describeIgnoredParameters(request.Form, requesttext.DropsFieldNames...),
		Nonce: client.NewIdempotencyKey(), Caveat: explain.DropsCaveat,
	}
	status := http.StatusOK
	if request.Form.Has("vm") || request.Form.Has("switch") {
		if err := s.readDrops(request, page); err != nil {
			status = page.fail(err)
		}
	}
	render(s, writer, status, "drops", page)
	return nil
}

func (s *server) readDrops(request *http.Request, page *dropsPage) error {
	message, err := requesttext.ParseDrops(request.Form.Get, time.Now())
	if err != nil {
		return markInvalid(err)
	}
	response, err := s.service.ListDrops(request.Context(), connect.NewRequest(message))
	if err != nil {
		return err
	}
	for _, history := range response.Msg.GetHistories() {
		drops := explain.DescribeDrops(history)
		page.Histories = append(page.Histories, dropsSection{drops, drawing.NewDropPlot(drops)})
	}
	return nil
}
