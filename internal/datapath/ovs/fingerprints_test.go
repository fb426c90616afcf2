package ovs_test

import (
	"slices"
	"syscall"
	"testing"

	"github.com/curiocloud/hoptrace/agent/conformance"
)

func TestFullPacketSocketMakesFingerprintsIncomplete(t *testing.T) {
	t.Parallel()
	// The socket's buffer of 16 MiB holds fewer copies.
	const packetCount = 30000
	f, checks := startFixture(t), conformance.ListChecks(conformance.Features{LossyLogs: true, Fingerprints: true})
	f.AllowLoss() // The burst overflows the switch's socket too.
	f.loseLogs = func(isLosing bool) error {
		if !isLosing {
			return f.Agent.SendSignal(syscall.SIGCONT)
		}
		err, frame := f.Agent.Pause(), conformance.SilentDrop.BuildFrame(0)
		for index := 0; index < packetCount && err == nil; index++ {
			err = f.SendFromTunnel(nil, frame)
		}
		return err
	}
	checks[slices.IndexFunc(checks, func(check conformance.Check) bool { return check.Name == "LostFingerprints" })].Run(t, f)
}
