package atomicfile_test

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/curiocloud/hoptrace/internal/testutil/testrequire"
	"github.com/curiocloud/hoptrace/internal/util/atomicfile"
)

func TestWriteFollowsLinksToANewFile(t *testing.T) {
	t.Chdir(t.TempDir())
	testrequire.NoError(t, os.MkdirAll("volume/inner", 0o700))
	absolutePath, err := filepath.Abs("second")
	testrequire.NoError(t, err)
	for link, target := range map[string]string{"first": absolutePath, "second": "alias/third", "alias": "volume/inner", "volume/inner/third": "../file"} {
		testrequire.NoError(t, os.Symlink(target, link))
	}
	for _, expected := range []string{"created", "replaced"} {
		testrequire.NoError(t, atomicfile.WriteBytes("first", []byte(expected), 0o600))
		if actual, err := os.ReadFile("volume/file"); string(actual) != expected {
			t.Errorf("the target has %q with error %v, expected %q", actual, err, expected)
		}
	}
}

func TestWriteRefusesATargetThatItCannotReplace(t *testing.T) {
	t.Chdir(t.TempDir())
	testrequire.NoError(t, syscall.Mkfifo("fifo", 0o600))
	for link, target := range map[string]string{"link": "fifo", "unmounted": "absent/file", "loop": "loop"} {
		testrequire.NoError(t, os.Symlink(target, link))
	}
	for path, expected := range map[string]string{"fifo": "not a regular file", "link": "not a regular file", "unmounted": "no such file", "loop": "too many"} {
		if err := atomicfile.WriteBytes(path, nil, 0o600); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%s: error = %v, expected %q", path, err, expected)
		}
		if info, err := os.Lstat(path); err != nil || info.Mode().IsRegular() {
			t.Errorf("%s was replaced or removed: %v", path, err)
		}
	}
}
