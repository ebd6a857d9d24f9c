package devcluster

import (
	"context"

	"github.com/coralreel/coralreel/internal/platform/config"
)

// EnableTLS restarts every process with TLS on the public listeners, for a benchmark. The URLs of State
// keep the scheme http, so the caller replaces it, and Up cannot reopen the cluster afterwards.
func (c *Cluster) EnableTLS(ctx context.Context, certificatePath, keyPath string) error {
	var nodes []*process
	err := c.updateManifest(ctx, func(m *manifest) error {
		nodes = selectKind(m.Processes, kindNode)
		return c.applySettings(ctx, m, config.Values{"http.tls_certificate_file": certificatePath, "http.tls_key_file": keyPath})
	})
	if err != nil {
		return err
	}
	if err := c.Restart(ctx, regionNames[:]...); err != nil {
		return err
	}
	return c.waitUntilSynced(ctx, nodes)
}
