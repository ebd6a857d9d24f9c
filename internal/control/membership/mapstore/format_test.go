package mapstore_test

import (
	"errors"
	"log/slog"
	"testing"

	"github.com/coralreel/coralreel/internal/control/membership/mapstore"
	"github.com/coralreel/coralreel/internal/control/membership/membershiptest"
	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/testutil/testsupport"
)

func TestNewerMapWithLowerFormatVersionIsRejected(t *testing.T) {
	current := membershiptest.CreateMap(t, 4)
	store := membershiptest.OpenStore(t, current)
	lowered := membershiptest.AdvanceMap(current).Clone()
	lowered.FormatVersion = clustermap.MinFormatVersion
	if err := store.Install(lowered); err == nil || store.GetMap().FormatVersion != current.FormatVersion {
		t.Errorf("err=%v formatVersion=%d", err, store.GetMap().FormatVersion)
	}
}

func TestMapOfLaterFormatVersionIsNotReplacedByOlderMap(t *testing.T) {
	supported := membershiptest.CreateMap(t, 4)
	later := supported.RaiseFormatVersion(clustermap.NewestFormatVersion + 1)
	for _, stored := range []struct{ bootstrap, persisted *clustermap.Map }{{supported, later}, {later, supported}} {
		directory := t.TempDir()
		testsupport.RequireSuccess(t, mapstore.WriteFile(directory, mapstore.FileName, stored.persisted.Encode()))
		_, err := mapstore.Open(mapstore.Options{
			BootstrapMapPath: membershiptest.WriteMap(t, stored.bootstrap), Directories: []string{directory},
			Logger: slog.New(slog.DiscardHandler),
		})
		if !errors.Is(err, clustermap.ErrUnsupportedFormat) {
			t.Errorf("bootstrapFormatVersion=%d: err=%v, expected ErrUnsupportedFormat", stored.bootstrap.FormatVersion, err)
		}
	}
}
