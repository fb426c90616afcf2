package daemon_test

import (
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/curiocloud/hoptrace/internal/cli"
	"github.com/curiocloud/hoptrace/internal/testutil/testrequire"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func TestPlaybookCoversAlertsAndReasonsWithValidCommands(t *testing.T) {
	content, err := os.ReadFile("../../../docs/playbook.md")
	testrequire.NoError(t, err)
	playbook := string(content)
	for _, rule := range listAlertRules(t) {
		if !strings.Contains(playbook, "`"+rule.Alert+"`") {
			t.Errorf("the playbook lacks the alert %s", rule.Alert)
		}
	}
	for number, reason := range pb.InconclusiveReason_name {
		if number != 0 && !strings.Contains(playbook, "`"+reason+"`") {
			t.Errorf("the playbook lacks the reason %s", reason)
		}
	}
	commandLines := regexp.MustCompile("`hoptrace ([^`]+)`").FindAllStringSubmatch(playbook, -1)
	if len(commandLines) == 0 {
		t.Fatal("the playbook has no commands")
	}
	for _, commandLine := range commandLines {
		words := regexp.MustCompile(`'[^']*'|\S+`).FindAllString(commandLine[1], -1)
		command, arguments, err := cli.NewRootCommand().Find(words)
		if err == nil {
			err = command.ParseFlags(arguments)
		}
		if err == nil {
			err = command.ValidateArgs(command.Flags().Args())
		}
		if err == nil {
			err = command.ValidateRequiredFlags()
		}
		if err != nil {
			t.Errorf("%s: %v", commandLine[0], err)
		}
	}
}
