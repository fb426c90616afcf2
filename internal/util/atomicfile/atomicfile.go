// Package atomicfile replaces files so that a reader or a power loss sees the old content or the
// new content, never a mixture.
package atomicfile

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"go.etcd.io/etcd/client/pkg/v3/fileutil"
)

// WriteBytes durably replaces the file at path with content.
func WriteBytes(path string, content []byte, mode os.FileMode) error {
	return WriteStream(path, mode, func(writer io.Writer) error {
		_, err := writer.Write(content)
		return err
	})
}

// WriteStream durably replaces the file at path with what produce writes. If produce returns an
// error, the file at path is unchanged.
func WriteStream(path string, mode os.FileMode, produce func(io.Writer) error) error {
	return WriteStreamWithSuffix(path, mode, func(writer io.Writer) (string, error) { return "", produce(writer) })
}

// WriteStreamWithSuffix is WriteStream to path plus the suffix that produce returns. If path is a symbolic link, the suffix is
// appended to its target.
func WriteStreamWithSuffix(path string, mode os.FileMode, produce func(io.Writer) (suffix string, err error)) error {
	path, err := ResolveFile(path)
	if err != nil {
		return err
	}
	directory := filepath.Dir(path)
	temporary, err := os.CreateTemp(directory, "."+filepath.Base(path)+".*")
	if err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	defer os.Remove(temporary.Name())
	suffix, err := produce(temporary)
	if err := errors.Join(err, temporary.Chmod(mode), temporary.Sync(), temporary.Close()); err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	if err := os.Rename(temporary.Name(), path+suffix); err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	return SyncDirectory(directory)
}

// ResolveFile returns the file that a write to path replaces or creates, after following symbolic links. It returns an
// error if that is not a regular file, because a rename would replace a pipe or a device instead of writing to it.
func ResolveFile(path string) (string, error) {
	info, err := os.Stat(path)
	switch {
	case err == nil && info.Mode().IsRegular():
		return filepath.EvalSymlinks(path)
	case err == nil:
		return "", fmt.Errorf("write %s: it is not a regular file (mode %v), so it cannot be replaced atomically", path, info.Mode())
	case !errors.Is(err, fs.ErrNotExist):
		return "", err
	}
	// filepath.Dir and filepath.Join would remove ".." lexically, which is wrong after a link to a directory.
	directory, name := filepath.Split(path)
	if directory, err = filepath.EvalSymlinks(directory + "."); err != nil {
		return "", fmt.Errorf("write %s: %w", path, err)
	}
	path = filepath.Join(directory, name)
	target, err := os.Readlink(path)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.EINVAL) { // EINVAL: another writer has just created the file.
		return path, nil
	} else if err != nil {
		return "", err
	}
	if !filepath.IsAbs(target) {
		target = directory + string(filepath.Separator) + target
	}
	return ResolveFile(target)
}

// Lock serializes the edits of the file at path until the result is closed. The lock is on a second file, because an edit
// replaces the first.
func Lock(path string) (io.Closer, error) {
	path, err := ResolveFile(path)
	if err != nil {
		return nil, err
	}
	return fileutil.LockFile(path+".lock", os.O_WRONLY|os.O_CREATE, 0o600)
}

// SyncDirectory makes the creation, renaming and removal of the entries of directory durable.
func SyncDirectory(directory string) error {
	file, err := os.Open(directory)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}
