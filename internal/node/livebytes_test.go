package node

import (
	"testing"

	"github.com/coralreel/coralreel/internal/storage/blobstore"
)

func TestStoredBytesIncludeTheFastTier(t *testing.T) {
	usage := blobstore.Usage{Fast: blobstore.ClassUsage{LiveBytes: 3}, Capacity: blobstore.ClassUsage{LiveBytes: 4}}
	if actualBytes := sumLiveBytes(usage); actualBytes != 7 {
		t.Errorf("actualBytes=%d expectedBytes=7", actualBytes)
	}
}
