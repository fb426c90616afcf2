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

// WriteStreamWithSuffix is WriteStream to path plus the suffix that produce returns.
func WriteStreamWithSuffix(path string, mode os.FileMode, produce func(io.Writer) (suffix string, err error)) error {
	path, err := resolveLinks(path)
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

// resolveLinks returns the file that path leads to, so that a symbolic link is not replaced in place of its target.
func resolveLinks(path string) (string, error) {
	target, err := filepath.EvalSymlinks(path)
	if errors.Is(err, fs.ErrNotExist) {
		return path, nil
	}
	return target, err
}

// Lock serializes the edits of the file at path until the result is closed. The lock is on a second file, because an edit
// replaces the first.
func Lock(path string) (io.Closer, error) {
	path, err := resolveLinks(path)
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
