package ovs

import (
	"os"
	"strings"
	"testing"
	"time"
)

func TestCommandRejectsInvalidFlags(t *testing.T) {
	for flag, expectedText := range map[string]string{
		"--first-table=247": "--first-table is 247, expected 1 to 246", "--register-index=16": "--register-index is 16",
		"--metadata-index=-1": "--metadata-index is -1", "--rule-timeout=1s": "--rule-timeout is 1s",
		"--peers-file=missing": "read --peers-file", "--listen-address=7444": `--listen-address is "7444"`,
	} {
		command := NewCommand()
		command.SilenceErrors, command.SilenceUsage = true, true
		command.SetArgs([]string{
			"--switch-id=s", "--certificate-directory=d", "--listen-address=127.0.0.1:0", "--underlay-interface=eth0",
			"--peers-file=" + os.DevNull, flag,
		})
		if err := command.Execute(); err == nil || !strings.Contains(err.Error(), expectedText) {
			t.Errorf("%s: the error is %v, expected %q in it", flag, err, expectedText)
		}
	}
}

func TestFindUnhookedOutput(t *testing.T) {
	p := pipeline{firstTable: 240, metadataIndex: 6}
	for line, expectedViolation := range map[string]bool{
		"table=2, ip actions=set_field:0x2->reg15,resubmit(,241),output:2":                  false,
		"in_port=LOCAL actions=resubmit(,241),IN_PORT,move:NXM_OF_IN_PORT[]->NXM_NX_REG0[]": false,
		"actions=set_field:0x1->tun_metadata60,drop":                                        false,
		"cookie=0x686f707472616365, table=245, tun_metadata6 actions=controller(id=26740)":  false,
		"actions=NORMAL": true,
		"actions=resubmit(,241),output:2,output:3":                      true,
		"actions=resubmit(,240),clone(output:NXM_NX_REG1[])":            true,
		"actions=write_actions(output:2)":                               true,
		"actions=controller(pause)":                                     true,
		"actions=delete_field:tun_metadata6":                            true,
		"group_id=1,type=select,bucket=actions=drop,bucket=actions=ALL": true,
	} {
		if violation := p.findUnhookedOutput(" " + line + "\n"); (violation == line) != expectedViolation {
			t.Errorf("findUnhookedOutput(%q) = %q, expected a violation: %t", line, violation, expectedViolation)
		}
	}
}

// A repeated mark is received before it is counted. It must not cancel a message that was counted and lost.
func TestLaggingCountDoesNotHideLoss(t *testing.T) {
	var detector lossDetector
	key := logKey{hook: denyHook}
	detector.countMessage(key)
	if detector.compareCounts(1, 10, 0); detector.mayHaveLostSince(10) {
		t.Fatal("one message counted and received is reported as a loss")
	}
	detector.countMessage(key)
	if detector.compareCounts(2, 20, 0); !detector.mayHaveLostSince(20) || detector.mayHaveLostSince(22) {
		t.Errorf("the last loss is in round %d, expected 20", detector.lastLossRound)
	}
}

func TestTimestampsAreOnlyBoundsAfterClockStep(t *testing.T) {
	origin := time.Unix(1000, 0)
	converter := timeConverter{origin: origin, stepTime: 5 * time.Second}
	if lower, upper := converter.convert(origin.Add(7*time.Second), 6*time.Second, 8*time.Second); lower != 7*time.Second || upper != lower {
		t.Errorf("after the step the bounds are %s and %s, expected 7s", lower, upper)
	}
	if lower, upper := converter.convert(origin.Add(7*time.Second), 4*time.Second, 8*time.Second); lower != 4*time.Second || upper != 8*time.Second {
		t.Errorf("across the step the bounds are %s and %s, expected 4s and 8s", lower, upper)
	}
}
