package logging

import (
	"context"
	"log/slog"
	"os/signal"
	"syscall"

	"github.com/coralreel/coralreel/internal/platform/fsutil"
)

// NewLogger returns a logger that writes text lines of at least minLevel to output. An audit line has its own limit
// in the queue, and its call waits until it has left the process, so that neither other lines nor a crash lose it.
//
// It makes the process ignore SIGPIPE, with which the runtime would end it once the reader of standard error has exited.
func NewLogger(output *fsutil.LogWriter, minLevel slog.Level) *slog.Logger {
	signal.Ignore(syscall.SIGPIPE)
	return slog.New(outputHandler{
		Handler:      slog.NewTextHandler(output, &slog.HandlerOptions{Level: minLevel}),
		auditHandler: slog.NewTextHandler(priorityWriter{output}, &slog.HandlerOptions{ReplaceAttr: renameAuditLevel}),
		output:       output,
	})
}

func renameAuditLevel(_ []string, attribute slog.Attr) slog.Attr {
	if attribute.Key == slog.LevelKey {
		return slog.String(slog.LevelKey, "AUDIT")
	}
	return attribute
}

type priorityWriter struct{ output *fsutil.LogWriter }

func (writer priorityWriter) Write(line []byte) (int, error) {
	writer.output.WritePriority(line)
	return len(line), nil
}

// outputHandler passes audit lines to auditHandler, and the others to Handler.
type outputHandler struct {
	slog.Handler
	auditHandler slog.Handler
	output       *fsutil.LogWriter
}

func (handler outputHandler) Handle(ctx context.Context, record slog.Record) error {
	if record.Level != LevelAudit {
		return handler.Handler.Handle(ctx, record)
	}
	err := handler.auditHandler.Handle(ctx, record)
	handler.output.WaitForQueuedLines() // Outside the lock of auditHandler, so concurrent lines share one write.
	return err
}

func (handler outputHandler) WithAttrs(attributes []slog.Attr) slog.Handler {
	return outputHandler{handler.Handler.WithAttrs(attributes), handler.auditHandler.WithAttrs(attributes), handler.output}
}

func (handler outputHandler) WithGroup(name string) slog.Handler {
	return outputHandler{handler.Handler.WithGroup(name), handler.auditHandler.WithGroup(name), handler.output}
}
