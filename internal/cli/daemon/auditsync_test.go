package daemon

import (
	"compress/gzip"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"gopkg.in/natefinch/lumberjack.v2"

	"github.com/curiocloud/hoptrace/internal/testutil/testrequire"
)

func TestAuditSyncerFollowsARotation(t *testing.T) {
	directory := t.TempDir()
	syncer := &auditSyncer{path: filepath.Join(directory, "audit.log")}
	output := &lumberjack.Logger{Filename: syncer.path}
	defer output.Close()
	writeEntry := func(entry string) {
		_, err := io.WriteString(output, entry)
		testrequire.NoError(t, err)
		testrequire.NoError(t, syncer.syncFile())
	}
	expectContent := func(reader io.Reader, expected string) {
		if content, err := io.ReadAll(reader); err != nil || string(content) != expected {
			t.Errorf("the content is %q with error %v, expected %q", content, err, expected)
		}
	}
	writeEntry("first\n")
	testrequire.NoError(t, output.Rotate())
	writeEntry("second\n")
	defer syncer.file.Close()
	expectContent(syncer.file, "second\n")

	syncer.compressRotatedFiles()
	paths, err := filepath.Glob(filepath.Join(directory, "audit-*"))
	if err != nil || len(paths) != 1 {
		t.Fatalf("the rotated files are %q with error %v, expected one", paths, err)
	}
	rotated, err := os.Open(paths[0])
	testrequire.NoError(t, err)
	defer rotated.Close()
	decompressor, err := gzip.NewReader(rotated)
	testrequire.NoError(t, err)
	expectContent(decompressor, "first\n")
}

func TestAuditSyncerRemovesTheOutputOfAnInterruptedCompression(t *testing.T) {
	directory := t.TempDir()
	const rotatedName, foreignName = "audit-2026-01-02T03-04-05.000.log", ".audit-2-2026-01-02T03-04-05.000.log.gz.3"
	// The original of the second temporary file has been removed by --audit-log-file-count.
	for _, name := range []string{rotatedName, "." + rotatedName + ".gz.1", ".audit-2025-01-02T03-04-05.000.log.gz.2", foreignName} {
		testrequire.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte("entry\n"), 0o600))
	}
	(&auditSyncer{path: filepath.Join(directory, "audit.log")}).compressRotatedFiles()
	names, err := fs.Glob(os.DirFS(directory), "*")
	if expected := []string{foreignName, rotatedName + ".gz"}; err != nil || !slices.Equal(names, expected) {
		t.Errorf("the files are %q with error %v, expected %q", names, err, expected)
	}
}
