package cache

import (
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid/videotest"
	"github.com/coralreel/coralreel/internal/testutil/testsupport"
)

func TestChunkExpiresBetweenHalfOfMaxAgeAndMaxAge(t *testing.T) {
	chunks, err := New(1 << 20)
	testsupport.RequireSuccess(t, err)
	defer chunks.Close()
	id, content := videotest.GenerateVideo(1, 0, 1000)
	for cursor := range uint64(partitionCount) {
		chunks.expiryCursor.Store(cursor)
		var age time.Duration
		for chunks.Add(id, 0, content, 1); chunks.Contains(id, 0) && age <= MaxAge; age += ExpiryInterval {
			chunks.ExpireNextPartition()
		}
		if age <= MaxAge/2 || age > MaxAge {
			t.Fatalf("cursor=%d age=%v MaxAge=%v", cursor, age, MaxAge)
		}
	}
}
