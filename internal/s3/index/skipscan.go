package index

import "github.com/coralreel/coralreel/internal/s3/sqldb"

// The last key that a skip scan skips after scan.row_key. In SQLite, a concatenation yields text.
const (
	postgresSkippedKey = `greatest(scan.row_key, substr(scan.row_key, 1,
		$4::INT + nullif(position($5::BYTEA IN substr(scan.row_key, $4::INT + 1)), 0) - 1) || $5 || decode('ff', 'hex'))`
	sqliteSkippedKey = `max(scan.row_key, coalesce(CAST(substr(scan.row_key, 1,
		$4 + nullif(instr(substr(scan.row_key, $4 + 1), $5), 0) - 1) || $5 || x'ff' AS BLOB), x''))`
)

// skipScanStatements are like scanSummariesStatement, but after a key that has the delimiter (the fifth argument)
// after a prefix (whose length is the fourth), they skip the keys with the same common prefix, except those that
// continue with 0xFF. A page of common prefixes then takes one statement instead of one for each.
//
// The keys that are adjacent to a search are the next row of the scan, which may follow the range, and the
// predecessor that each row has.
var skipScanStatements = map[sqldb.Engine]string{
	sqldb.PostgreSQL: `WITH RECURSIVE scan AS (
		(SELECT row_key, checksums, summary FROM s3_rows WHERE row_key >= $1 ORDER BY row_key LIMIT 1)
		UNION ALL
		SELECT successor.* FROM scan, LATERAL (SELECT row_key, checksums, summary FROM s3_rows
			WHERE row_key > ` + postgresSkippedKey + firstKey + ` AS successor WHERE scan.row_key < $2
	)
	SELECT ` + rowVersionColumns + `, page.*, NULL::BYTEA FROM s3_head CROSS JOIN (
		(SELECT *, NULL::BYTEA, ` + selectAdjacent + "<= " + postgresSkippedKey + lastKey + ` FROM scan LIMIT $3)
		UNION ALL SELECT NULL, NULL, NULL, NULL, ` + selectAdjacent + "< $1" + lastKey + `
	) AS page ORDER BY row_key`,

	// Only a statement that starts with SELECT uses a connection for reads.
	sqldb.SQLite: "SELECT " + rowVersionColumns + `, page.*, NULL FROM s3_head CROSS JOIN (
		WITH RECURSIVE scan AS (
			SELECT * FROM (SELECT row_key, checksums, summary FROM s3_rows WHERE row_key >= $1` + firstKey + `
			UNION ALL
			SELECT successor.row_key, successor.checksums, successor.summary FROM scan CROSS JOIN s3_rows AS successor
			ON successor.rowid = (SELECT rowid FROM s3_rows WHERE row_key > ` + sqliteSkippedKey + firstKey + `
			WHERE scan.row_key < $2 LIMIT $3
		)
		SELECT *, NULL, ` + selectAdjacent + "<= " + sqliteSkippedKey + lastKey + ` FROM scan
		UNION ALL SELECT NULL, NULL, NULL, NULL, ` + selectAdjacent + "< $1" + lastKey + `
	) AS page ORDER BY row_key`,
}
