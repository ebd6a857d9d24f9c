package httpserver

import (
	"context"
	"time"

	"github.com/coralreel/coralreel/internal/platform/wait"
)

// halfCloseTimeout is how long a request with a body runs on after its client's FIN. That client may only have closed
// its sending side, and still wait for the response.
const halfCloseTimeout = 2 * time.Second

// watchDisconnect returns the context of a request with a body, which ends once its client has left.
func (connection *connection) watchDisconnect() (ctx context.Context, stop func()) {
	ctx, cancel := context.WithCancelCause(connection.server.ctx)
	timer := time.AfterFunc(time.Second, func() {
		for !hasInputEnded(connection.accepted) && wait.Sleep(ctx, time.Second) {
			continue
		}
		wait.Sleep(ctx, halfCloseTimeout)
		cancel(errInputEnded)
	})
	return ctx, func() {
		timer.Stop()
		cancel(nil)
	}
}
