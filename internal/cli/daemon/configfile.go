package daemon

import (
	"bytes"
	"fmt"
	"os"
	"strings"

	"github.com/goccy/go-yaml/ast"
	"github.com/goccy/go-yaml/parser"
	"github.com/spf13/pflag"
)

const configFlag = "config"

// applyConfigFile sets each flag that the command line has not set from the YAML mapping in the
// file at path. Keys are flag names. An unknown key is an error.
func applyConfigFile(flags *pflag.FlagSet, path string) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return fmt.Errorf("--%s: %w", configFlag, err)
	}
	if err := applyConfig(flags, content); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

func applyConfig(flags *pflag.FlagSet, content []byte) error {
	content = bytes.ReplaceAll(bytes.TrimPrefix(content, []byte("\ufeff")), []byte("\r\n"), []byte("\n"))
	file, err := parser.ParseBytes(content, 0)
	if err != nil {
		return err
	}
	appliedNames := map[string]bool{}
	for _, document := range file.Docs {
		if document.Body == nil {
			continue
		}
		mapping, isMapping := document.Body.(*ast.MappingNode)
		if !isMapping {
			return fmt.Errorf("the document is a %s, expected a mapping of flag names to values", document.Body.Type())
		}
		for _, setting := range mapping.Values {
			key := setting.Key.GetToken()
			if err := applySetting(flags, key.Value, setting.Value, appliedNames); err != nil {
				return fmt.Errorf("line %d: key %q: %w", key.Position.Line, key.Value, err)
			}
		}
	}
	return nil
}

func applySetting(flags *pflag.FlagSet, key string, node ast.Node, appliedNames map[string]bool) error {
	name := strings.ReplaceAll(strings.ToLower(key), "_", "-")
	flag := flags.Lookup(name)
	if flag == nil || name == configFlag || name == "help" {
		return fmt.Errorf("unknown key, expected the name of a flag other than --%s", configFlag)
	}
	if appliedNames[name] {
		return fmt.Errorf("--%s is already set in this file", name)
	}
	appliedNames[name] = true
	_, isList := flag.Value.(pflag.SliceValue)
	values, err := listValues(node, isList)
	if err != nil || flag.Changed {
		return err
	}
	for _, value := range values {
		if err := flags.Set(name, value); err != nil {
			return err
		}
	}
	return nil
}

// listValues returns scalars as they are written, so that a name such as 007 is not read as a
// number. If isList is set, a sequence gives its items and a mapping gives KEY=VALUE items.
func listValues(node ast.Node, isList bool) ([]string, error) {
	var values []string
	switch node := node.(type) {
	case *ast.StringNode, *ast.IntegerNode, *ast.FloatNode, *ast.BoolNode:
		return []string{node.GetToken().Value}, nil
	case *ast.SequenceNode:
		for index := 0; isList && index < len(node.Values); index++ {
			item, err := listValues(node.Values[index], false)
			if err != nil {
				return nil, err
			}
			values = append(values, item[0])
		}
	case *ast.MappingNode:
		for index := 0; isList && index < len(node.Values); index++ {
			item, err := listValues(node.Values[index].Value, false)
			if err != nil {
				return nil, err
			}
			values = append(values, node.Values[index].Key.GetToken().Value+"="+item[0])
		}
	}
	if len(values) == 0 {
		return nil, fmt.Errorf("the value is %q (%s), expected a string, number or boolean", strings.TrimSpace(node.String()), node.Type())
	}
	return values, nil
}

// parsePairs parses the KEY=VALUE items of the flag flagName. A key may contain "=".
func parsePairs(flagName, format string, items []string) (map[string]string, error) {
	pairs := make(map[string]string, len(items))
	for _, item := range items {
		index := strings.LastIndex(item, "=")
		if index <= 0 {
			return nil, fmt.Errorf("--%s has item %q, expected %s", flagName, item, format)
		}
		key := strings.TrimSpace(item[:index])
		if _, isDuplicate := pairs[key]; isDuplicate {
			return nil, fmt.Errorf("--%s has %q twice", flagName, key)
		}
		pairs[key] = strings.TrimSpace(item[index+1:])
	}
	return pairs, nil
}
