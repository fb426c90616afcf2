package controller

import (
	"log/slog"
	"testing"

	"connectrpc.com/connect"
)

func TestPanicOfARequestBecomesAnInternalError(t *testing.T) {
	c := &Controller{config: Config{Logger: slog.New(slog.DiscardHandler)}}
	if _, err := callRecovering(c, func() (int, error) { panic("defect") }); connect.CodeOf(err) != connect.CodeInternal {
		t.Errorf("err = %v, expected the code internal", err)
	}
}
