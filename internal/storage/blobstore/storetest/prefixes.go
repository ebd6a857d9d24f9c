package storetest

import (
	"slices"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
)

// ExpectPrefixes fails the test unless AppendPrefixes and FindVideos agree with entries, which are all those of group.
func ExpectPrefixes(t T, store blobstore.Store, group uint32, entries []blobstore.Entry) {
	t.Helper()
	for kind := range blobstore.Kind(blobstore.KindCount) {
		var actual, expected []videoid.Prefix
		digests := store.GetDigests(group, kind)
		for index, entry := range entries {
			expected = append(expected, slices.Repeat([]videoid.Prefix{entry.ID.GetPrefix()}, entry.CountRecords(kind))...)
			bucket := entry.ID.GetBucket()
			if index > 0 && entries[index-1].ID.GetBucket() == bucket {
				continue
			}
			extended, digest, err := store.AppendPrefixes(actual, group, bucket, kind)
			if err != nil || digest != digests[bucket] {
				t.Fatalf("kind=%s bucket=%d actualDigest=%v expectedDigest=%v err=%v", kind, bucket, digest, digests[bucket], err)
			}
			actual = extended
		}
		slices.Sort(actual)
		if !slices.Equal(actual, expected) {
			t.Fatalf("kind=%s actualPrefixes=%x expectedPrefixes=%x", kind, actual, expected)
		}
	}
	// Every second video is requested. The prefixes of the others are replaced with absent ones.
	var prefixes []videoid.Prefix
	var expectedIDs []videoid.ID
	for index, entry := range entries {
		prefixes = append(prefixes, entry.ID.GetPrefix()^videoid.Prefix(index%2))
		if index%2 == 0 {
			expectedIDs = append(expectedIDs, entry.ID)
		}
	}
	slices.Reverse(prefixes)
	if actualIDs, err := store.FindVideos(group, prefixes); err != nil || !slices.Equal(actualIDs, expectedIDs) {
		t.Fatalf("actualIDs=%v expectedIDs=%v err=%v", actualIDs, expectedIDs, err)
	}
}
