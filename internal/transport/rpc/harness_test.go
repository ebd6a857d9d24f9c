package rpc

import (
	"context"
	"net"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"

	"github.com/coralreel/coralreel/internal/platform/secrets"
	"github.com/coralreel/coralreel/internal/testutil/testsupport"
	"github.com/coralreel/coralreel/internal/transport/health"
)

// testTimeout only ends a test that would otherwise hang.
const testTimeout = 30 * time.Second

// testCluster is one authority and the routes between its transports, all on loopback.
type testCluster struct {
	t         testing.TB
	directory string
	authority *secrets.Authority
	routes    sync.Map
}

func newTestCluster(t testing.TB) *testCluster {
	directory := t.TempDir()
	authority, err := secrets.CreateAuthority(filepath.Join(directory, "authority"))
	testsupport.RequireSuccess(t, err)
	return &testCluster{t: t, directory: directory, authority: authority}
}

func (cluster *testCluster) issueCredentials(name string) *secrets.Credentials {
	directory := filepath.Join(cluster.directory, name)
	testsupport.RequireSuccess(cluster.t, cluster.authority.IssueCredentials(name, directory))
	credentials, err := secrets.LoadCredentials(directory)
	testsupport.RequireSuccess(cluster.t, err)
	return credentials
}

func (cluster *testCluster) resolvePeer(name string) (Route, bool) {
	route, ok := cluster.routes.Load(name)
	if !ok {
		return Route{}, false
	}
	return route.(Route), true
}

func (cluster *testCluster) getAddress(name string) string {
	route, _ := cluster.resolvePeer(name)
	return route.Address
}

func listenOnLoopback(t testing.TB) net.Listener {
	listener, err := new(net.ListenConfig).Listen(context.Background(), "tcp", "127.0.0.1:0")
	testsupport.RequireSuccess(t, err)
	return listener
}

// startTransport serves under name. The default handler returns the request's body.
func (cluster *testCluster) startTransport(name string, options Options) *Transport {
	if options.Handler == nil {
		options.Handler = echoBody
	}
	options.Credentials, options.Resolve = cluster.issueCredentials(name), cluster.resolvePeer
	listener := listenOnLoopback(cluster.t)
	cluster.routes.Store(name, Route{Address: listener.Addr().String()})
	transport, err := NewTransport(options)
	testsupport.RequireSuccess(cluster.t, err)
	serveErrors := make(chan error, 1)
	go func() { serveErrors <- transport.Serve(listener) }()
	cluster.t.Cleanup(func() {
		testsupport.RequireSuccess(cluster.t, transport.Close())
		testsupport.RequireSuccess(cluster.t, <-serveErrors)
	})
	return transport
}

func echoBody(_ context.Context, request Incoming) ([]byte, error) {
	return request.Body, nil
}

func callServer(client *Transport, body []byte) Response {
	return Call(context.Background(), client, Request{Peer: "server", Timeout: testTimeout, Body: body})
}

func sendAsynchronously(client *Transport, request Request) <-chan Response {
	responses := make(chan Response, 1)
	client.Send(request, func(response Response) { responses <- response })
	return responses
}

func waitForHealth(t testing.TB, client *Transport, expected health.State) {
	t.Helper()
	testsupport.WaitUntil(t, testTimeout, "the server is "+expected.String(), func() bool { return client.GetHealth("server") == expected })
}

func readMetric(t testing.TB, metric prometheus.Metric) float64 {
	var value dto.Metric
	testsupport.RequireSuccess(t, metric.Write(&value))
	return value.GetCounter().GetValue() + value.GetGauge().GetValue()
}

func countHealthChanges(t testing.TB, client *Transport, health health.State) float64 {
	return readMetric(t, client.metrics.healthChanges.WithLabelValues(health.String()))
}

// testLink forwards TCP to one transport. While it is cut it reads nothing. A connection that
// existed during a cut stays silent for ever, like one whose retransmissions have backed off.
type testLink struct {
	oneWayDelay time.Duration
	mutex       sync.Mutex
	isCut       bool
	cutCount    int
	sockets     []net.Conn
}

// insertLink puts a cross-region link in front of the transport called name.
func (cluster *testCluster) insertLink(name string, oneWayDelay time.Duration) *testLink {
	link := &testLink{oneWayDelay: oneWayDelay}
	listener, address := listenOnLoopback(cluster.t), cluster.getAddress(name)
	cluster.routes.Store(name, Route{Address: listener.Addr().String(), IsCrossRegion: true})
	var goroutines sync.WaitGroup
	goroutines.Go(func() {
		defer link.closeSockets()
		for {
			front, err := listener.Accept()
			if err != nil {
				return
			}
			back, err := new(net.Dialer).DialContext(context.Background(), "tcp", address)
			if err != nil {
				_ = front.Close()
				continue
			}
			link.mutex.Lock()
			link.sockets = append(link.sockets, front, back)
			if cutCount := link.cutCount; !link.isCut {
				goroutines.Go(func() { link.forwardBytes(front, back, cutCount) })
				goroutines.Go(func() { link.forwardBytes(back, front, cutCount) })
			}
			link.mutex.Unlock()
		}
	})
	cluster.t.Cleanup(func() {
		_ = listener.Close()
		goroutines.Wait()
	})
	return link
}

func (link *testLink) forwardBytes(source, destination net.Conn, cutCount int) {
	buffer := make([]byte, 64<<10)
	for {
		byteCount, err := source.Read(buffer)
		time.Sleep(link.oneWayDelay)
		link.mutex.Lock()
		wasCut := link.cutCount != cutCount
		link.mutex.Unlock()
		if wasCut {
			return
		}
		if err == nil {
			_, err = destination.Write(buffer[:byteCount])
		}
		if err != nil {
			_ = destination.Close()
			return
		}
	}
}

func (link *testLink) setCut(isCut bool) {
	link.mutex.Lock()
	defer link.mutex.Unlock()
	link.isCut = isCut
	link.cutCount++
}

func (link *testLink) closeSockets() {
	link.mutex.Lock()
	defer link.mutex.Unlock()
	for _, open := range link.sockets {
		_ = open.Close()
	}
}
