package ovs_test

import (
	"crypto/subtle"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/curiocloud/hoptrace/agent/conformance"
	"github.com/curiocloud/hoptrace/mark"
)

// findSimilarMarks returns the marks of two traces that agree in every bit which incrementing the hop index changes.
func findSimilarMarks() [2]mark.Mark {
	changedBits := make([]byte, mark.Size)
	subtle.XORBytes(changedBits, mark.Mark{HopIndex: 2}.Append(nil), mark.Mark{HopIndex: 3}.Append(nil))
	marksByBits := map[string]mark.Mark{}
	for candidate := (mark.Mark{Tag: 1, HopIndex: 2}); ; candidate.Tag++ {
		encoded := candidate.Append(nil)
		for index := range encoded {
			encoded[index] &= changedBits[index]
		}
		if earlier, found := marksByBits[string(encoded)]; found {
			return [2]mark.Mark{earlier, candidate}
		}
		marksByBits[string(encoded)] = candidate
	}
}

// expectOwnMarks checks that no packet gets the mark of another, as it does if they share a datapath flow.
func (f *fixture) expectOwnMarks(t *testing.T) {
	for _, sent := range findSimilarMarks() {
		requireSuccess(t, f.SendFromTunnel(sent.Append(nil), conformance.ToTunnel.BuildFrame(0)))
		select {
		case output := <-f.Outputs():
			if forwarded, err := mark.Parse(output.Mark); err != nil || forwarded.Tag != sent.Tag {
				t.Errorf("the packet with tag %d left with tag %d (error %v)", sent.Tag, forwarded.Tag, err)
			}
		case <-time.After(30 * time.Second):
			t.Fatalf("the packet with tag %d was not forwarded", sent.Tag)
		}
	}
}

func TestUnarmedSwitchKeepsEachMark(t *testing.T) {
	t.Parallel()
	f := startFixture(t, "--arm-ahead=false")
	waitUntil(t, "the agent serves collectors", func() bool { return strings.Contains(f.ReadAgentLog(), "serving collectors") })
	f.expectOwnMarks(t)
}

func TestSwitchKeepsEachMarkBeforeTheBaseFlowsAreInstalled(t *testing.T) {
	f := startSwitch(t)
	programPath, err := exec.LookPath("ovs-ofctl")
	directory := t.TempDir()
	script := fmt.Sprintf("#!/bin/sh\ncase \"$*\" in *add-flows*) echo injected failure >&2; exit 1;; esac\nexec %s \"$@\"\n", programPath)
	requireSuccess(t, err, os.WriteFile(filepath.Join(directory, "ovs-ofctl"), []byte(script), 0o700))
	t.Setenv("PATH", directory+string(os.PathListSeparator)+os.Getenv("PATH"))
	f.startAgent(t)
	waitUntil(t, "the agent has failed to add its flows", func() bool { return strings.Contains(f.ReadAgentLog(), "injected failure") })
	f.expectOwnMarks(t)
}

func TestDeletedFlowsAreRestoredBeforeTheRenewal(t *testing.T) {
	t.Parallel()
	f := startFixture(t, "--rule-timeout=1h")
	f.observeFrames(t)
	f.runFlowCommand(t, "del-flows", "cookie=0x686f707472616365/-1")
	waitUntil(t, "the agent has restored its flows", func() bool { return f.runFlowCommand(t, "dump-flows", "table=240") != "" })
	f.expectOwnMarks(t)
}

func TestEachDeletedHookIsRestoredBeforeTheRenewal(t *testing.T) {
	t.Parallel()
	f := startFixture(t, "--rule-timeout=1h")
	f.observeFrames(t)
	for _, hook := range []string{"table=240", "table=241"} {
		f.runFlowCommand(t, "del-flows", hook)
		waitUntil(t, "the agent has restored "+hook, func() bool { return f.runFlowCommand(t, "dump-flows", hook) != "" })
	}
	f.expectOwnMarks(t)
}

// The switch may then give a packet the mark of an earlier one. The collector detects that by the hop index.
func TestMarkKeepsItsHopIndexAfterTheAgentsFlowsAreDeleted(t *testing.T) {
	t.Parallel()
	f := startWithKilledAgent(t)
	f.runFlowCommand(t, "del-flows", "cookie=0x686f707472616365/-1")
	pair := findSimilarMarks()
	for _, sent := range slices.Repeat(pair[:], 5) {
		requireSuccess(t, f.SendFromTunnel(sent.Append(nil), conformance.ToTunnel.BuildFrame(0)))
		if forwarded, err := mark.Parse(f.receiveOutput(t).Mark); err != nil || !slices.Contains(pair[:], forwarded) {
			t.Fatalf("the forwarded mark is %+v with the error %v, expected one of %+v", forwarded, err, pair)
		}
	}
}
