// Package logging builds the logger of a process: a level that can change while it runs, and audit lines that no level suppresses.
package logging

import (
	"context"
	"log/slog"
)

// LevelAudit is the level of audit lines.
const LevelAudit = slog.LevelError + 4

// WithLevel returns a logger that passes on audit lines, and the other lines that reach the current value of minLevel.
func WithLevel(logger *slog.Logger, minLevel slog.Leveler) *slog.Logger {
	return slog.New(levelHandler{logger.Handler(), minLevel})
}

type levelHandler struct {
	slog.Handler
	minLevel slog.Leveler
}

func (handler levelHandler) Enabled(ctx context.Context, level slog.Level) bool {
	return (level == LevelAudit || level >= handler.minLevel.Level()) && handler.Handler.Enabled(ctx, level)
}

func (handler levelHandler) WithAttrs(attributes []slog.Attr) slog.Handler {
	return levelHandler{handler.Handler.WithAttrs(attributes), handler.minLevel}
}

func (handler levelHandler) WithGroup(name string) slog.Handler {
	return levelHandler{handler.Handler.WithGroup(name), handler.minLevel}
}
