package index

import (
	"fmt"
	"testing"

	"github.com/coralreel/coralreel/internal/s3/index/format"
	"github.com/coralreel/coralreel/internal/s3/index/model"
	"github.com/coralreel/coralreel/internal/s3/index/rowkey"
)

func TestLargeChangeSetIsAppliedInParts(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		f := newFixture(t, createSQLitePath)
		object := uploadObject(f.videos.Store, "text")
		for range maxLoadedBytes / 4 / model.MaxInlineBytes {
			object.Extents = append(object.Extents, model.Extent{SizeBytes: model.MaxInlineBytes, Inline: make([]byte, model.MaxInlineBytes)})
			object.SizeBytes += model.MaxInlineBytes
		}
		object.Version = f.submitRequest(model.Request{PutObject: &model.PutObject{Bucket: testBucket, Key: "0", Object: object}}, nil).Version
		var changes format.ChangeSet
		for keyIndex := range 9 {
			if keyIndex > 0 {
				f.submitRequest(buildCopy(fmt.Sprint(keyIndex), "0", &object), nil)
			}
			rowKey := rowkey.EncodeObjectKey(f.validation.Load().findBucketID(testBucket), fmt.Sprint(keyIndex))
			changes.Rows = append(changes.Rows, format.Row{Key: rowKey})
		}
		parts, err := splitChanges(t.Context(), f.database, changes)
		requireSuccess(t, err)
		requireEqual(t, "partCount", len(parts), 3)
		requireSuccess(t, applyChanges(t.Context(), f.database, changes, map[string]format.Row{}))
		f.requireUsage(Usage{})
		f.collectAllGarbage(0)
	})
}
