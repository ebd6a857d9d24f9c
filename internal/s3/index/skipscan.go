package index

import "github.com/coralreel/coralreel/internal/s3/sqldb"

// skipScanStatements are like scanSummariesStatement, but after a key that has the delimiter (the fifth argument)
// after a prefix (whose length is the fourth), they skip the keys with the same common prefix, except those that
// continue with 0xFF. A page of common prefixes then takes one statement instead of one for each.
var skipScanStatements = map[sqldb.Engine]string{
	sqldb.PostgreSQL: `WITH RECURSIVE scan AS (
		(SELECT row_key, summary FROM s3_rows WHERE row_key >= $1 AND row_key < $2 ORDER BY row_key LIMIT 1)
		UNION ALL
		SELECT successor.* FROM scan,
			LATERAL (SELECT position($5::BYTEA IN substr(scan.row_key, $4::INT + 1)) AS position) AS delimiter,
			LATERAL (SELECT row_key, summary FROM s3_rows WHERE row_key < $2 AND row_key > greatest(scan.row_key,
				substr(scan.row_key, 1, $4 + nullif(delimiter.position, 0) - 1) || $5 || decode('ff', 'hex'))
				ORDER BY row_key LIMIT 1) AS successor
	)
	SELECT ` + rowVersionColumns + `, coalesce(row_key, ''), summary, NULL::BYTEA
	FROM s3_head LEFT JOIN (SELECT * FROM scan LIMIT $3) AS page ON TRUE ORDER BY row_key`,

	// Only a statement that starts with SELECT uses a connection for reads. A concatenation yields text.
	sqldb.SQLite: "SELECT " + rowVersionColumns + `, coalesce(row_key, ''), summary, NULL FROM s3_head LEFT JOIN (
		WITH RECURSIVE scan (row_key) AS (
			SELECT (SELECT row_key FROM s3_rows WHERE row_key >= ?1 AND row_key < ?2 ORDER BY row_key LIMIT 1)
			UNION ALL
			SELECT (SELECT row_key FROM s3_rows WHERE row_key < ?2 AND row_key > max(scan.row_key, coalesce(CAST(
				substr(scan.row_key, 1, ?4 + nullif(instr(substr(scan.row_key, ?4 + 1), ?5), 0) - 1) || ?5 || x'ff'
				AS BLOB), x'')) ORDER BY row_key LIMIT 1)
			FROM scan WHERE scan.row_key IS NOT NULL LIMIT ?3
		)
		SELECT row_key, summary FROM scan CROSS JOIN s3_rows USING (row_key)
	) AS page ON TRUE ORDER BY row_key`,
}
