package web

import (
	"net/http"

	"connectrpc.com/connect"

	"github.com/curiocloud/hoptrace/internal/verdict/explain"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

type cancellationPage struct {
	frame
	TracePath string
	// Retries says that the page submits the cancellation again when the trace can be read.
	Retries bool
}

func (s *server) cancelTrace(writer http.ResponseWriter, request *http.Request) error {
	id := request.PathValue("id")
	if _, err := s.service.CancelTrace(request.Context(), connect.NewRequest(&pb.CancelTraceRequest{Id: id})); err != nil {
		s.showPendingCancellation(writer, request, err)
		return nil
	}
	http.Redirect(writer, request, formatTracePath(id)+"?cancellation=stored", http.StatusSeeOther)
	return nil
}

// showPendingCancellation says that the cancellation in request has failed with err.
func (s *server) showPendingCancellation(writer http.ResponseWriter, request *http.Request, err error) {
	page := cancellationPage{frame: newFrame(request, "Cancellation not confirmed", ""), TracePath: formatTracePath(request.PathValue("id"))}
	status := page.fail(err)
	page.Retries = status == http.StatusServiceUnavailable
	render(s, writer, status, "cancellation", page)
}

// describeCancellation returns the notice for state, the value of the query parameter cancellation, or "".
func describeCancellation(state string, trace *pb.Trace) string {
	switch {
	case state == "stored":
		return explain.DescribeCancellation(trace)
	case state == "unauthenticated" && trace.GetVerdict().GetEndCause() != pb.EndCause_cancel_requested:
		return "The trace was not cancelled, because the session had ended."
	default:
		return ""
	}
}
