package daemon

import (
	"compress/gzip"
	"errors"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"time"

	"github.com/curiocloud/hoptrace/internal/util/atomicfile"
)

// rotationTimeFormat is in the name of a file that lumberjack has rotated.
const rotationTimeFormat = "2006-01-02T15-04-05.000"

// temporaryNamePattern matches the file that compressFile leaves if the process is killed. Its group is the name of the original.
var temporaryNamePattern = regexp.MustCompile(`^\.(.+)\.gz\.\d+$`)

// auditSyncer makes the files of a lumberjack.Logger durable. That neither syncs its file, nor a compressed copy before it
// removes the original.
type auditSyncer struct {
	path string
	// file was at path at the last sync.
	file             *os.File
	compressionMutex sync.Mutex
}

// syncFile must not be called concurrently.
func (s *auditSyncer) syncFile() error {
	if s.file != nil {
		syncError := s.file.Sync()
		opened, _ := s.file.Stat()    // Without it, the file is opened again.
		current, _ := os.Stat(s.path) // os.Open reports the error.
		if os.SameFile(opened, current) {
			return syncError
		}
		err := errors.Join(syncError, s.file.Close())
		s.file = nil
		return errors.Join(err, s.syncFile())
	}
	file, err := os.Open(s.path)
	if err != nil {
		return err
	}
	s.file = file
	go s.compressRotatedFiles() // If the process exits first, the next one does it.
	return errors.Join(file.Sync(), atomicfile.SyncDirectory(filepath.Dir(s.path)))
}

func (s *auditSyncer) compressRotatedFiles() {
	s.compressionMutex.Lock()
	defer s.compressionMutex.Unlock()
	directory := filepath.Dir(s.path)
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		if path := filepath.Join(directory, entry.Name()); s.isRotatedName(entry.Name()) {
			err = errors.Join(err, compressFile(path))
		} else if match := temporaryNamePattern.FindStringSubmatch(entry.Name()); match != nil && s.isRotatedName(match[1]) {
			err = errors.Join(err, os.Remove(path))
		}
	}
	if err != nil {
		slog.Error("cannot compress a rotated audit log", "error", err)
	}
}

func (s *auditSyncer) isRotatedName(name string) bool {
	extension := filepath.Ext(s.path)
	rest, hasPrefix := strings.CutPrefix(name, strings.TrimSuffix(filepath.Base(s.path), extension)+"-")
	_, err := time.Parse(rotationTimeFormat, strings.TrimSuffix(rest, extension))
	return hasPrefix && err == nil
}

// compressFile removes path once its compressed copy is durable.
func compressFile(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	if err := atomicfile.WriteStream(path+".gz", info.Mode(), func(output io.Writer) error {
		compressor := gzip.NewWriter(output)
		_, err := io.Copy(compressor, file)
		return errors.Join(err, compressor.Close())
	}); err != nil {
		return err
	}
	return os.Remove(path)
}
