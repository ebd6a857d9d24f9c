package main

import (
	"context"
	"fmt"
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
