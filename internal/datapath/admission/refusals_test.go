package admission

import (
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coralreel/coralreel/internal/platform/workclass"
)

// Otherwise the retries of popular misses keep a node with an empty cache overloaded, even below its peak.
func TestMissIsRefusedOnlyForTheAttemptsOfOneClient(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const videoCount = 1000
		gate, random := NewGate(), rand.New(rand.NewPCG(1, 1))
		for range 200 {
			runTurn(gate, 10*time.Millisecond, time.Second, 40)
		}
		var oneClientAdmittedCount int
		for range videoCount {
			key, refusedCount := random.Uint64(), 0
			for attemptIndex := range 3 * maxRefusalCount {
				if !gate.AdmitRequest(workclass.Hot, key) {
					refusedCount++
				} else if attemptIndex < maxRefusalCount {
					oneClientAdmittedCount++
				}
			}
			if refusedCount > maxRefusalCount {
				t.Fatalf("key=%x refusedCount=%d", key, refusedCount)
			}
		}
		if oneClientAdmittedCount > maxRefusalCount*videoCount/20 {
			t.Errorf("oneClientAdmittedCount=%d videoCount=%d", oneClientAdmittedCount, videoCount)
		}
	})
}
