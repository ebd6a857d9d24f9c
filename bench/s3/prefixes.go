package main

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
)

// listPrefixes lists the directories of formatKey on one connection.
func (b *benchmark) listPrefixes(ctx context.Context, m *measurement) error {
	input := &s3.ListObjectsV2Input{Bucket: &b.bucket, Prefix: new("v/"), Delimiter: new("/")}
	for pages := s3.NewListObjectsV2Paginator(b.client, input); pages.HasMorePages(); {
		startedAt := time.Now()
		page, err := pages.NextPage(ctx)
		if err != nil {
			return err
		}
		m.recordOperation(startedAt, len(page.CommonPrefixes), 0)
	}
	if expectedCount := min(b.library.objectCount, 1<<16); m.objectCount != expectedCount {
		return fmt.Errorf("prefixCount=%d expectedCount=%d", m.objectCount, expectedCount)
	}
	return nil
}

// listSample lists a 64th of the directories of formatKey with their keys, on one connection.
func (b *benchmark) listSample(ctx context.Context, m *measurement) error {
	expectedCount := 0
	prefixes := []string{"v/00", "v/40", "v/80", "v/c0"}
	for index := range min(b.library.objectCount, 1<<16) {
		if slices.Contains(prefixes, formatKey(index)[:4]) {
			expectedCount += 1 + (b.library.objectCount-1-index)>>16
		}
	}
	for _, prefix := range prefixes {
		input := &s3.ListObjectsV2Input{Bucket: &b.bucket, Prefix: &prefix}
		for pages := s3.NewListObjectsV2Paginator(b.client, input); pages.HasMorePages(); {
			startedAt := time.Now()
			page, err := pages.NextPage(ctx)
			if err != nil {
				return err
			}
			m.recordOperation(startedAt, len(page.Contents), 0)
		}
	}
	if m.objectCount != expectedCount {
		return fmt.Errorf("listedCount=%d expectedCount=%d", m.objectCount, expectedCount)
	}
	return nil
}
