package index

import (
	"context"
	"fmt"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/s3/sqldb"
)

const (
	// The join yields no row during a rebuild, when s3_rows is incomplete, and one with an empty key for an empty range.
	scanPrefix = "SELECT " + rowVersionColumns + `, coalesce(row_key, ''), summary, content
		FROM s3_head LEFT JOIN (SELECT row_key, summary, `
	scanSuffix = ` AS content FROM s3_rows WHERE row_key >= ? AND row_key < ? ORDER BY row_key LIMIT ?) AS page ON TRUE
		ORDER BY row_key`
	scanRowsStatement      = scanPrefix + "content" + scanSuffix
	scanSummariesStatement = scanPrefix + "NULL" + scanSuffix
	// scanPageRowCount is the number of rows that a long scan reads with one statement.
	scanPageRowCount = 1000
)

// readRange returns the first limit rows of keys. statement is scanRowsStatement or scanSummariesStatement.
func readRange(ctx context.Context, q sqldb.Querier, statement string, keys keyRange, limit int) ([]row, error) {
	rows, _, err := readVersionedRange(ctx, q, statement, keys, limit)
	return rows, err
}

// readVersionedRange also returns the state of the database that the rows reflect.
func readVersionedRange(
	ctx context.Context, q sqldb.Querier, statement string, keys keyRange, limit int, furtherArguments ...any,
) (rows []row, version rowVersion, err error) {
	hasHead := false
	arguments := append([]any{[]byte(keys.start), []byte(keys.end), limit}, furtherArguments...)
	err = q.Query(ctx, statement, arguments, func(scan sqldb.ScanFunc) error {
		hasHead = true
		var scanned row
		err := scan(&version.serverID, &version.databaseID, &version.sequence,
			&scanned.Key, &scanned.Summary, &scanned.Content)
		if scanned.isPresent() {
			rows = append(rows, scanned)
		}
		return err
	})
	if err == nil && !hasHead {
		err = ErrNotInitialized
	}
	return rows, version, err
}

// scanRange passes all rows of keys to visit, a page at a time. No statement is open while visit runs.
func scanRange(ctx context.Context, q sqldb.Querier, statement string, keys keyRange, visit func([]row) error) error {
	for {
		rows, err := readRange(ctx, q, statement, keys, scanPageRowCount)
		if err != nil || len(rows) == 0 {
			return err
		}
		keys.start = rows[len(rows)-1].Key + "\x00"
		if err := visit(rows); err != nil || len(rows) < scanPageRowCount {
			return err
		}
	}
}

// loadRows adds the stored rows among rowKeys to rows. It skips the keys that rows already has.
func loadRows(ctx context.Context, q sqldb.Querier, rowKeys []string, rows map[string]row) error {
	var arguments []any
	for _, rowKey := range rowKeys {
		if _, isLoaded := rows[rowKey]; !isLoaded {
			rows[rowKey] = row{Key: rowKey}
			arguments = append(arguments, []byte(rowKey))
		}
	}
	const statement = "SELECT row_key, summary, content FROM s3_rows WHERE row_key %s"
	return sqldb.QueryKeys(ctx, q, statement, arguments, func(scan sqldb.ScanFunc) error {
		var scanned row
		err := scan(&scanned.Key, &scanned.Summary, &scanned.Content)
		rows[scanned.Key] = scanned
		return err
	})
}

// loadSnapshot reads everything that evaluateBatch needs for submissions.
func loadSnapshot(ctx context.Context, q sqldb.Querier, submissions []submission) (snapshot, error) {
	stored := snapshot{rows: map[string]row{}, objectCounts: map[int64]int64{}}
	bucketIDs := map[string]int64{}
	collectReads := func() (reads readSet) {
		for _, submitted := range submissions {
			reads.addRequest(submitted.Request, func(name string) int64 { return bucketIDs[name] })
		}
		return reads
	}
	// The first pass yields the IDs of the buckets, which the keys of the second pass contain.
	if err := loadRows(ctx, q, collectReads().rowKeys, stored.rows); err != nil {
		return snapshot{}, err
	}
	for rowKey, storedRow := range stored.rows {
		if getKind(rowKey) == kindBucket && storedRow.isPresent() {
			var bucket Bucket
			if err := decodeValue(storedRow.Summary, &bucket); err != nil {
				return snapshot{}, err
			}
			bucketIDs[bucket.Name] = bucket.ID
		}
	}
	for _, submitted := range submissions {
		if deletion := submitted.Request.DeleteBucket; deletion != nil {
			usage, err := readUsage(ctx, q, bucketIDs[deletion.Name])
			if err != nil {
				return snapshot{}, err
			}
			stored.objectCounts[bucketIDs[deletion.Name]] = usage.ObjectCount
		}
	}
	return stored, loadReadSet(ctx, q, collectReads(), stored.rows)
}

func loadReadSet(ctx context.Context, q sqldb.Querier, reads readSet, rows map[string]row) error {
	for _, prefix := range reads.partPrefixes {
		parts, err := readRange(ctx, q, scanRowsStatement, getPrefixRange(prefix), MaxPartNumber)
		if err != nil {
			return err
		}
		for _, part := range parts {
			rows[part.Key] = part
		}
	}
	return loadRows(ctx, q, reads.rowKeys, rows)
}

func readUsage(ctx context.Context, q sqldb.Querier, bucketID int64) (usage Usage, err error) {
	const statement = "SELECT object_count, object_bytes, part_count, part_bytes FROM s3_usage WHERE bucket_id = ?"
	_, err = sqldb.QueryRow(ctx, q, statement, []any{bucketID},
		&usage.ObjectCount, &usage.ObjectBytes, &usage.PartCount, &usage.PartBytes)
	return usage, err
}

// parseVideoID parses an ID that the store has issued, or that validateRequest has accepted.
func parseVideoID(videoID string) videoid.ID {
	id, err := videoid.Parse(videoID)
	if err != nil {
		panic(fmt.Sprintf("parse video ID: videoID=%.12q: %v", videoID, err))
	}
	return id
}

// encodeVideoID returns the value of a video_id column.
func encodeVideoID(videoID string) []byte {
	id := parseVideoID(videoID)
	return id[:]
}

// videoIDSet is the result of a query for a video_id column.
type videoIDSet map[string]bool

func (s videoIDSet) addRow(scan sqldb.ScanFunc) error {
	var encoded []byte
	if err := scan(&encoded); err != nil {
		return err
	}
	if len(encoded) != videoid.EncodedBytes {
		return fmt.Errorf("decode video_id: sizeBytes=%d expectedBytes=%d", len(encoded), videoid.EncodedBytes)
	}
	s[videoid.ID(encoded).String()] = true
	return nil
}

// queryVideoIDs executes statement for the IN list videoIDs, and returns the video IDs of its result.
func queryVideoIDs(ctx context.Context, q sqldb.Querier, statement string, videoIDs []string) (videoIDSet, error) {
	arguments := make([]any, len(videoIDs))
	for videoIndex, videoID := range videoIDs {
		arguments[videoIndex] = encodeVideoID(videoID)
	}
	resultIDs := videoIDSet{}
	return resultIDs, sqldb.QueryKeys(ctx, q, statement, arguments, resultIDs.addRow)
}
