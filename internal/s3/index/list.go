package index

import (
	"cmp"
	"context"
	"errors"
	"strings"

	"github.com/coralreel/coralreel/internal/s3/index/format"
	"github.com/coralreel/coralreel/internal/s3/index/model"
	"github.com/coralreel/coralreel/internal/s3/index/rowkey"
	"github.com/coralreel/coralreel/internal/s3/sqldb"
)

// ListQuery selects a page of a listing.
type ListQuery struct {
	Prefix string
	// Keys that contain Delimiter after Prefix are grouped into common prefixes.
	Delimiter string
	// The page has only keys and common prefixes that are greater than After.
	After string
	// With AfterUploadID, ListUploads also returns those uploads of the key After whose ID is greater.
	AfterUploadID string
	// Limit bounds the sum of entries and common prefixes. A page with the limit 0 is not truncated.
	Limit int
}

// Entry is an element of a listing.
type Entry[T any] struct {
	Key   string
	Value T
}

// Page is a part of a listing, in the byte order of its keys.
type Page[T any] struct {
	Entries        []Entry[T]
	CommonPrefixes []string
	// If IsTruncated, NextAfter and NextAfterUploadID select the next page.
	IsTruncated       bool
	NextAfter         string
	NextAfterUploadID string
}

// List returns a page of a bucket's objects, or ErrNoSuchBucket.
func (x *Index) List(ctx context.Context, bucketName string, query ListQuery) (Page[model.Summary], error) {
	bucket, err := x.GetBucket(ctx, bucketName)
	if err != nil {
		return Page[model.Summary]{}, err
	}
	scanner := listScanner[model.Summary]{
		query:          query,
		allowsSkipScan: true,
		encodePrefix:   func(prefix string) string { return rowkey.EncodeObjectKey(bucket.ID, prefix) },
		decodeKey:      func(rowKey string) (string, string) { return rowKey[rowkey.BucketPrefixBytes:], "" },
		decodeValue:    func(encoded []byte, summary *model.Summary) error { return format.DecodeValue(encoded, summary) },
	}
	return scanner.readNearestPage(ctx, x, rowkey.EncodeObjectKey(bucket.ID, query.After))
}

// ListUploads returns a page of a bucket's uploads that are not completed, or ErrNoSuchBucket.
func (x *Index) ListUploads(ctx context.Context, bucketName string, query ListQuery) (Page[model.Upload], error) {
	bucket, err := x.GetBucket(ctx, bucketName)
	if err != nil {
		return Page[model.Upload]{}, err
	}
	scanner := listScanner[model.Upload]{
		query: query,
		encodePrefix: func(prefix string) string {
			return rowkey.EncodeBucketPrefix(rowkey.KindUpload, bucket.ID) + rowkey.EscapeString(prefix)
		},
		decodeKey:   rowkey.DecodeTerminatedKey,
		decodeValue: func(encoded []byte, upload *model.Upload) error { return format.DecodeValue(encoded, upload) },
	}
	afterUploadID := query.AfterUploadID
	if afterUploadID == "" {
		afterUploadID = "\xff" // Follows every ID.
	}
	return scanner.readNearestPage(ctx, x, rowkey.EncodeUploadKey(bucket.ID, query.After, afterUploadID))
}

// listScanner builds a page from range scans of one kind of row.
type listScanner[T any] struct {
	query ListQuery
	// encodePrefix returns the prefix of the rows whose object key starts with prefix.
	encodePrefix func(prefix string) string
	decodeKey    func(rowKey string) (key, uploadID string)
	decodeValue  func(encoded []byte, value *T) error
	// allowsSkipScan requires that a row's key ends with the unescaped object key.
	allowsSkipScan bool

	// minVersion is the state of the database that each scan must reflect.
	minVersion rowVersion
	// usesSkipScan is set once most rows of a scan were in common prefixes. Each row of a skip scan costs more.
	usesSkipScan bool
	// remainingKeys starts after the last entry, or after all rows of the last common prefix.
	remainingKeys rowkey.Range
	page          Page[T]
}

// readNearestPage uses the standby for a listing with a delimiter, which can take one statement for each
// common prefix, and so too many round trips to a primary in another region.
func (s *listScanner[T]) readNearestPage(ctx context.Context, x *Index, afterRowKey string) (Page[T], error) {
	s.remainingKeys = rowkey.GetPrefixRange(s.encodePrefix(s.query.Prefix))
	s.remainingKeys.Start = max(s.remainingKeys.Start, afterRowKey+"\x00")
	polled, err := x.validateRows(ctx, s.remainingKeys)
	if err != nil {
		return Page[T]{}, err
	}
	s.minVersion = polled.version
	if s.query.Delimiter != "" && x.standby != nil {
		if page, err := new(*s).readStandbyPage(ctx, x); err == nil {
			return page, nil
		}
	}
	return s.readPage(ctx, x.readPool)
}

// readStandbyPage fails unless the standby has every batch that the primary had at the call.
func (s *listScanner[T]) readStandbyPage(ctx context.Context, x *Index) (Page[T], error) {
	_, required, err := x.readPrimaryRow(ctx, rowkey.AllRows.End)
	if err := cmp.Or(err, s.minVersion.checkSuccessor(required)); err != nil {
		return Page[T]{}, err
	}
	_, actual := x.standby.readRow(ctx, rowkey.AllRows.End)
	if actual.databaseID != required.databaseID || actual.sequence < required.sequence {
		return Page[T]{}, errors.New("the standby lags behind the primary")
	}
	s.minVersion = actual
	return s.readPage(ctx, x.standby.database)
}

func (s *listScanner[T]) readPage(ctx context.Context, q sqldb.Querier) (Page[T], error) {
	if s.query.Limit <= 0 {
		return Page[T]{}, nil
	}
	rowLimit := scanPageRowCount + 1
	if s.query.Delimiter != "" {
		rowLimit = 16
	}
	for {
		previousCount := s.getElementCount()
		rowLimit = min(rowLimit, min(s.query.Limit-previousCount, scanPageRowCount)+1)
		rowCount, err := s.scanRows(ctx, q, rowLimit)
		if err != nil {
			return Page[T]{}, err
		}
		if s.page.IsTruncated {
			return s.page, nil
		}
		if rowCount < rowLimit {
			return Page[T]{Entries: s.page.Entries, CommonPrefixes: s.page.CommonPrefixes}, nil
		}
		// Rows within a common prefix are read in vain, so the next scan is sized by the yield of this one.
		addedCount := s.getElementCount() - previousCount
		rowLimit = 4 * max(1, addedCount)
		s.usesSkipScan = s.usesSkipScan || s.allowsSkipScan && 3*addedCount < rowCount
		if s.usesSkipScan {
			rowLimit = scanPageRowCount + 1
		}
	}
}

func (s *listScanner[T]) getElementCount() int {
	return len(s.page.Entries) + len(s.page.CommonPrefixes)
}

func (s *listScanner[T]) scanRows(ctx context.Context, q sqldb.Querier, rowLimit int) (rowCount int, err error) {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	statement := scanSummariesStatement
	var arguments []any
	if s.usesSkipScan {
		statement = skipScanStatements[q.GetEngine()]
		arguments = []any{len(s.encodePrefix(s.query.Prefix)), []byte(s.query.Delimiter)}
	}
	rows, version, err := readVersionedRange(ctx, q, statement, s.remainingKeys, rowLimit, arguments...)
	if err := cmp.Or(err, s.minVersion.checkSuccessor(version)); err != nil {
		return 0, wrapUnavailable(err)
	}
	for _, scannedRow := range rows {
		if s.page.IsTruncated || scannedRow.Key < s.remainingKeys.Start {
			continue
		}
		if err := s.addRow(scannedRow); err != nil {
			return 0, err
		}
	}
	return len(rows), nil
}

func (s *listScanner[T]) addRow(scannedRow format.Row) error {
	key, uploadID := s.decodeKey(scannedRow.Key)
	commonPrefix := findCommonPrefix(key, s.query)
	s.remainingKeys.Start = scannedRow.Key + "\x00"
	if commonPrefix != "" {
		s.remainingKeys.Start = rowkey.GetPrefixRange(s.encodePrefix(commonPrefix)).End
	}
	switch {
	case commonPrefix != "" && commonPrefix <= s.query.After:
	case s.getElementCount() == s.query.Limit:
		s.page.IsTruncated = true
	case commonPrefix != "":
		s.page.CommonPrefixes = append(s.page.CommonPrefixes, commonPrefix)
		s.page.NextAfter = commonPrefix
		s.page.NextAfterUploadID = ""
	default:
		s.page.Entries = append(s.page.Entries, Entry[T]{Key: key})
		s.page.NextAfter = key
		s.page.NextAfterUploadID = uploadID
		return s.decodeValue(scannedRow.Summary, &s.page.Entries[len(s.page.Entries)-1].Value)
	}
	return nil
}

// findCommonPrefix returns the common prefix under which query groups key, or "".
func findCommonPrefix(key string, query ListQuery) string {
	offset := strings.Index(key[len(query.Prefix):], query.Delimiter)
	if query.Delimiter == "" || offset < 0 {
		return ""
	}
	return key[:len(query.Prefix)+offset+len(query.Delimiter)]
}
