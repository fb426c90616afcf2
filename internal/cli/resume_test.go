package cli

import "testing"

func TestWatchOfAHiddenTraceSaysHowToResume(t *testing.T) {
	useService(t)
	run(t, "watch", "absent").assert(t, exitInvalidInput, "resume with another token: hoptrace watch absent")
}
