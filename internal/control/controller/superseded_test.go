package controller_test

import (
	"context"
	"errors"
	"net"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/control/controller/controltest"
	"github.com/coralreel/coralreel/internal/control/membership"
	"github.com/coralreel/coralreel/internal/control/membership/protocol"
	"github.com/coralreel/coralreel/internal/platform/secrets"
	"github.com/coralreel/coralreel/internal/testutil/testsupport"
	"github.com/coralreel/coralreel/internal/transport/rpc"
)

// startBareTransport serves no method under the named process's certificate, and returns its address.
func startBareTransport(t *testing.T, cluster *controltest.Cluster, name, listenAddress string, routes map[string]rpc.Route) string {
	credentials, err := secrets.LoadCredentials(cluster.GetControllerConfig(name).CredentialsDirectory)
	testsupport.RequireSuccess(t, err)
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", listenAddress)
	testsupport.RequireSuccess(t, err)
	transport, err := rpc.NewTransport(rpc.Options{
		Credentials: credentials,
		Resolve:     func(peer string) (rpc.Route, bool) { route, ok := routes[peer]; return route, ok },
		Handler:     func(context.Context, rpc.Incoming) ([]byte, error) { return nil, errors.ErrUnsupported },
	})
	testsupport.RequireSuccess(t, err)
	go func() { _ = transport.Serve(listener) }() // It ends with Close.
	t.Cleanup(func() { _ = transport.Close() })
	return listener.Addr().String()
}

// The controller's own dial reaches itself, and those of the other controllers reach its replacement.
func TestControllerThatFindsItselfAtItsAddressStopsVoting(t *testing.T) {
	const name = "west-controller"
	cluster := controltest.Start(t)
	routes := map[string]rpc.Route{name: {Address: startBareTransport(t, cluster, name, "127.0.0.1:0", nil)}}
	for _, peer := range []string{"east-controller", "central-controller"} {
		cluster.StopController(peer)
		startBareTransport(t, cluster, peer, cluster.GetControllerConfig(peer).Network.ListenAddress, routes)
	}
	waitForProblem(cluster, name, "another process runs as controller")
}

// The replacement takes over the listener of the former process and calls nobody, so only a new dial can find it.
func TestControllerRefusesAFormerProcessThatAnotherPeerHasRefused(t *testing.T) {
	const name = "east-1"
	cluster := controltest.Start(t)
	former := cluster.Nodes[name]
	callController := func() error {
		_, err := protocol.Call[protocol.SettingsReport](t.Context(), former.Transport, "east-controller", protocol.MethodGetSettings, time.Minute, struct{}{})
		return err
	}
	cluster.WaitUntil("the controller admits the node", func() bool { return callController() == nil })
	testsupport.RequireSuccess(t, former.Listener.Close())
	startBareTransport(t, cluster, name, former.Listener.Addr().String(), nil)
	cluster.WaitUntil("the controller refuses the former process", func() bool {
		former.HandleRefusal("east-0")
		return errors.Is(callController(), rpc.ErrRefused)
	})
}

// The former process keeps the nodes' connections, and no other controller can reveal its replacement.
func TestRecoveryIsFoundedByTheReplacementOfAController(t *testing.T) {
	const name = "east-controller"
	cluster := controltest.Start(t)
	for _, controllerName := range cluster.Controllers {
		cluster.WipeController(controllerName)
	}
	configuration := cluster.GetControllerConfig(name)
	credentials, err := secrets.LoadCredentials(configuration.CredentialsDirectory)
	testsupport.RequireSuccess(t, err)
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", configuration.Network.ListenAddress)
	testsupport.RequireSuccess(t, err)
	former, err := rpc.NewTransport(rpc.Options{
		Credentials: credentials,
		Resolve:     func(string) (rpc.Route, bool) { return rpc.Route{}, false },
		Handler:     func(context.Context, rpc.Incoming) ([]byte, error) { return []byte("{}"), nil },
	})
	testsupport.RequireSuccess(t, err)
	t.Cleanup(func() { _ = former.Close() })
	go func() { _ = former.Serve(listener) }() // It ends with the listener.
	node := cluster.Nodes["east-0"]
	cluster.WaitUntil("the node reaches the former process", func() bool { return node.GetControllerStatus(t.Context()).ReachableCount == 1 })
	testsupport.RequireSuccess(t, listener.Close())

	cluster.StartController(name, replace)
	witness := cluster.Nodes["west-0"]
	cluster.WaitUntil("the replacement answers", func() bool {
		witness.Transport.LocatePeer(t.Context(), name)
		state, err := protocol.Call[protocol.StateReply](t.Context(), witness.Transport, name, protocol.MethodGetState, time.Minute, struct{}{})
		return err == nil && state.Role == protocol.RoleWaiting
	})
	plan, err := connectClient(t, cluster).SubmitRecovery(t.Context(), membership.RecoveryRequest{Apply: true})
	if err != nil || plan.NextEpoch.GetGeneration() == 0 {
		t.Fatalf("plan=%+v err=%v, expected a new generation, which only the replacement can found", plan, err)
	}
}
