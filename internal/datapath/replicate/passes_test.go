package replicate

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coralreel/coralreel/internal/transport/wire"
)

func TestLargeVideoIsEncodedInPasses(t *testing.T) {
	synctest.Test(t, checkEncodingPasses)
}

func checkEncodingPasses(t *testing.T) {
	replicator, environment := newTestReplicator(t, 2_000_000)
	task := EncodeTask{ID: environment.id, Slots: 0b1111}
	expected, err := replicator.EncodeVideo(t.Context(), task)
	if err != nil {
		t.Fatal(err)
	}
	fetchesPerPass := environment.fetchCount.Load()
	for passSlots, expectedPassCount := range map[uint64]int32{0: 4, 0b1: 4, 0b111: 2, 0b1111: 1} {
		replicator.maxPassBytes = replicator.Network.GetCodec(task.ID.GetGroup()).GetStripeBytes(task.ID, passSlots)
		environment.fetchCount.Store(0)
		encoding := requestEncoding(t, replicator, task.ID)
		if encoding.Status != wire.StatusOK || encoding.Stored != task.Slots || encoding.Fingerprint != expected.GetFingerprint() {
			t.Errorf("passSlots=%04b encoding=%+v", passSlots, encoding)
		}
		if passCount := environment.fetchCount.Load() / fetchesPerPass; passCount != expectedPassCount {
			t.Errorf("passSlots=%04b passCount=%d, expected %d", passSlots, passCount, expectedPassCount)
		}
	}
}

func TestOnlyLargeFragmentsWaitForTheSharedMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		replicator, _ := newTestReplicator(t, 1)
		canReserve := func(sizeBytes int64) bool {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			_, err := replicator.ReserveFragmentMemory(ctx, sizeBytes)
			return err == nil
		}
		release, err := replicator.ReserveFragmentMemory(t.Context(), 2*maxPassBytes)
		if err != nil {
			t.Fatal(err)
		}
		if !canReserve(MaxBatchBytes) || canReserve(MaxBatchBytes+1) {
			t.Error("expected only fragments above MaxBatchBytes to wait")
		}
		release()
		if !canReserve(maxPassBytes) {
			t.Error("release has not freed maxPassBytes")
		}
	})
}
