package cli

import (
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"
)

// choice is a flag whose value is one of options, in any letter case.
type choice struct {
	value   string
	options []string
}

func (c *choice) String() string { return c.value }

func (c *choice) Type() string { return strings.Join(c.options, "|") }

func (c *choice) Set(text string) error {
	if !slices.Contains(c.options, strings.ToLower(text)) {
		return fmt.Errorf("expected one of %s", strings.Join(c.options, ", "))
	}
	c.value = strings.ToLower(text)
	return nil
}

func addChoiceFlag(command *cobra.Command, name, shorthand, usage, defaultValue string, options ...string) *choice {
	flag := &choice{defaultValue, options}
	command.Flags().VarP(flag, name, shorthand, usage)
	cobra.CheckErr(command.RegisterFlagCompletionFunc(name, cobra.FixedCompletions(options, cobra.ShellCompDirectiveNoFileComp)))
	return flag
}
