package index

import (
	"context"
	"fmt"
	"time"

	"github.com/coralreel/coralreel/internal/s3/index/format"
	"github.com/coralreel/coralreel/internal/s3/index/rowkey"
	"github.com/coralreel/coralreel/internal/s3/sqldb"
)

// This file and skipscan.go have every statement that reads s3_rows. Each yields the columns of a rowResult.
//
// A damaged key hides its row, and misleads the search for other keys. Such a search ends beside the damaged key.
// So a statement that finds no row, or no further row, also returns the adjacent keys, which are verified too.

const (
	// A range ends with a result that has only the adjacent keys. The join yields nothing without a head.
	scanPrefix = "SELECT " + rowVersionColumns + `, page.* FROM s3_head CROSS JOIN (
		WITH scan AS (SELECT row_key, checksums, summary, `
	scanSuffix = ` AS content FROM s3_rows WHERE row_key >= $1 AND row_key < $2 ORDER BY row_key LIMIT $3)
		SELECT *, CAST(NULL AS BYTEA) AS predecessor, CAST(NULL AS BYTEA) AS successor FROM scan
		UNION ALL SELECT NULL, NULL, NULL, NULL, ` + selectAdjacent + "< $1" + lastKey + ", " +
		selectAdjacent + `>= $1 ORDER BY row_key LIMIT 1 OFFSET (SELECT count(*) FROM scan))
		) AS page ORDER BY row_key`
	scanRowsStatement      = scanPrefix + "content" + scanSuffix
	scanSummariesStatement = scanPrefix + "CAST(NULL AS BYTEA)" + scanSuffix
	// scanPageRowCount is the number of rows that a long scan reads with one statement.
	scanPageRowCount = 1000

	// selectAdjacent, a comparison, and firstKey or lastKey form a subquery for an adjacent key.
	selectAdjacent = "(SELECT checksums || row_key FROM s3_rows WHERE row_key "
	firstKey       = " ORDER BY row_key LIMIT 1)"
	lastKey        = " ORDER BY row_key DESC LIMIT 1)"

	// lookupColumns needs the table searched, whose column1 has the keys, in a left join with s3_rows.
	lookupColumns = `searched.column1, row_key, checksums, summary, content,
		CASE WHEN row_key IS NULL THEN ` + selectAdjacent + "< searched.column1" + lastKey + ` END,
		CASE WHEN row_key IS NULL THEN ` + selectAdjacent + ">= searched.column1" + firstKey + " END"
	lookupJoin = " AS searched LEFT JOIN s3_rows ON row_key = searched.column1"
)

// rowResult is one result of a statement on s3_rows. Any field may be NULL.
type rowResult struct {
	key, checksums, summary, content []byte
	// predecessor and successor have the checksums and then the key of an adjacent row.
	predecessor, successor []byte
}

// scanRowResult scans a result whose first columns belong to destinations.
func scanRowResult(scan sqldb.ScanFunc, destinations ...any) (r rowResult, err error) {
	err = scan(append(destinations, &r.key, &r.checksums, &r.summary, &r.content, &r.predecessor, &r.successor)...)
	return r, err
}

// getVerifiedRow returns the zero value for a result without a row.
func (r rowResult) getVerifiedRow(hasContent bool) (format.Row, error) {
	for _, adjacent := range [][]byte{r.predecessor, r.successor} {
		if adjacent != nil {
			if err := format.VerifyRowFields(splitAdjacentRow(adjacent)); err != nil {
				return format.Row{}, err
			}
		}
	}
	if r.key == nil && r.checksums == nil {
		return format.Row{}, nil
	}
	fields := [][]byte{r.key, r.summary, r.content}
	if !hasContent {
		fields = fields[:2]
	}
	return format.Row{Key: string(r.key), Summary: r.summary, Content: r.content}, format.VerifyRowFields(r.checksums, fields...)
}

func splitAdjacentRow(adjacent []byte) (checksums, key []byte) {
	offset := min(len(adjacent), format.RowChecksumBytes)
	return adjacent[:offset], adjacent[offset:]
}

// getSearchedRow returns the row of rowKey, which may be absent.
func (r rowResult) getSearchedRow(rowKey string) (format.Row, error) {
	found, err := r.getVerifiedRow(true)
	if err != nil {
		return format.Row{}, err
	}
	_, predecessorKey := splitAdjacentRow(r.predecessor)
	_, successorKey := splitAdjacentRow(r.successor)
	if found.IsPresent() && found.Key != rowKey ||
		string(predecessorKey) >= rowKey || r.successor != nil && string(successorKey) <= rowKey {
		return format.Row{}, newOrderError(rowKey)
	}
	found.Key = rowKey
	return found, nil
}

func newOrderError(rowKey string) error {
	return fmt.Errorf("%w: the keys are out of order: rowKey=%.200q", format.ErrDamagedDatabase, rowKey)
}

// readVersionedRow reads a row and the head in one statement, and so from one snapshot.
func readVersionedRow(
	ctx context.Context, q sqldb.Querier, rowKey string, timeout time.Duration,
) (storedRow format.Row, version rowVersion, err error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	// PostgreSQL infers the type of a parameter from the other argument of coalesce.
	const statement = "SELECT " + rowVersionColumns + ", " + lookupColumns +
		" FROM s3_head CROSS JOIN (SELECT coalesce(?, CAST(NULL AS BYTEA)) AS column1)" + lookupJoin
	err = q.Query(ctx, statement, []any{[]byte(rowKey)}, func(scan sqldb.ScanFunc) error {
		result, err := scanRowResult(scan, &version.serverID, &version.databaseID, &version.sequence, new([]byte))
		if err == nil {
			storedRow, err = result.getSearchedRow(rowKey)
		}
		return err
	})
	if err == nil && storedRow.Key == "" {
		err = ErrNotInitialized
	}
	return storedRow, version, err
}

// loadRows adds the rows of rowKeys to rows, also the absent ones. It skips the keys that rows already has.
func loadRows(ctx context.Context, q sqldb.Querier, rowKeys []string, rows map[string]format.Row) error {
	var arguments []any
	for _, rowKey := range rowKeys {
		if _, isLoaded := rows[rowKey]; !isLoaded {
			rows[rowKey] = format.Row{Key: rowKey}
			arguments = append(arguments, []byte(rowKey))
		}
	}
	const statement = "SELECT " + lookupColumns + " FROM %s" + lookupJoin
	return sqldb.QueryKeyTable(ctx, q, statement, arguments, func(scan sqldb.ScanFunc) error {
		var rowKey string
		result, err := scanRowResult(scan, &rowKey)
		if err == nil {
			rows[rowKey], err = result.getSearchedRow(rowKey)
		}
		return err
	})
}

// readRange returns the first limit rows of keys. statement is scanRowsStatement or scanSummariesStatement.
func readRange(ctx context.Context, q sqldb.Querier, statement string, keys rowkey.Range, limit int) ([]format.Row, error) {
	rows, _, err := readVersionedRange(ctx, q, statement, keys, limit)
	return rows, err
}

// readVersionedRange also returns the state of the database that the rows reflect.
func readVersionedRange(
	ctx context.Context, q sqldb.Querier, statement string, keys rowkey.Range, limit int, furtherArguments ...any,
) (rows []format.Row, version rowVersion, err error) {
	hasHead := false
	hasContent := statement == scanRowsStatement
	arguments := append([]any{[]byte(keys.Start), []byte(keys.End), limit}, furtherArguments...)
	err = q.Query(ctx, statement, arguments, func(scan sqldb.ScanFunc) error {
		hasHead = true
		result, err := scanRowResult(scan, &version.serverID, &version.databaseID, &version.sequence)
		if err != nil {
			return err
		}
		scanned, err := result.getVerifiedRow(hasContent)
		_, predecessorKey := splitAdjacentRow(result.predecessor)
		switch {
		case err != nil:
			return err
		case !scanned.IsPresent() && result.predecessor != nil && string(predecessorKey) >= keys.Start:
			return newOrderError(string(predecessorKey))
		case !scanned.IsPresent() || scanned.Key >= keys.End:
			return nil
		case scanned.Key < keys.Start || len(rows) > 0 && scanned.Key <= rows[len(rows)-1].Key:
			return newOrderError(scanned.Key)
		}
		rows = append(rows, scanned)
		return nil
	})
	if err == nil && !hasHead {
		err = ErrNotInitialized
	}
	return rows, version, err
}

// scanRange passes all rows of keys to visit, a page at a time. No statement is open while visit runs.
func scanRange(ctx context.Context, q sqldb.Querier, statement string, keys rowkey.Range, visit func([]format.Row) error) error {
	for {
		limit := scanPageRowCount
		if statement == scanRowsStatement {
			var err error
			if limit, err = measurePage(ctx, q, "s3_rows", keys); err != nil {
				return err
			}
		}
		rows, err := readRange(ctx, q, statement, keys, limit)
		if err != nil || len(rows) == 0 {
			return err
		}
		keys.Start = rows[len(rows)-1].Key + "\x00"
		if err := visit(rows); err != nil || len(rows) < limit {
			return err
		}
	}
}

// writeRows inserts, replaces or deletes each of changedRows.
func writeRows(ctx context.Context, q sqldb.Querier, changedRows []format.Row) error {
	var deletedKeys, rowValues []any
	for _, changedRow := range changedRows {
		key := []byte(changedRow.Key)
		if changedRow.IsPresent() {
			checksums := format.ComputeChecksums(key, changedRow.Summary, changedRow.Content)
			rowValues = append(rowValues, key, checksums, changedRow.Summary, changedRow.Content)
		} else {
			deletedKeys = append(deletedKeys, key)
		}
	}
	if err := sqldb.QueryKeys(ctx, q, "DELETE FROM s3_rows WHERE row_key %s", deletedKeys, nil); err != nil {
		return err
	}
	const upsertRows = `INSERT INTO s3_rows %s ON CONFLICT (row_key) DO UPDATE SET
		checksums = excluded.checksums, summary = excluded.summary, content = excluded.content`
	return sqldb.InsertTuples(ctx, q, upsertRows, 4, rowValues)
}
