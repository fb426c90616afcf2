package daemon

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"

	"github.com/spf13/pflag"
	"gopkg.in/natefinch/lumberjack.v2"

	"github.com/curiocloud/hoptrace/internal/security/auth"
)

const auditFileMegabytes = 100

type auditOptions struct {
	path      string
	fileCount int
}

func (o *auditOptions) register(flags *pflag.FlagSet) {
	flags.StringVar(&o.path, "audit-log", "", "`file` of the audit log, which is rotated at 100 MiB (default: the log on standard error, at every --log-level)")
	flags.IntVar(&o.fileCount, "audit-log-file-count", 100, "compressed earlier files of --audit-log that are kept; 0 keeps all")
}

// newAuditLog returns a log whose file stays open until the process ends. An entry in the file is durable before its request is answered.
func (o *auditOptions) newAuditLog(node *node, logOutput io.Writer) (*auth.AuditLog, error) {
	if o.fileCount < 0 {
		return nil, fmt.Errorf("--audit-log-file-count is %d, expected 0 or more", o.fileCount)
	}
	format := node.options.logFormat
	if o.path != "" {
		file, err := o.openFile()
		if err != nil {
			return nil, fmt.Errorf("--audit-log is %q: %w", o.path, err)
		}
		format, logOutput = "json", fallbackWriter{file: file, fallback: logOutput}
	}
	logger, err := newLogger(slog.LevelInfo.String(), format, logOutput)
	if err != nil {
		return nil, err
	}
	audit := auth.NewAuditLog(logger.With("controller", node.credentials.Identity().Name))
	// A pipe or a device cannot be synced.
	if info, err := os.Stat(o.path); err == nil && info.Mode().IsRegular() {
		syncer := &auditSyncer{path: o.path}
		audit.SetSync(func() {
			if err := syncer.syncFile(); err != nil {
				node.logger.Error("cannot sync the audit log", "error", err)
			}
		})
	}
	return audit, nil
}

// openFile does not rotate a pipe or a device: that would rename it, and put a regular file in its place.
func (o *auditOptions) openFile() (io.WriteCloser, error) {
	if info, err := os.Stat(o.path); err == nil && !info.Mode().IsRegular() {
		return os.OpenFile(o.path, os.O_WRONLY|os.O_APPEND, 0)
	}
	file := &rotatingFile{Logger: &lumberjack.Logger{Filename: o.path, MaxSize: auditFileMegabytes, MaxBackups: o.fileCount}}
	_, err := file.Write(nil)
	return file, err
}

// rotatingFile writes each entry to the file that has its Filename at that time. It is not safe for concurrent use.
type rotatingFile struct {
	*lumberjack.Logger
	// previousInfo describes the file at Filename before the last write, or is nil if there was none.
	previousInfo os.FileInfo
}

// Write removes the part of a failed entry that the file has taken, which would make the next line invalid.
func (f *rotatingFile) Write(entry []byte) (int, error) {
	// After Close, the next write opens or creates the file at Filename, and reports the errors of that path.
	info, _ := os.Stat(f.Filename)
	if !os.SameFile(info, f.previousInfo) {
		if err := f.Close(); err != nil {
			slog.Error("cannot close the audit log", "error", err)
		}
	}
	f.previousInfo = info
	byteCount, writeError := f.Logger.Write(entry)
	if writeError == nil {
		return byteCount, nil
	}
	if info, err := os.Stat(f.Filename); err == nil && byteCount > 0 {
		if err := errors.Join(f.Close(), os.Truncate(f.Filename, info.Size()-int64(byteCount))); err != nil {
			slog.Error("cannot remove an incomplete entry from the audit log", "error", err)
		}
	}
	return 0, writeError
}

// fallbackWriter keeps the entries that file cannot take, as on a full disk.
type fallbackWriter struct{ file, fallback io.Writer }

func (w fallbackWriter) Write(entry []byte) (int, error) {
	if byteCount, err := w.file.Write(entry); err == nil {
		return byteCount, nil
	}
	return w.fallback.Write(entry)
}
