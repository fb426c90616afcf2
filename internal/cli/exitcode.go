package cli

import (
	"fmt"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// The exit codes.
const (
	exitSuccess      = 0
	exitFailure      = 1
	exitInvalidInput = 2
	exitDenied       = 3
	exitDropped      = 4
	exitInconclusive = 5
	exitUnsupported  = 6
	exitInterrupted  = 130
)

const exitCodeHelp = `Exit codes: 0 no_loss, 3 denied, 4 dropped, 5 inconclusive; 1 failure, 2 invalid input, 130 interrupted.`

// exitError ends the program with code. A nil cause prints nothing.
type exitError struct {
	code  int
	cause error
}

func (e *exitError) Error() string {
	if e.cause == nil {
		return fmt.Sprintf("exit code %d", e.code)
	}
	return e.cause.Error()
}

func (e *exitError) Unwrap() error { return e.cause }

func markInvalid(err error) error {
	if err == nil {
		return nil
	}
	return &exitError{exitInvalidInput, err}
}

// exitWithOutcome returns the error that makes the program exit with the code of outcome.
func exitWithOutcome(outcome pb.Outcome) error {
	switch outcome {
	case pb.Outcome_denied:
		return &exitError{code: exitDenied}
	case pb.Outcome_dropped:
		return &exitError{code: exitDropped}
	case pb.Outcome_inconclusive:
		return &exitError{code: exitInconclusive}
	default:
		return nil
	}
}
