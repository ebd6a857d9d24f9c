package etcdmember

import (
	"context"
	"log/slog"

	"go.uber.org/zap"
	"go.uber.org/zap/zapcore"
)

// newZapLogger forwards etcd's log to logger, one level lower: etcd logs an error in every
// normal join, and a warning every second while a peer is down.
func newZapLogger(logger *slog.Logger, onPanic func()) *zap.Logger {
	return zap.New(slogCore{logger.With("component", "etcd")}, zap.WithPanicHook(panicHook(onPanic)))
}

type panicHook func()

func (hook panicHook) OnWrite(entry *zapcore.CheckedEntry, _ []zapcore.Field) {
	hook()
	panic(entry.Message)
}

// slogCore implements zapcore.Core.
type slogCore struct{ logger *slog.Logger }

func convertLevel(level zapcore.Level) slog.Level {
	switch {
	case level > zapcore.ErrorLevel:
		return slog.LevelError
	case level == zapcore.ErrorLevel:
		return slog.LevelWarn
	case level >= zapcore.InfoLevel:
		return slog.LevelDebug
	default:
		return slog.LevelDebug - 1
	}
}

func convertFields(fields []zapcore.Field) []any {
	encoder := zapcore.NewMapObjectEncoder()
	for _, field := range fields {
		field.AddTo(encoder)
	}
	attributes := make([]any, 0, len(fields))
	for key, value := range encoder.Fields {
		attributes = append(attributes, slog.Any(key, value))
	}
	return attributes
}

func (c slogCore) Enabled(level zapcore.Level) bool {
	return c.logger.Enabled(context.Background(), convertLevel(level))
}

func (c slogCore) With(fields []zapcore.Field) zapcore.Core {
	return slogCore{c.logger.With(convertFields(fields)...)}
}

func (c slogCore) Check(entry zapcore.Entry, checked *zapcore.CheckedEntry) *zapcore.CheckedEntry {
	if c.Enabled(entry.Level) {
		return checked.AddCore(entry, c)
	}
	return checked
}

func (c slogCore) Write(entry zapcore.Entry, fields []zapcore.Field) error {
	c.logger.Log(context.Background(), convertLevel(entry.Level), entry.Message, convertFields(fields)...)
	return nil
}

func (slogCore) Sync() error { return nil }
