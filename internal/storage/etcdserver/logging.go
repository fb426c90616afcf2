package etcdserver

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"time"

	"go.uber.org/zap"
	"go.uber.org/zap/zapcore"
)

// NewZapLogger returns a logger for etcd's server and client that writes to logger. etcd's
// informational messages become debug messages, and each message is logged at most 3 times a minute.
func NewZapLogger(logger *slog.Logger) *zap.Logger {
	return zap.New(zapcore.NewSamplerWithOptions(slogCore{logger.With("component", "etcd")}, time.Minute, 3, 0))
}

type slogCore struct{ logger *slog.Logger }

func convertLevel(level zapcore.Level) slog.Level {
	switch {
	case level >= zapcore.ErrorLevel:
		return slog.LevelError
	case level == zapcore.WarnLevel:
		return slog.LevelWarn
	default:
		return slog.LevelDebug
	}
}

func convertFields(fields []zapcore.Field) []slog.Attr {
	encoder := zapcore.NewMapObjectEncoder()
	for _, field := range fields {
		field.AddTo(encoder)
	}
	attributes := make([]slog.Attr, 0, len(fields))
	for _, key := range slices.Sorted(maps.Keys(encoder.Fields)) {
		attributes = append(attributes, slog.Any(key, encoder.Fields[key]))
	}
	return attributes
}

func (c slogCore) Enabled(level zapcore.Level) bool {
	return level > zapcore.DebugLevel && c.logger.Enabled(context.Background(), convertLevel(level))
}

func (c slogCore) With(fields []zapcore.Field) zapcore.Core {
	return slogCore{slog.New(c.logger.Handler().WithAttrs(convertFields(fields)))}
}

func (c slogCore) Check(entry zapcore.Entry, checked *zapcore.CheckedEntry) *zapcore.CheckedEntry {
	// etcd reports the loss of a peer once as "peer became inactive", and again for each of four streams.
	// It also warns of any quota above 8 GiB, which the headroom above the default one is.
	if strings.HasSuffix(entry.Message, "TCP streaming connection with remote peer") || entry.Message == "quota exceeds the maximum value" {
		entry.Level = zapcore.InfoLevel
	}
	if !c.Enabled(entry.Level) {
		return checked
	}
	return checked.AddCore(entry, c)
}

func (c slogCore) Write(entry zapcore.Entry, fields []zapcore.Field) error {
	c.logger.LogAttrs(context.Background(), convertLevel(entry.Level), entry.Message, convertFields(fields)...)
	return nil
}

func (slogCore) Sync() error { return nil }
