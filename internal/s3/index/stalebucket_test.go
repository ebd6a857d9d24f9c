package index

import (
	"context"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/platform/wait"
	"github.com/coralreel/coralreel/internal/s3/index/model"
	"github.com/coralreel/coralreel/internal/s3/sqldb"
)

// slowDatabase delays each query.
type slowDatabase struct {
	sqldb.Database
	delay time.Duration
}

func (d slowDatabase) Query(ctx context.Context, statement string, arguments []any, visit func(sqldb.ScanFunc) error) error {
	if !wait.Sleep(ctx, d.delay) {
		return ctx.Err()
	}
	return d.Database.Query(ctx, statement, arguments, visit)
}

func TestStaleBucketIsServedFromASlowOrLaggingStandby(t *testing.T) {
	for _, testCase := range []struct {
		name                           string
		standbyDelay, timeAfterChange  time.Duration
		hasChange, expectsUnchangedKey bool
	}{
		{"slow", 2 * standbyTimeout, 0, false, true},
		{"lagging", 0, 0, true, true},
		{"lagging beyond the known invalidations", 0, 3 * invalidationDelay, true, false},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			runInBubble(t, func(t *testing.T) {
				f := newFixture(t, createSQLitePath)
				update := &model.UpdateBucket{Name: testBucket, Fields: model.FieldStaleSeconds, Settings: model.BucketSettings{StaleSeconds: 600}}
				f.submitRequest(model.Request{UpdateBucket: update}, nil)
				f.putObjects([]string{"unchanged", "deleted"})
				_, replica := f.restoreCopy(dumpTables(t, f.database))
				database := &silentDatabase{Database: f.database}
				reader := f.openReader(database)
				reader.standby = &standby{database: slowDatabase{replica, testCase.standbyDelay}}
				requireSuccess(t, reader.pollHead(t.Context()))
				if testCase.hasChange {
					f.submitRequest(buildDelete("deleted"), nil)
					requireSuccess(t, reader.pollHead(t.Context()))
					time.Sleep(testCase.timeAfterChange)
					requireSuccess(t, reader.pollHead(t.Context()))
				}
				database.isSilent.Store(true)
				time.Sleep(2 * cacheValidity)

				_, err := reader.Lookup(t.Context(), testBucket, "unchanged")
				requireEqual(t, "the unchanged key is served", err == nil, testCase.expectsUnchangedKey)
				_, err = reader.Lookup(t.Context(), testBucket, "deleted")
				requireEqual(t, "the other key is served", err == nil, !testCase.hasChange)
				time.Sleep(readTimeout) // The last poll ends.
			})
		})
	}
}
