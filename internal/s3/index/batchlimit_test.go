package index

import (
	"strconv"
	"testing"
)

func testLargeDeletion(t testing.TB, f *fixture) {
	const objectCount = 10
	extent := uploadObject(f.videos.Store, "a").Extents[0]
	object := Object{Summary: Summary{SizeBytes: MaxExtentCount}}
	for range MaxExtentCount {
		object.Extents = append(object.Extents, extent)
	}
	objectBytes := len(encodeValue(&object.Content))
	var keys []string
	for keyIndex := range objectCount {
		keys = append(keys, strconv.Itoa(keyIndex))
		f.submitRequest(Request{PutObject: &PutObject{Bucket: testBucket, Key: keys[keyIndex], Object: object}}, nil)
	}
	name := f.createUpload("upload")
	f.putPart(name, 1, "part", nil)
	previousVersion := f.putObject("kept", "text").Version

	request := buildDelete(append(keys, "kept")...)
	request.DeleteObjects.Objects[objectCount].Condition.IfETag = "other"
	result := f.submitRequest(request, nil)
	requireEqual(t, "refusals", result.KeyRefusals, append(make([]Refusal, objectCount), ErrPreconditionFailed))
	f.requireUsage(Usage{ObjectCount: 1, ObjectBytes: 4, PartCount: 1, PartBytes: 4})
	if batchCount := int(result.Version - previousVersion); batchCount*(maxLoadedBytes+objectBytes) < objectCount*objectBytes {
		t.Errorf("batchCount=%d deleted objectCount=%d with objectBytes=%d", batchCount, objectCount, objectBytes)
	}

	bucket, err := f.GetBucket(t.Context(), testBucket)
	requireSuccess(t, err)
	partBytes, err := measureParts(t.Context(), f.database, getPrefixRange(encodePartPrefix(bucket.ID, name.UploadID)))
	requireSuccess(t, err)
	requireEqual(t, "partBytes exceeds a video's ID", partBytes > int64(len(extent.VideoID)), true)
}
