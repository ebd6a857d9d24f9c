package archive

import (
	"context"
	"io"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid"
)

// importHookCluster calls hook before each import of a video.
type importHookCluster struct {
	*mockCluster
	hook func()
}

func (cluster importHookCluster) Import(ctx context.Context, id videoid.ID, file io.ReaderAt) (bool, error) {
	cluster.hook()
	return cluster.mockCluster.Import(ctx, id, file)
}

func TestImportFailsIfAnExportReplacesItsS3Names(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := harness{t, t.TempDir()}
		source, _, _ := newS3Cluster()
		h.checkExport(source, Summary{Copied: 2, Tombstones: 1, S3Time: getCurrentTime()}, "")
		time.Sleep(time.Hour)
		destination := importHookCluster{newEmptyCluster(), sync.OnceFunc(func() {
			h.checkExport(source, Summary{Present: 2, Tombstones: 1, S3Time: getCurrentTime()}, "")
		})}
		h.checkImport(destination, Summary{Copied: 2, Tombstones: 1}, "repeat the import")
		h.checkImport(destination, Summary{Present: 2, Tombstones: 1, S3Time: getCurrentTime()}, "")
	})
}
