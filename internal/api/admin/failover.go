package admin

import (
	"context"
	"errors"
	"sync"

	"github.com/coralreel/coralreel/client"
)

// Failover sends calls to one node until that gives no answer, and then to another. It is safe for concurrent use.
type Failover struct {
	endpoints []string

	mutex   sync.Mutex
	current *Client
	// connectErr ends all later calls, each of which would otherwise wait for its own probes.
	connectErr error
}

// NewFailover starts with the first of endpoints that answers.
func NewFailover(ctx context.Context, endpoints []string, token string) (*Failover, error) {
	first, err := Connect(ctx, endpoints, token)
	return &Failover{endpoints: endpoints, current: first}, err
}

// Call repeats call, which has to be idempotent, on up to two more nodes while it gets no answer.
func (f *Failover) Call(ctx context.Context, call func(*Client) error) (err error) {
	const maxAttemptCount = 3
	var node *Client
	for range maxAttemptCount {
		if node, err = f.replaceClient(ctx, node); err != nil {
			return err
		}
		err = call(node)
		if _, isAnswered := errors.AsType[*client.StatusError](err); err == nil || isAnswered || ctx.Err() != nil {
			break
		}
	}
	return err
}

// replaceClient returns the current Client, after it has replaced that if it is failed.
func (f *Failover) replaceClient(ctx context.Context, failed *Client) (*Client, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.connectErr == nil && f.current == failed {
		f.current, f.connectErr = Connect(ctx, f.endpoints, failed.token)
	}
	return f.current, f.connectErr
}
