// Command mutation removes each premise of internal/verdict/proof, and each other evidence condition, in turn, and prints the tests that notice as a
// Markdown table. It changes no file: the compiler reads the mutated source through "go test -overlay". Run it from
// the root of the repository. Arguments select conditions by name.
package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"os/signal"
	"path"
	"path/filepath"
	"slices"
	"strings"
)

// stages are the arguments of "go test", the quickest first. A mutation goes on to the next only if it survives.
var stages = [][]string{
	{"./internal/verdict/fact", "./internal/verdict/proof", "./internal/verdict", "./internal/verdict/evidence"},
	{"./mark", "./agent", "./internal/collector/tracer"},
	{"-run=TestRegressions", "./internal/lab/simulation"},
	{"-run=TestRandomSchedules", "./internal/lab/simulation"},
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	err := runMutations(ctx, os.Stdout, os.Args[1:])
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "mutation:", err)
		os.Exit(1)
	}
}

func runMutations(ctx context.Context, output io.Writer, conditions []string) error {
	mutations, err := listMutations(".")
	if err != nil {
		return err
	}
	for _, condition := range conditions {
		if !slices.ContainsFunc(mutations, func(m mutation) bool { return m.condition == condition }) {
			return fmt.Errorf("no mutation has the condition %q", condition)
		}
	}
	if failedTests, err := runTests(ctx); err != nil || len(failedTests) > 0 {
		return errors.Join(fmt.Errorf("the tests must pass without a mutation; failed: %v", failedTests), err)
	}
	fmt.Fprintln(output, "| condition | mutation | tests that fail |\n|---|---|---|")
	var survivors error
	for _, m := range mutations {
		if len(conditions) > 0 && !slices.Contains(conditions, m.condition) {
			continue
		}
		failedTests, err := m.run(ctx)
		if err != nil {
			return fmt.Errorf("%s: %w", m.description, err)
		}
		if len(failedTests) == 0 {
			survivors = errors.Join(survivors, fmt.Errorf("no test fails when %s", m.description))
		}
		fmt.Fprintf(output, "| %s | %s | %s |\n", m.condition, m.description, strings.Join(failedTests, ", "))
	}
	return survivors
}

func listMutations(rootDirectory string) ([]mutation, error) {
	premiseMutations, err := listPremiseMutations(rootDirectory)
	return append(premiseMutations, sourceMutations...), err
}

// apply returns the mutated source of the repository at rootDirectory.
func (m *mutation) apply(rootDirectory string) ([]byte, error) {
	source, err := os.ReadFile(filepath.Join(rootDirectory, m.path))
	if err != nil {
		return nil, err
	}
	if count := bytes.Count(source, []byte(m.original)); count != 1 {
		return nil, fmt.Errorf("%s contains %q %d times, expected once", m.path, m.original, count)
	}
	return append(bytes.Replace(source, []byte(m.original), []byte(m.replacement), 1), m.suffix...), nil
}

// run returns the tests that fail under m.
func (m *mutation) run(ctx context.Context) ([]string, error) {
	source, err := m.apply(".")
	if err != nil {
		return nil, err
	}
	directory, err := os.MkdirTemp("", "mutation")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(directory)
	sourcePath, overlayPath := filepath.Join(directory, "mutated.go"), filepath.Join(directory, "overlay.json")
	overlay, err := json.Marshal(struct{ Replace map[string]string }{map[string]string{m.path: sourcePath}})
	if err = errors.Join(err, os.WriteFile(sourcePath, source, 0o600), os.WriteFile(overlayPath, overlay, 0o600)); err != nil {
		return nil, err
	}
	return runTests(ctx, "-overlay", overlayPath)
}

// runTests returns the tests that fail in the first stage that has any.
func runTests(ctx context.Context, flags ...string) ([]string, error) {
	for _, stage := range stages {
		if failedTests, err := runStage(ctx, slices.Concat(flags, stage)); err != nil || len(failedTests) > 0 {
			return failedTests, err
		}
	}
	return nil, nil
}

// runStage returns the top-level tests that fail. A build failure is an error, so it never counts as a detection.
func runStage(ctx context.Context, arguments []string) ([]string, error) {
	command := exec.CommandContext(ctx, "go", append([]string{"test", "-json", "-vet=off", "-timeout=10m"}, arguments...)...)
	// A failing property test would otherwise write its input into testdata.
	command.Env = append(os.Environ(), "RAPID_NOFAILFILE=true")
	events, runErr := command.Output()
	var failedTests []string
	var buildOutput string
	for decoder := json.NewDecoder(bytes.NewReader(events)); decoder.More(); {
		var event struct{ Action, Package, Test, Output string }
		if err := decoder.Decode(&event); err != nil {
			return nil, fmt.Errorf("parse the output of go test: %w", err)
		}
		switch {
		case event.Action == "build-output":
			buildOutput += event.Output
		case event.Action == "build-fail":
			return nil, fmt.Errorf("build failed: %s", buildOutput)
		case event.Action == "fail" && event.Test != "" && !strings.Contains(event.Test, "/"):
			failedTests = append(failedTests, "`"+path.Base(event.Package)+"."+event.Test+"`")
		}
	}
	if runErr != nil && len(failedTests) == 0 {
		return nil, fmt.Errorf("go test: %w", runErr)
	}
	slices.Sort(failedTests)
	return failedTests, nil
}
