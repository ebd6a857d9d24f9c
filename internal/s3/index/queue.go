package index

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tinylib/msgp/msgp"

	"github.com/coralreel/coralreel/internal/s3/index/evaluator"
	"github.com/coralreel/coralreel/internal/s3/index/format"
	"github.com/coralreel/coralreel/internal/s3/sqldb"
)

// maxDequeueBytes limits the encoded submissions of one batch or one row of s3_requests. It also bounds
// the keys of a batch of deletions, and so the duration of its transactions.
const maxDequeueBytes = 2 << 20

// requestQueue has the encoded submissions that this process has yet to evaluate or to forward.
//
// Invariant: a submission is evaluated at most once, so a video whose reference count has reached 0 is
// never referenced again. A submission is therefore dropped, not retried, if the outcome of the statement
// that moves it is unknown.
type requestQueue struct {
	mutex       sync.Mutex
	submissions [][]byte
}

func (q *requestQueue) pushBack(encoded ...[]byte) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.submissions = append(q.submissions, encoded...)
}

func (q *requestQueue) pushFront(encoded ...[]byte) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.submissions = slices.Insert(q.submissions, 0, encoded...)
}

func (q *requestQueue) getLength() int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return len(q.submissions)
}

// popBatch removes as many submissions as one batch can have.
func (q *requestQueue) popBatch() [][]byte {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	count := 0
	for sizeBytes := 0; count < min(len(q.submissions), evaluator.MaxBatchRequestCount) && sizeBytes < maxDequeueBytes; count++ {
		sizeBytes += len(q.submissions[count])
	}
	encoded := slices.Clone(q.submissions[:count])
	q.submissions = slices.Delete(q.submissions, 0, count)
	return encoded
}

// forwardSubmissions moves the queue to s3_requests, for the writer of another process.
func (q *requestQueue) forwardSubmissions(ctx context.Context, database sqldb.Querier) error {
	encoded := q.popBatch()
	if len(encoded) == 0 {
		return nil
	}
	const statement = "INSERT INTO s3_requests VALUES (?, ?)"
	_, err := database.Execute(ctx, statement, time.Now().UnixMilli(), format.AddChecksum(bytes.Join(encoded, nil)))
	return err
}

// receiveSubmissions moves rows of s3_requests to the queue.
func (q *requestQueue) receiveSubmissions(ctx context.Context, database sqldb.Querier) error {
	const selectOldest = "SELECT forwarded_at FROM s3_requests ORDER BY forwarded_at LIMIT ?"
	// This read spares an idle writer the write lock of SQLite.
	hasRow, err := sqldb.QueryRow(ctx, database, selectOldest, []any{1}, new(int64))
	if err != nil || !hasRow {
		return err
	}
	const statement = "DELETE FROM s3_requests WHERE forwarded_at IN (" + selectOldest + ") RETURNING submissions"
	var received [][]byte
	err = database.Query(ctx, statement, []any{evaluator.MaxBatchRequestCount}, func(scan sqldb.ScanFunc) error {
		var stored []byte
		if err := scan(&stored); err != nil {
			return err
		}
		if !bytes.HasPrefix(stored, []byte{format.ChecksumTag}) {
			return nil // A gateway of release 0.5.0 has forwarded these just after the migration, and answers 503.
		}
		joined, err := format.RemoveChecksum("s3_requests", stored)
		if err != nil {
			return err
		}
		for len(joined) > 0 {
			remainder, err := msgp.Skip(joined)
			if err != nil {
				return fmt.Errorf("split submissions: %w", err)
			}
			received = append(received, joined[:len(joined)-len(remainder)])
			joined = remainder
		}
		return nil
	})
	if err == nil {
		q.pushBack(received...)
	}
	return err
}
