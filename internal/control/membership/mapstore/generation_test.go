package mapstore_test

import (
	"log/slog"
	"testing"

	"github.com/coralreel/coralreel/internal/control/membership/mapstore"
	"github.com/coralreel/coralreel/internal/control/membership/membershiptest"
	"github.com/coralreel/coralreel/internal/control/membership/protocol"
	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/testutil/testsupport"
)

func TestReservationRefusesEarlierGenerationsAfterARestart(t *testing.T) {
	bootstrap := membershiptest.CreateMap(t, 3)
	options := mapstore.Options{
		BootstrapMapPath: membershiptest.WriteMap(t, bootstrap), Directories: []string{t.TempDir()}, Logger: slog.New(slog.DiscardHandler),
	}
	store, err := mapstore.Open(options)
	testsupport.RequireSuccess(t, err)
	if _, err := store.ReserveGeneration(protocol.Reservation{Generation: 2, BaseEpoch: bootstrap.Epoch - 1}); err == nil {
		t.Error("the node reserves a generation for an older base than its map")
	}
	reservation := protocol.Reservation{Generation: 2, BaseEpoch: bootstrap.Epoch}
	_, err = store.ReserveGeneration(reservation)
	testsupport.RequireSuccess(t, err)

	store, err = mapstore.Open(options)
	testsupport.RequireSuccess(t, err)
	if _, err := store.ReserveGeneration(reservation); err == nil {
		t.Error("the node grants one generation twice")
	}
	next := membershiptest.AdvanceMap(bootstrap)
	if store.Install(next) == nil {
		t.Error("the node installs a map of the former quorum")
	}

	// The next recovery needs that map, if other nodes have it.
	options.Directories = nil
	peer, err := mapstore.Open(options)
	testsupport.RequireSuccess(t, err)
	testsupport.RequireSuccess(t, peer.Install(next))
	testsupport.RequireSuccess(t, store.FetchRecoveryBase(t.Context(), &peerCaller{respond: peer.HandleRPC}, "peer", next.Epoch))
	if epoch := store.GetMap().Epoch; epoch != next.Epoch {
		t.Errorf("epoch=%d, expected %d", epoch, next.Epoch)
	}
	recovered := next.Clone()
	recovered.Epoch = clustermap.NewEpoch(2, 1)
	testsupport.RequireSuccess(t, store.Install(recovered))
}
