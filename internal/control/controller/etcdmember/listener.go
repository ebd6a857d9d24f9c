package etcdmember

import (
	"crypto/tls"
	"fmt"
	"net"

	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"

	"github.com/coralreel/coralreel/internal/platform/httputil"
	"github.com/coralreel/coralreel/internal/platform/secrets"
)

// openPeerListener replaces etcd's TLS listener, whose list of clients is fixed, and which ends at its first accept error.
func openPeerListener(options Options, info transport.TLSInfo) (net.Listener, error) {
	info.AllowedCNs = nil
	configuration, err := info.ServerConfig()
	if err != nil {
		return nil, err
	}
	configuration.VerifyConnection = func(state tls.ConnectionState) error {
		if name := secrets.GetPeerName(state); !options.IsController(name) {
			return fmt.Errorf("peer=%q is not a controller", name)
		}
		return nil
	}
	listener, err := transport.NewListenerWithOpts(options.ListenAddress, "http",
		transport.WithTimeout(rafthttp.ConnReadTimeout, rafthttp.ConnWriteTimeout))
	if err != nil {
		return nil, err
	}
	return tls.NewListener(httputil.RetryAccepts(listener, options.Logger), configuration), nil
}
