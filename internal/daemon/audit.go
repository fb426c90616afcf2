package daemon

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"

	"github.com/spf13/pflag"
	"gopkg.in/natefinch/lumberjack.v2"

	"github.com/curiocloud/hoptrace/internal/auth"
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
		file := &lumberjack.Logger{Filename: o.path, MaxSize: auditFileMegabytes, MaxBackups: o.fileCount}
		if _, err := file.Write(nil); err != nil {
			return nil, fmt.Errorf("--audit-log is %q: %w", o.path, err)
		}
		format, logOutput = "json", fallbackWriter{file: file, path: o.path, fallback: logOutput}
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

// fallbackWriter keeps the entries that file cannot take, as on a full disk.
type fallbackWriter struct {
	file     io.WriteCloser
	path     string
	fallback io.Writer
}

// Write removes the part of an entry that the file has taken, which would make the next line invalid.
func (w fallbackWriter) Write(entry []byte) (int, error) {
	byteCount, err := w.file.Write(entry)
	if err == nil {
		return byteCount, nil
	}
	if info, err := os.Stat(w.path); err == nil && byteCount > 0 {
		// The next write opens the file again, at its new end.
		if err := errors.Join(w.file.Close(), os.Truncate(w.path, info.Size()-int64(byteCount))); err != nil {
			slog.Error("cannot remove an incomplete entry from the audit log", "error", err)
		}
	}
	return w.fallback.Write(entry)
}
