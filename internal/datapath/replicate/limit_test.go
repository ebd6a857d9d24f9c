package replicate

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/core/videoid/videotest"
	"github.com/coralreel/coralreel/internal/datapath/localstore"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// stalledResolver answers no fetch before its context ends.
type stalledResolver struct{ fetchCount atomic.Int32 }

func (resolver *stalledResolver) FetchInBackground(ctx context.Context, _ wire.ChunkRange, _ clustermap.NodeIndex) (localstore.Span, error) {
	resolver.fetchCount.Add(1)
	<-ctx.Done()
	return localstore.Span{}, ctx.Err()
}

func TestRestoresOfSeparateCallsShareOneLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const excessCount = 10
		replicator, _ := newTestReplicator(t, 1)
		resolver := &stalledResolver{}
		replicator.Resolver = resolver
		ctx, cancel := context.WithCancel(t.Context())
		outcomes := make(chan error, maxPendingRestores+excessCount)
		for index := range cap(outcomes) {
			id := videotest.NewSigner().Issue(videoid.Fields{SizeBytes: maxRangeBytes + int64(index)})
			go func() { outcomes <- replicator.RestoreReplicas(ctx, &wire.RestoreRequest{IDs: []videoid.ID{id}})[0] }()
		}
		synctest.Wait()
		if fetchCount := resolver.fetchCount.Load(); fetchCount != maxConcurrentRestores || len(outcomes) != excessCount {
			t.Errorf("fetchCount=%d refusedCount=%d", fetchCount, len(outcomes))
		}
		cancel()
		for index := range cap(outcomes) {
			if err := <-outcomes; errors.Is(err, wire.ErrOverloaded) != (index < excessCount) {
				t.Fatalf("index=%d err=%v", index, err)
			}
		}
	})
}
