package main

import (
	"context"
	"time"

	"github.com/coralreel/coralreel/internal/platform/wait"
)

const (
	storeCheckInterval = time.Second
	storeCheckTimeout  = 5 * time.Second
	// maxStoreFailureCount consecutive checks must fail, so that one slow answer removes no gateway.
	maxStoreFailureCount = 2
)

// monitorStore calls setReachable with whether some node passes its health check, until ctx ends.
func (p *gatewayProcess) monitorStore(ctx context.Context, setReachable func(isReachable bool)) {
	for failureCount := 0; wait.Sleep(ctx, storeCheckInterval); {
		checkContext, cancel := context.WithTimeout(ctx, storeCheckTimeout)
		err := p.storeClient.CheckHealth(checkContext)
		cancel()
		if failureCount++; err == nil {
			failureCount = 0
		}
		if failureCount == maxStoreFailureCount && ctx.Err() == nil {
			p.logger.Error("no node passes its health check, so the gateway fails its own", "error", err)
		}
		setReachable(failureCount < maxStoreFailureCount)
	}
}
