package controller_test

import (
	"bytes"
	"errors"
	"log/slog"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/control/controller/controltest"
	"github.com/coralreel/coralreel/internal/control/controller/etcdmember"
	"github.com/coralreel/coralreel/internal/control/membership/mapstore"
	"github.com/coralreel/coralreel/internal/control/membership/membershiptest"
	"github.com/coralreel/coralreel/internal/platform/secrets"
)

// The map is above etcd's default request limit of 1.5 MiB.
func TestEtcdStoresAMapOfTenThousandNodes(t *testing.T) {
	cluster := controltest.Provision(t)
	configuration := cluster.GetControllerConfig("east-controller")
	credentials, credentialsErr := secrets.LoadCredentials(configuration.CredentialsDirectory)
	bootstrap, mapErr := mapstore.ReadMapFile(configuration.MapFile)
	if err := errors.Join(credentialsErr, mapErr); err != nil {
		t.Fatal(err)
	}
	member, err := etcdmember.Bootstrap(etcdmember.Options{
		OnMapChange: func() {},
		Name:        configuration.Name, Directory: configuration.Controller.DataDirectory, ListenAddress: configuration.Controller.PeerListenAddress,
		Controllers: bootstrap.Controllers, Credentials: credentials.GetPaths(), OnPanic: func() {}, Logger: slog.New(slog.DiscardHandler),
	}, "test", bootstrap.Controllers[:1])
	if err != nil {
		t.Fatal(err)
	}
	defer member.Stop(5 * time.Second) //nolint:errcheck // The scenarios check the stop.
	first := membershiptest.CreateMap(t, 3334)
	second := membershiptest.AdvanceMap(first)
	cluster.WaitUntil("the member leads", func() bool { return member.GetStatus().IsLeader })
	if err := errors.Join(member.SwapMap(t.Context(), 0, first), member.SwapMap(t.Context(), first.Epoch, second)); err != nil {
		t.Fatal(err)
	}
	if err := member.SwapMap(t.Context(), first.Epoch, second); !errors.Is(err, etcdmember.ErrConflict) {
		t.Fatalf("a swap from an outdated epoch returned err=%v", err)
	}
	stored, err := member.ReadNewerMap(t.Context(), first.Epoch)
	if err != nil || !bytes.Equal(stored.Encode(), second.Encode()) {
		t.Fatalf("the stored map differs: err=%v", err)
	}
	t.Logf("mapBytes=%d", len(second.Encode()))
}
