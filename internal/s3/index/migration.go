package index

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/coralreel/coralreel/client"
	"github.com/coralreel/coralreel/internal/s3/index/format"
	"github.com/coralreel/coralreel/internal/s3/index/rowkey"
	"github.com/coralreel/coralreel/internal/s3/sqldb"
)

var errEarlierSchema = errors.New("the database has the schema of an earlier release: stop its gateways, and start one " +
	"of this release, which migrates it, or run `coralreel-s3 rebuild --replace`")

var errSchema1Discards = errors.New("only this database records what `rebuild --until` of an earlier release has discarded: " +
	"run a gateway until it has migrated it and accepted a write, or pass --until again")

// requireNoSchema1Discards keeps a rebuild from replaying the batches that schema 1 has discarded, until the takeover after
// the migration has recorded them. previous and previousErr are the result of readVerifiedHead. It accepts a damaged
// or outdated database, for which a rebuild is the only remedy.
func (s *storage) requireNoSchema1Discards(ctx context.Context, previous head, previousErr error) error {
	state, stateErr := previous.headState, previousErr
	if errors.Is(previousErr, errEarlierSchema) {
		var encodedState []byte
		_, err := sqldb.QueryRow(ctx, s.database, "SELECT state FROM s3_head", nil, &encodedState)
		stateErr = errors.Join(err, format.DecodeValue(encodedState, &state))
	}
	if stateErr == nil && state.Lineage.Term == 0 {
		registeredSequence, err := readLastRegisteredSequence(ctx, s.database)
		isDeleted := func(err error) bool { return errors.Is(err, client.ErrDeleted) }
		if err == nil && len(state.listSchema1Discards(registeredSequence)) > 0 &&
			!slices.ContainsFunc(checkVideos(ctx, state.listMarkerIDs(), s.store.ConfirmNotDeleted), isDeleted) {
			return errSchema1Discards
		}
	}
	return nil
}

// migrateSchema converts the tables of release 0.5.0 in one transaction, so an interruption changes nothing. That
// stops the gateways of that release, so a command, which a timer may start, never does it.
func (s *storage) migrateSchema(ctx context.Context) error {
	version, err := readSchemaVersion(ctx, s.database, s.key)
	if err != nil || version == schemaVersion {
		return err
	}
	err = sqldb.RunLongTransaction(ctx, s.database, func(q sqldb.Querier) error { return s.migrateFromSchema1(ctx, q) })
	if err != nil {
		return fmt.Errorf("migrate the database: version=%d nextVersion=%d: %w", version, schemaVersion, err)
	}
	return nil
}

func (s *storage) migrateFromSchema1(ctx context.Context, q sqldb.Querier) error {
	// The statements of a running gateway lock s3_head before any other table. SQLite has locked the whole file.
	if q.GetEngine() == sqldb.PostgreSQL {
		if _, err := q.Execute(ctx, "LOCK TABLE s3_schema, s3_head"); err != nil {
			return err
		}
	}
	if version, err := readSchemaVersion(ctx, q, s.key); err != nil || version != 1 {
		return err // Another process may have migrated the tables.
	}
	var encodedState, pending []byte
	const selectState = "SELECT (SELECT state FROM s3_head), (SELECT batch FROM s3_pending)"
	if _, err := sqldb.QueryRow(ctx, q, selectState, nil, &encodedState, &pending); err != nil {
		return err
	}
	var state headState
	err := format.DecodeValue(encodedState, &state)
	if err == nil {
		state.TiebreakerIDs, err = s.deriveTiebreakers(ctx, state.listMarkerIDs())
	}
	if err != nil {
		return err
	}
	statements := []string{
		"ALTER TABLE s3_rows RENAME TO s3_former_rows",
		"DROP TABLE s3_schema",
		"DROP TABLE s3_pending",
		buildCreateStatement("s3_rows"),
		buildCreateStatement("s3_schema"),
		buildCreateStatement("s3_pending"),
		// Only the processes of the former release wait for these.
		"DELETE FROM s3_requests",
		"DELETE FROM s3_outcomes",
		fmt.Sprint("UPDATE s3_videos SET reference_count = reference_count * ", format.ReferenceCountUnit),
	}
	if err := executeDefinitions(ctx, q, statements); err != nil {
		return err
	}
	if err := copyFormerRows(ctx, q); err != nil {
		return err
	}
	if pending != nil {
		if _, err := q.Execute(ctx, "INSERT INTO s3_pending VALUES (1, ?)", format.AddChecksum(pending)); err != nil {
			return err
		}
	}
	// This fences the writer of the former release.
	if _, err := q.Execute(ctx, "UPDATE s3_head SET writer_id = 0, state = ?", format.EncodeStoredValue(&state)); err != nil {
		return err
	}
	return insertSchemaVersion(ctx, q, s.key)
}

// copyFormerRows moves the rows of s3_former_rows to s3_rows, and drops it.
func copyFormerRows(ctx context.Context, q sqldb.Querier) error {
	const statement = "SELECT row_key, summary, content FROM s3_former_rows WHERE row_key > ? ORDER BY row_key LIMIT ?"
	for lastRowKey := "\x00"; ; {
		limit, err := measurePage(ctx, q, "s3_former_rows", rowkey.Range{Start: lastRowKey + "\x00", End: rowkey.AllRows.End})
		if err != nil {
			return err
		}
		var rows []format.Row
		err = q.Query(ctx, statement, []any{[]byte(lastRowKey), limit}, func(scan sqldb.ScanFunc) error {
			var scanned format.Row
			if err := scan(&scanned.Key, &scanned.Summary, &scanned.Content); err != nil {
				return err
			}
			if scanned.Key <= lastRowKey {
				return newOrderError(scanned.Key)
			}
			lastRowKey = scanned.Key
			rows = append(rows, scanned)
			return nil
		})
		if err != nil {
			return err
		}
		if len(rows) == 0 {
			return dropFormerRows(ctx, q)
		}
		if err := writeRows(ctx, q, rows); err != nil {
			return err
		}
	}
}

// dropFormerRows fails if a damaged key has made the scan skip rows.
func dropFormerRows(ctx context.Context, q sqldb.Querier) error {
	const statement = "SELECT (SELECT count(*) FROM s3_former_rows) - (SELECT count(*) FROM s3_rows)"
	var skippedRowCount int64
	if _, err := sqldb.QueryRow(ctx, q, statement, nil, &skippedRowCount); err != nil {
		return err
	}
	if skippedRowCount != 0 {
		return fmt.Errorf("%w: the scan has skipped rows: skippedRowCount=%d", format.ErrDamagedDatabase, skippedRowCount)
	}
	_, err := q.Execute(ctx, "DROP TABLE s3_former_rows")
	return err
}
