package index

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/coralreel/coralreel/internal/s3/index/model"
)

func drawText(random *rand.Rand, maxLength int) string {
	const alphabet = "ab//\x00\x01\xff"
	text := make([]byte, random.IntN(maxLength+1))
	for byteIndex := range text {
		text[byteIndex] = alphabet[random.IntN(len(alphabet))]
	}
	return string(text)
}

// listByDefinition returns the keys and the common prefixes of a whole listing of sortedKeys.
func listByDefinition(sortedKeys []string, query ListQuery) (keys, commonPrefixes []string) {
	for _, key := range sortedKeys {
		suffix, hasPrefix := strings.CutPrefix(key, query.Prefix)
		directory, _, hasDelimiter := strings.Cut(suffix, query.Delimiter)
		commonPrefix := query.Prefix + directory + query.Delimiter
		switch {
		case !hasPrefix || key <= query.After:
		case query.Delimiter == "" || !hasDelimiter:
			keys = append(keys, key)
		case commonPrefix > query.After:
			commonPrefixes = append(commonPrefixes, commonPrefix)
		}
	}
	return keys, slices.Compact(commonPrefixes)
}

// compareListings pages through random queries, and compares each result with listByDefinition.
func compareListings[T any](t testing.TB, sortedKeys []string, list func(ListQuery) (Page[T], error)) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 200 {
		query := ListQuery{
			Prefix: drawText(random, 2), Delimiter: drawText(random, 2), After: drawText(random, 3), Limit: 1 + random.IntN(30),
		}
		description := fmt.Sprintf("%#v", query)
		expectedKeys, expectedPrefixes := listByDefinition(sortedKeys, query)
		var keys, commonPrefixes []string
		for pageIndex, isTruncated := 0, true; isTruncated; pageIndex++ {
			page, err := list(query)
			requireSuccess(t, err)
			elementCount := len(page.Entries) + len(page.CommonPrefixes)
			if elementCount > query.Limit || page.IsTruncated && elementCount < query.Limit || pageIndex > 0 && elementCount == 0 {
				t.Fatalf("%s: pageIndex=%d elementCount=%d", description, pageIndex, elementCount)
			}
			for _, entry := range page.Entries {
				keys = append(keys, entry.Key)
			}
			commonPrefixes = append(commonPrefixes, page.CommonPrefixes...)
			query.After = page.NextAfter
			query.AfterUploadID = page.NextAfterUploadID
			isTruncated = page.IsTruncated
		}
		requireEqual(t, description+": keys", keys, expectedKeys)
		requireEqual(t, description+": commonPrefixes", commonPrefixes, expectedPrefixes)
	}
}

func drawSortedKeys(keyCount, maxLength int) (keys []string) {
	random := rand.New(rand.NewPCG(2, 2))
	for len(keys) < keyCount {
		if key := drawText(random, maxLength); key != "" {
			keys = append(keys, key)
		}
	}
	slices.Sort(keys)
	return keys
}

func testListing(t testing.TB, f *fixture) {
	keys := slices.Compact(drawSortedKeys(500, 6))
	f.putObjects(keys)
	compareListings(t, keys, func(query ListQuery) (Page[model.Summary], error) { return f.List(t.Context(), testBucket, query) })
}

func testUploadListing(t testing.TB, f *fixture) {
	completedName := f.createUpload("completed/key")
	f.putPart(completedName, 1, "text", nil)
	f.submitRequest(buildCompletion(completedName, model.CompletedPart{Number: 1, ETag: "text"}), nil)
	keys := drawSortedKeys(60, 3)
	for _, key := range keys {
		f.createUpload(key)
	}
	compareListings(t, keys, func(query ListQuery) (Page[model.Upload], error) {
		return f.ListUploads(t.Context(), testBucket, query)
	})
}

func testListingDuringRebuild(t testing.TB, f *fixture) {
	f.putObject("key", "text")
	restoreTables(t, f.database, tableDump{"s3_head": nil, "s3_rows": nil})
	_, err := f.List(t.Context(), testBucket, ListQuery{Limit: 1})
	requireError(t, err, ErrUnavailable)
}
