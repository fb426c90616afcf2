package daemon

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/curiocloud/hoptrace/internal/testutil/testrequire"
)

func TestAuditFileFollowsItsPath(t *testing.T) {
	for name, changeFile := range map[string]func(path string) error{
		"removed":           os.Remove,
		"directory removed": func(path string) error { return os.RemoveAll(filepath.Dir(path)) },
		"renamed":           func(path string) error { return os.Rename(path, path+".1") },
		"replaced":          func(path string) error { return errors.Join(os.Remove(path), os.WriteFile(path, nil, 0o600)) },
		"truncated":         func(path string) error { return os.Truncate(path, 0) },
	} {
		t.Run(name, func(t *testing.T) {
			options := auditOptions{path: filepath.Join(t.TempDir(), "audit", "audit.log")}
			file, err := options.openFile()
			testrequire.NoError(t, err)
			defer file.Close()
			for _, entryCount := range []int{1, 2, 3, 1} {
				testrequire.NoError(t, changeFile(options.path))
				expected := ""
				for range entryCount {
					_, err := io.WriteString(file, "entry\n")
					testrequire.NoError(t, err)
					expected += "entry\n"
				}
				if content, err := os.ReadFile(options.path); string(content) != expected {
					t.Fatalf("the content is %q with error %v, expected %q", content, err, expected)
				}
			}
		})
	}
}

func TestAuditPipeIsNotRotated(t *testing.T) {
	options := auditOptions{path: filepath.Join(t.TempDir(), "audit.pipe")}
	testrequire.NoError(t, syscall.Mkfifo(options.path, 0o600))
	reader, err := os.OpenFile(options.path, os.O_RDWR, 0)
	testrequire.NoError(t, err)
	defer reader.Close()
	go func() { _, _ = io.Copy(io.Discard, reader) }() // It fails when reader is closed.
	file, err := options.openFile()
	testrequire.NoError(t, err)
	defer file.Close()
	megabyte := make([]byte, 1<<20)
	for range auditFileMegabytes + 1 {
		_, err := file.Write(megabyte)
		testrequire.NoError(t, err)
	}
	if info, err := os.Stat(options.path); err != nil || info.Mode().Type() != os.ModeNamedPipe {
		t.Errorf("the path has %v with error %v, expected the pipe", info, err)
	}
}

func TestAuditLogRefusesADirectory(t *testing.T) {
	options := auditOptions{path: t.TempDir()}
	if _, err := options.openFile(); !errors.Is(err, syscall.EISDIR) {
		t.Errorf("error = %v, expected %v", err, syscall.EISDIR)
	}
}
