package etcdmember

import (
	"context"
	"log/slog"

	"go.uber.org/zap"
	"go.uber.org/zap/zapcore"
)

// newZapLogger forwards etcd's log to logger, one level lower: etcd logs an error in every
// normal join, and a warning every second while a peer is down.
func newZapLogger(options Options) *zap.Logger {
	return zap.New(slogCore{options.Logger.With("component", "etcd")},
		zap.WithPanicHook(terminationHook{[]func(){options.OnPanic, options.FlushLog}, zapcore.WriteThenPanic}),
		zap.WithFatalHook(terminationHook{[]func(){options.FlushLog}, zapcore.WriteThenFatal}))
}

// terminationHook runs the callbacks that are not nil, and then the action that ends the process.
type terminationHook struct {
	callbacks []func()
	action    zapcore.CheckWriteAction
}

func (hook terminationHook) OnWrite(entry *zapcore.CheckedEntry, fields []zapcore.Field) {
	for _, callback := range hook.callbacks {
		if callback != nil {
			callback()
		}
	}
	hook.action.OnWrite(entry, fields)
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
