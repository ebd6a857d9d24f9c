package controller_test

import (
	"crypto/tls"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/control/controller/controltest"
	"github.com/coralreel/coralreel/internal/platform/secrets"
	"github.com/coralreel/coralreel/internal/testutil/testsupport"
)

// silenceController replaces the named controller by an etcd port that answers no request, and counts those for its version.
func silenceController(t *testing.T, cluster *controltest.Cluster, name string, versionRequestCount *atomic.Int32) {
	cluster.StopController(name)
	configuration := cluster.GetControllerConfig(name)
	credentials, err := secrets.LoadCredentials(configuration.CredentialsDirectory)
	testsupport.RequireSuccess(t, err)
	listener, err := tls.Listen("tcp", configuration.Controller.PeerListenAddress, credentials.NewServerTLSConfig())
	testsupport.RequireSuccess(t, err)
	server := &http.Server{ReadHeaderTimeout: time.Minute, Handler: http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/version" {
			versionRequestCount.Add(1)
		}
		<-request.Context().Done()
	})}
	go func() { _ = server.Serve(listener) }() // It ends with Close.
	t.Cleanup(func() { _ = server.Close() })
}

func TestRecoveryOutlastsTheStopOfALeaderWithSilentMembers(t *testing.T) {
	t.Parallel()
	cluster := controltest.Start(t)
	var leader string
	cluster.WaitUntil("a controller leads", func() bool {
		leader = cluster.GetStatus().Leader
		return leader != ""
	})
	followers := slices.DeleteFunc(slices.Clone(cluster.Controllers), func(name string) bool { return name == leader })
	var versionRequestCount atomic.Int32
	silenceController(t, cluster, followers[0], &versionRequestCount)
	cluster.WaitUntil("the leader asks the silent member for its version", func() bool { return versionRequestCount.Load() > 0 })
	silenceController(t, cluster, followers[1], &versionRequestCount)
	waitForProblem(cluster, leader, "no quorum")
	recoverQuorum(t, cluster)
}
