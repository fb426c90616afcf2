package daemon

import (
	"errors"
	"strconv"
	"strings"
	"time"
)

// validityFlag is a positive duration, which may be given in days.
type validityFlag time.Duration

func (*validityFlag) Type() string { return "duration" }

func (v *validityFlag) String() string {
	if *v == 0 {
		return "0"
	}
	return time.Duration(*v).String()
}

func (v *validityFlag) Set(text string) error {
	if dayCount, err := strconv.ParseUint(strings.TrimSuffix(text, "d"), 10, 16); err == nil && strings.HasSuffix(text, "d") {
		text = strconv.FormatUint(24*dayCount, 10) + "h"
	}
	duration, err := time.ParseDuration(text)
	if err != nil || duration <= 0 {
		return errors.New("expected a positive duration such as 30m, 8h or 90d")
	}
	*v = validityFlag(duration)
	return nil
}
