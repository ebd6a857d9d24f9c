package upload

import (
	"testing"

	"github.com/coralreel/coralreel/internal/transport/rpc"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

func TestShortVideoLeavesInteractiveConnectionFree(t *testing.T) {
	for sizeBytes, expected := range map[int]rpc.Class{1000: rpc.ClassInteractive, 200_000: rpc.ClassBulk} {
		if actual := getWriteOptions(&wire.WriteReplicaRequest{Data: make([]byte, sizeBytes)}).Class; actual != expected {
			t.Errorf("sizeBytes=%d: class=%d, expected=%d", sizeBytes, actual, expected)
		}
	}
}
