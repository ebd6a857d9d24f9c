package sqldb

import (
	"context"
	"fmt"
	"slices"
	"strings"
)

// PostgreSQL gets each column as one array, so any number of rows takes one round trip and one cached plan.
// SQLite has no arrays, and gets statements of up to maxTupleCount tuples.
const maxTupleCount = 128

// InsertTuples executes an INSERT whose %s stands for its rows. Each row has columnCount consecutive values,
// which are of the type []byte, int64 or bool.
func InsertTuples(ctx context.Context, q Querier, statement string, columnCount int, values []any) error {
	if q.GetEngine() == PostgreSQL && len(values) > 0 {
		return insertArrays(ctx, q, statement, columnCount, values)
	}
	tuple := "(" + joinCopies("?", columnCount) + ")"
	for chunk := range slices.Chunk(values, maxTupleCount*columnCount) {
		tuples := "VALUES " + joinCopies(tuple, len(chunk)/columnCount)
		if _, err := q.Execute(ctx, fmt.Sprintf(statement, tuples), chunk...); err != nil {
			return err
		}
	}
	return nil
}

func insertArrays(ctx context.Context, q Querier, statement string, columnCount int, values []any) error {
	placeholders := make([]string, columnCount)
	arrays := make([]any, columnCount)
	for columnIndex := range columnCount {
		switch values[columnIndex].(type) {
		case int64:
			placeholders[columnIndex] = "?::BIGINT[]"
			arrays[columnIndex] = collectColumn[int64](values[columnIndex:], columnCount)
		case bool:
			placeholders[columnIndex] = "?::BOOLEAN[]"
			arrays[columnIndex] = collectColumn[bool](values[columnIndex:], columnCount)
		default:
			placeholders[columnIndex] = "?::BYTEA[]"
			arrays[columnIndex] = collectColumn[[]byte](values[columnIndex:], columnCount)
		}
	}
	rows := "SELECT * FROM unnest(" + strings.Join(placeholders, ", ") + ")"
	_, err := q.Execute(ctx, fmt.Sprintf(statement, rows), arrays...)
	return err
}

// collectColumn returns the first of each columnCount values. It panics for a value that is neither nil nor a T.
func collectColumn[T any](values []any, columnCount int) []T {
	column := make([]T, (len(values)+columnCount-1)/columnCount)
	for rowIndex := range column {
		if value := values[rowIndex*columnCount]; value != nil {
			column[rowIndex] = value.(T)
		}
	}
	return column
}

// QueryKeys executes a statement whose %s follows a column, and stands for the test that it is among keys.
// The keys are of the type []byte. For a statement that returns no rows, visit may be nil.
func QueryKeys(ctx context.Context, q Querier, statement string, keys []any, visit func(ScanFunc) error) error {
	if q.GetEngine() == PostgreSQL && len(keys) > 0 {
		return q.Query(ctx, fmt.Sprintf(statement, "= ANY (?)"), []any{collectColumn[[]byte](keys, 1)}, visit)
	}
	for chunk := range slices.Chunk(keys, maxTupleCount) {
		if err := q.Query(ctx, fmt.Sprintf(statement, "IN ("+joinCopies("?", len(chunk))+")"), chunk, visit); err != nil {
			return err
		}
	}
	return nil
}

// QueryKeyTable executes a statement whose %s stands for a table that has keys in its column1.
// The keys are of the type []byte.
func QueryKeyTable(ctx context.Context, q Querier, statement string, keys []any, visit func(ScanFunc) error) error {
	if q.GetEngine() == PostgreSQL && len(keys) > 0 {
		const table = "(SELECT unnest(?::BYTEA[]) AS column1)"
		return q.Query(ctx, fmt.Sprintf(statement, table), []any{collectColumn[[]byte](keys, 1)}, visit)
	}
	for chunk := range slices.Chunk(keys, maxTupleCount) {
		if err := q.Query(ctx, fmt.Sprintf(statement, "(VALUES "+joinCopies("(?)", len(chunk))+")"), chunk, visit); err != nil {
			return err
		}
	}
	return nil
}

func joinCopies(text string, count int) string {
	return text + strings.Repeat(","+text, count-1)
}
