package index

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/coralreel/coralreel/internal/s3/journal"
	"github.com/coralreel/coralreel/internal/s3/sqldb"
)

const schemaVersion = 2

type tableDefinition struct{ name, modifier, columns string }

// tableDefinitions are in PostgreSQL's dialect. README.md describes each table.
var tableDefinitions = []tableDefinition{
	{name: "s3_schema", columns: "version BIGINT NOT NULL, key_fingerprint BYTEA NOT NULL"},
	{name: "s3_head", columns: `singleton BIGINT PRIMARY KEY, database_id BIGINT NOT NULL, sequence BIGINT NOT NULL,
		state BYTEA NOT NULL, writer_id BIGINT NOT NULL DEFAULT 0, renewal_count BIGINT NOT NULL DEFAULT 0,
		is_stale BOOLEAN NOT NULL DEFAULT FALSE, collection_paused_until BIGINT NOT NULL DEFAULT 0,
		expired_at BIGINT NOT NULL DEFAULT 0`},
	{name: "s3_rows", columns: "row_key BYTEA PRIMARY KEY, checksums BYTEA NOT NULL, summary BYTEA NOT NULL, content BYTEA"},
	{name: "s3_videos", columns: "video_id BYTEA PRIMARY KEY, reference_count BIGINT NOT NULL, changed_at BIGINT NOT NULL"},
	{name: "s3_usage", columns: `bucket_id BIGINT PRIMARY KEY, object_count BIGINT NOT NULL,
		object_bytes BIGINT NOT NULL, part_count BIGINT NOT NULL, part_bytes BIGINT NOT NULL`},
	// s3_requests has no serial column: PostgreSQL 15 can promote a standby with a corrupt unlogged sequence.
	{name: "s3_requests", modifier: "UNLOGGED", columns: "forwarded_at BIGINT NOT NULL, submissions BYTEA NOT NULL"},
	// A table that PostgreSQL publishes for logical replication needs a key, or its rows cannot be deleted.
	{name: "s3_pending", columns: "singleton BIGINT PRIMARY KEY, batch BYTEA NOT NULL"},
	{name: "s3_outcomes", columns: "sequence BIGINT PRIMARY KEY, outcome BYTEA NOT NULL"},
	{name: "s3_journal", columns: `video_id BYTEA PRIMARY KEY, kind BIGINT NOT NULL, sequence BIGINT NOT NULL,
		size_bytes BIGINT NOT NULL, created_at BIGINT NOT NULL`},
}

var sqliteDialect = strings.NewReplacer("BYTEA", "BLOB", "UNLOGGED", "")

// lockSchema makes the transactions that replace the tables wait for each other, so that each sees the other's index.
// The tables may not exist yet, so they cannot be locked. SQLite has only one writing transaction at a time.
func lockSchema(ctx context.Context, q sqldb.Querier) (err error) {
	if q.GetEngine() == sqldb.PostgreSQL {
		_, err = q.Execute(ctx, "SELECT pg_advisory_xact_lock(hashtext('coralreel s3_schema'), hashtext(current_schema()))")
	}
	return err
}

// replaceSchema replaces the index's tables with empty ones. Until insertHead, they are not an index.
func replaceSchema(ctx context.Context, q sqldb.Querier, key *journal.Key) error {
	var statements []string
	for _, table := range tableDefinitions {
		statements = append(statements, "DROP TABLE IF EXISTS "+table.name, buildCreateStatement(table.name))
	}
	statements = append(statements,
		"CREATE INDEX s3_request_order ON s3_requests (forwarded_at)",
		"CREATE INDEX s3_garbage ON s3_videos (changed_at) WHERE reference_count = 0")
	if err := executeDefinitions(ctx, q, statements); err != nil {
		return err
	}
	return insertSchemaVersion(ctx, q, key)
}

func buildCreateStatement(tableName string) string {
	table := tableDefinitions[slices.IndexFunc(tableDefinitions, func(t tableDefinition) bool { return t.name == tableName })]
	return fmt.Sprintf("CREATE %s TABLE %s (%s)", table.modifier, table.name, table.columns)
}

// executeDefinitions executes statements in PostgreSQL's dialect on either engine.
func executeDefinitions(ctx context.Context, q sqldb.Querier, statements []string) error {
	for _, statement := range statements {
		if q.GetEngine() == sqldb.SQLite {
			statement = sqliteDialect.Replace(statement)
		}
		if _, err := q.Execute(ctx, statement); err != nil {
			return err
		}
	}
	return nil
}

func insertSchemaVersion(ctx context.Context, q sqldb.Querier, key *journal.Key) error {
	_, err := q.Execute(ctx, "INSERT INTO s3_schema VALUES (?, ?)", schemaVersion, key.GetFingerprint())
	return err
}

// readVerifiedHead returns the head, after it has checked the schema's version and names.key.
func readVerifiedHead(ctx context.Context, q sqldb.Querier, key *journal.Key) (head, error) {
	version, err := readSchemaVersion(ctx, q, key)
	if err != nil {
		return head{}, err
	}
	if version < schemaVersion {
		return head{}, fmt.Errorf("%w: version=%d expectedVersion=%d", errEarlierSchema, version, schemaVersion)
	}
	return readHead(ctx, q)
}

// readSchemaVersion fails for an unknown version, and for another names.key.
func readSchemaVersion(ctx context.Context, q sqldb.Querier, key *journal.Key) (version int64, err error) {
	// to_regclass would answer from a cache, which misses a table that was created during the wait of lockSchema.
	statement := "SELECT count(*) > 0 FROM pg_class WHERE relname = 's3_schema' AND pg_table_is_visible(oid)"
	if q.GetEngine() == sqldb.SQLite {
		statement = "SELECT count(*) > 0 FROM sqlite_schema WHERE name = 's3_schema'"
	}
	var hasSchema bool
	if _, err := sqldb.QueryRow(ctx, q, statement, nil, &hasSchema); err != nil {
		return 0, err
	}
	if !hasSchema {
		return 0, ErrNotInitialized
	}
	var fingerprint []byte
	_, err = sqldb.QueryRow(ctx, q, "SELECT version, key_fingerprint FROM s3_schema", nil, &version, &fingerprint)
	switch {
	case err != nil:
		return 0, err
	case version < 1 || version > schemaVersion:
		return 0, fmt.Errorf("%w: version=%d supportedVersion=%d", ErrUnknownSchema, version, schemaVersion)
	case !bytes.Equal(fingerprint, key.GetFingerprint()):
		return 0, ErrWrongKey
	default:
		return version, nil
	}
}
