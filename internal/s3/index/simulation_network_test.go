package index

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/coralreel/coralreel/internal/platform/wait"
	"github.com/coralreel/coralreel/internal/s3/index/indextest"
	"github.com/coralreel/coralreel/internal/s3/journal"
	"github.com/coralreel/coralreel/internal/s3/sqldb"
)

var errInjected = errors.New("injected fault")

// faultPeriod is a fault that ends at some time.
type faultPeriod struct{ endNanos atomic.Int64 }

func (p *faultPeriod) start(duration time.Duration) {
	p.endNanos.Store(time.Now().Add(duration).UnixNano())
}

func (p *faultPeriod) getRemainder() time.Duration {
	return time.Until(time.Unix(0, p.endNanos.Load()))
}

// simulatedLink is the network interface of one process.
type simulatedLink struct {
	*simulation
	linkSeed                     uint64
	pause, databaseCut, storeCut faultPeriod
}

// deriveRandom depends on the time rather than on the order of simultaneous calls.
func (l *simulatedLink) deriveRandom(label string) *rand.Rand {
	return rand.New(rand.NewPCG(l.linkSeed^xxhash.Sum64String(label), uint64(time.Now().UnixNano())))
}

// transmit delays one message, and loses it during cut and at random.
func (l *simulatedLink) transmit(ctx context.Context, label string, cut *faultPeriod) error {
	random := l.deriveRandom(label)
	hasFaults := l.hasFaults.Load()
	maxDelay := 20 * time.Millisecond
	if hasFaults && random.IntN(100) == 0 {
		maxDelay = 3 * time.Second
	}
	wait.Sleep(ctx, drawDuration(random, maxDelay))
	time.Sleep(l.pause.getRemainder())
	if cut.getRemainder() > 0 || hasFaults && random.IntN(150) == 0 {
		return errInjected
	}
	return ctx.Err()
}

// callRemotely runs action between a request and a response, either of which may be lost.
func (l *simulatedLink) callRemotely(ctx context.Context, label string, cut *faultPeriod, action func() error) error {
	if err := l.transmit(ctx, label, cut); err != nil {
		return err
	}
	actionErr := action()
	if err := l.transmit(ctx, label, cut); err != nil {
		return err
	}
	return actionErr
}

// databaseServer executes one statement or transaction at a time, in no simulated time.
type databaseServer struct {
	sqldb.Database
	mutex         sync.Mutex
	failoverCount atomic.Int64
}

// Query answers as another server after each failover.
func (d *databaseServer) Query(ctx context.Context, statement string, arguments []any, visit func(sqldb.ScanFunc) error) error {
	statement = strings.ReplaceAll(statement, sqldb.ServerID, fmt.Sprint(1+d.failoverCount.Load()))
	return d.Database.Query(ctx, statement, arguments, visit)
}

// simulatedDatabase is a process's connection to a databaseServer.
type simulatedDatabase struct {
	link   *simulatedLink
	server *databaseServer
}

func (d simulatedDatabase) callServer(ctx context.Context, label string, action func() error) error {
	return d.link.callRemotely(ctx, label, &d.link.databaseCut, func() error {
		d.server.mutex.Lock()
		defer d.server.mutex.Unlock()
		return action()
	})
}

func (d simulatedDatabase) Execute(ctx context.Context, statement string, arguments ...any) (rowCount int64, err error) {
	err = d.callServer(ctx, statement, func() (err error) {
		rowCount, err = d.server.Execute(context.Background(), statement, arguments...)
		return err
	})
	return rowCount, err
}

func (d simulatedDatabase) Query(ctx context.Context, statement string, arguments []any, visit func(sqldb.ScanFunc) error) error {
	return d.callServer(ctx, statement, func() error { return d.server.Query(context.Background(), statement, arguments, visit) })
}

func (d simulatedDatabase) RunTransaction(ctx context.Context, body func(sqldb.Querier) error) error {
	return d.callServer(ctx, "transaction", func() error {
		defer d.link.observeCommit()
		return d.server.RunTransaction(context.Background(), body)
	})
}

func (d simulatedDatabase) GetEngine() sqldb.Engine { return sqldb.SQLite }

func (d simulatedDatabase) Close() error { return nil }

// simulatedStore is a process's connection to the store.
type simulatedStore struct {
	*indextest.Store
	link *simulatedLink
}

// UploadJournalVideo may fail and still store the video: at once, or up to 20 s later.
func (s simulatedStore) UploadJournalVideo(ctx context.Context, video []byte) (videoID string, err error) {
	header, err := s.link.key.DecodeHeader(video)
	requireSuccess(s.link.t, err)
	label := fmt.Sprint(header.Kind)
	if random := s.link.deriveRandom("late " + label); s.link.hasFaults.Load() && random.IntN(30) == 0 {
		s.link.tasks.Go(func() {
			time.Sleep(drawDuration(random, 20*time.Second))
			lateID, _ := s.Store.UploadJournalVideo(ctx, video)
			s.link.unacknowledgedVideoIDs.Store(lateID, true)
		})
		return "", errInjected
	}
	err = s.link.callRemotely(ctx, label, &s.link.storeCut, func() (err error) {
		videoID, err = s.Store.UploadJournalVideo(ctx, video)
		return err
	})
	if err != nil && videoID != "" {
		s.link.unacknowledgedVideoIDs.Store(videoID, true)
	}
	return videoID, err
}

func (s simulatedStore) Stat(ctx context.Context, videoID string) error {
	return s.link.callRemotely(ctx, "stat", &s.link.storeCut, func() error { return s.Store.Stat(ctx, videoID) })
}

// Delete shares the fate of a marker's simultaneous upload. The detection of a restored database assumes that
// the store accepts a deletion whenever it accepts an upload.
func (s simulatedStore) Delete(ctx context.Context, videoID string) error {
	return s.link.callRemotely(context.WithoutCancel(ctx), fmt.Sprint(journal.KindMarker), &s.link.storeCut, func() error {
		defer s.link.checkExtents()
		return s.Store.Delete(ctx, videoID)
	})
}
