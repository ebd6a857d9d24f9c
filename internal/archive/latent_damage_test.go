package archive

import (
	"context"
	"testing"

	"github.com/coralreel/coralreel/client"
	"github.com/coralreel/coralreel/internal/core/videoid"
)

func (cluster *mockCluster) VerifyVideo(_ context.Context, text string) error {
	id, _ := videoid.Parse(text)
	return cluster.failures[id]
}

func (cluster fixedStatCluster) VerifyVideo(context.Context, string) error { return cluster.statErr }

// damagedCluster confirms every video in Stat, and can read none whole.
type damagedCluster struct{ *mockCluster }

func (damagedCluster) VerifyVideo(context.Context, string) error {
	return &client.StatusError{StatusCode: 503}
}

func TestRepeatedExportFailsForLatentDamage(t *testing.T) {
	h, source, _ := createExport(t)
	h.checkExport(damagedCluster{source}, Summary{Failed: 10}, "its file is kept")
	h.checkImport(newEmptyCluster(), Summary{Copied: 10}, "")
}
