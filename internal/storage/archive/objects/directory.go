package objects

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/curiocloud/hoptrace/internal/util/atomicfile"
)

// Directory is the copies on one controller's disk.
type Directory struct {
	path string
	// reservedBytes stay free, so that the archive does not stop the store that shares its disk.
	reservedBytes int64

	damagedMutex sync.Mutex // Guards damagedNames.
	damagedNames map[string]bool
}

// OpenDirectory creates path if necessary, and removes the temporary files of an earlier process.
func OpenDirectory(path string, reservedBytes int64) (*Directory, error) {
	directory := &Directory{path: path, reservedBytes: reservedBytes, damagedNames: map[string]bool{}}
	if err := directory.create(); err != nil {
		return nil, err
	}
	entries, err := os.ReadDir(path)
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), ".") {
			err = errors.Join(err, os.RemoveAll(filepath.Join(path, entry.Name())))
		}
	}
	return directory, err
}

// create makes the directory and its missing parents durable.
func (d *Directory) create() error {
	if _, err := os.Stat(d.path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	parent := &Directory{path: filepath.Dir(d.path)}
	if err := parent.create(); err != nil {
		return err
	}
	if err := os.Mkdir(d.path, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return atomicfile.SyncDirectory(parent.path)
}

// GetFreeBytes returns the space that this process can still use on the file system of path.
func GetFreeBytes(path string) (int64, error) {
	var status unix.Statfs_t
	if err := unix.Statfs(path, &status); err != nil {
		return 0, fmt.Errorf("get the free space of %s: %w", path, err)
	}
	return int64(status.Bavail) * int64(status.Bsize), nil //nolint:unconvert // The type of Bsize depends on the platform.
}

// CheckFreeBytes returns an error unless reservedBytes stay free on the file system of path after neededBytes are written.
func CheckFreeBytes(path string, neededBytes, reservedBytes int64) error {
	freeBytes, err := GetFreeBytes(path)
	if err == nil && freeBytes-neededBytes < reservedBytes {
		return fmt.Errorf("the disk of %s has %d free bytes, expected %d and a reserve of %d", path, freeBytes, neededBytes, reservedBytes)
	}
	return err
}

func (d *Directory) resolveName(name string) (string, error) {
	if !filepath.IsLocal(name) || name != filepath.Base(name) || strings.HasPrefix(name, ".") {
		return "", fmt.Errorf("the file name is %.100q, expected one without a directory or a leading dot", name)
	}
	return filepath.Join(d.path, name), nil
}

// Write durably replaces the file name by the size bytes that produce writes.
func (d *Directory) Write(name string, size int64, produce func(io.Writer) error) error {
	return d.write(name, size, d.reservedBytes, produce)
}

func (d *Directory) write(name string, size, reservedBytes int64, produce func(io.Writer) error) error {
	path, err := d.resolveName(name)
	if err == nil {
		err = d.create()
	}
	if err == nil {
		err = CheckFreeBytes(d.path, size, reservedBytes)
	}
	if err == nil {
		err = atomicfile.WriteStream(path, 0o600, produce)
	}
	if err == nil {
		d.setDamaged(name, false)
	}
	return err
}

// IsDamaged reports whether a read has found the file name short or corrupt since it was last written.
func (d *Directory) IsDamaged(name string) bool {
	d.damagedMutex.Lock()
	defer d.damagedMutex.Unlock()
	return d.damagedNames[name]
}

func (d *Directory) setDamaged(name string, isDamaged bool) {
	d.damagedMutex.Lock()
	defer d.damagedMutex.Unlock()
	if d.damagedNames[name] = true; !isDamaged {
		delete(d.damagedNames, name)
	}
}

// SmallerReserveDivisor reduces the reserve for a file that replaces a larger one.
const SmallerReserveDivisor = 8

func (d *Directory) writeFrom(name string, content io.Reader, size int64, isSmaller bool) error {
	reservedBytes := d.reservedBytes
	if isSmaller {
		reservedBytes /= SmallerReserveDivisor
	}
	return d.write(name, size, reservedBytes, func(file io.Writer) error {
		_, err := io.CopyN(file, content, size)
		return err
	})
}

// ReadRange is Store.ReadRange for this copy alone.
func (d *Directory) ReadRange(_ context.Context, name string, offset, size int64, verify func([]byte) error) ([]byte, error) {
	path, err := d.resolveName(name)
	if err != nil {
		return nil, err
	}
	file, err := os.Open(path)
	if err != nil {
		return nil, classifyFileError(err)
	}
	defer file.Close()
	content, err := readVerified(io.NewSectionReader(file, offset, size), size, verify, classifyFileError)
	if errors.Is(err, ErrLost) {
		d.setDamaged(name, true)
	}
	return content, err
}

// classifyFileError tells a missing, short or unreadable file from a passing condition, such as a lack of descriptors.
func classifyFileError(err error) error {
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, unix.EIO) {
		return fmt.Errorf("%w: %w", ErrLost, err)
	}
	return wrapUnavailable(err)
}

func wrapUnavailable(err error) error { return fmt.Errorf("%w: %w", ErrUnavailable, err) }

func readVerified(input io.Reader, size int64, verify func([]byte) error, classifyError func(error) error) ([]byte, error) {
	content := make([]byte, size)
	if _, err := io.ReadFull(input, content); err != nil {
		return nil, classifyError(err)
	}
	if err := verify(content); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrLost, err)
	}
	return content, nil
}

// List returns the complete files.
func (d *Directory) List() ([]Object, error) {
	entries, err := os.ReadDir(d.path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	var files []Object
	for _, entry := range entries {
		// A file may have just been removed.
		if info, err := entry.Info(); err != nil && !errors.Is(classifyFileError(err), ErrLost) {
			return nil, err
		} else if err == nil && !strings.HasPrefix(entry.Name(), ".") {
			files = append(files, Object{Name: entry.Name(), Size: info.Size()})
		}
	}
	return files, nil
}

// Sweep removes the files for which isGarbage is true.
func (d *Directory) Sweep(isGarbage func(name string) bool) error {
	files, err := d.List()
	var names []string
	for _, file := range files {
		if isGarbage(file.Name) {
			names = append(names, file.Name)
		}
	}
	return errors.Join(err, d.Remove(names))
}

// Remove takes names that List has returned.
func (d *Directory) Remove(names []string) (err error) {
	for _, name := range names {
		err = errors.Join(err, os.RemoveAll(filepath.Join(d.path, name)))
		d.setDamaged(name, false)
	}
	return err
}
