package index

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/coralreel/coralreel/client"
	"github.com/coralreel/coralreel/internal/platform/wait"
	"github.com/coralreel/coralreel/internal/s3/index/indextest"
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
	// During formerPrimaryUse, the process reaches the former primary instead of the current one.
	formerPrimaryUse faultPeriod
	// During isolation, the store accepts no write, confirms no video, and learns of no deletion.
	isolation faultPeriod
	// server, if set, is the one that the process reaches as its primary.
	server atomic.Pointer[databaseServer]
	// losesMarkers makes half of the markers unreadable for this process.
	losesMarkers bool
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
	if hasFaults && random.IntN(100*l.messageFaultDivisor) == 0 {
		maxDelay = 3 * time.Second
	}
	wait.Sleep(ctx, drawDuration(random, maxDelay))
	time.Sleep(l.pause.getRemainder())
	if cut.getRemainder() > 0 || hasFaults && random.IntN(150*l.messageFaultDivisor) == 0 {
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

// channelMutex lets simulated time advance while a goroutine waits for it.
type channelMutex chan struct{}

func (m channelMutex) Lock()   { m <- struct{}{} }
func (m channelMutex) Unlock() { <-m }

// databaseServer executes one statement or transaction at a time. Only that of a rebuild takes simulated time.
type databaseServer struct {
	sqldb.Database
	mutex         channelMutex
	failoverCount atomic.Int64
}

// renamedQuerier adds serverIDOffset to the ID of its server.
type renamedQuerier struct {
	sqldb.Querier
	serverIDOffset int64
}

func (q renamedQuerier) Query(ctx context.Context, statement string, arguments []any, visit func(sqldb.ScanFunc) error) error {
	serverID := fmt.Sprintf("(%s + %d)", sqldb.ServerID, q.serverIDOffset)
	return q.Querier.Query(ctx, strings.ReplaceAll(statement, sqldb.ServerID, serverID), arguments, visit)
}

// Query answers as another server after each failover.
func (d *databaseServer) Query(ctx context.Context, statement string, arguments []any, visit func(sqldb.ScanFunc) error) error {
	return renamedQuerier{d.Database, d.failoverCount.Load()}.Query(ctx, statement, arguments, visit)
}

func (d *databaseServer) RunTransaction(ctx context.Context, body func(sqldb.Querier) error) error {
	return d.Database.RunTransaction(ctx, func(q sqldb.Querier) error {
		return body(renamedQuerier{q, d.failoverCount.Load()})
	})
}

// simulatedDatabase is a process's connection to a databaseServer.
type simulatedDatabase struct {
	link   *simulatedLink
	server *databaseServer
}

func (d simulatedDatabase) callServer(ctx context.Context, label string, action func(*databaseServer) error) error {
	return d.link.callRemotely(ctx, label, &d.link.databaseCut, func() error {
		server := cmp.Or(d.link.server.Load(), d.server)
		server.mutex.Lock()
		defer server.mutex.Unlock()
		if server == d.link.primary && d.link.formerPrimaryUse.getRemainder() > 0 {
			return action(d.link.formerPrimary)
		}
		return action(server)
	})
}

func (d simulatedDatabase) Execute(ctx context.Context, statement string, arguments ...any) (rowCount int64, err error) {
	err = d.callServer(ctx, statement, func(server *databaseServer) (err error) {
		rowCount, err = server.Execute(context.Background(), statement, arguments...)
		return err
	})
	return rowCount, err
}

func (d simulatedDatabase) Query(ctx context.Context, statement string, arguments []any, visit func(sqldb.ScanFunc) error) error {
	return d.callServer(ctx, statement, func(server *databaseServer) error {
		return server.Query(context.Background(), statement, arguments, visit)
	})
}

// RunTransaction succeeds on a former primary only in an isolated region, as if its replication were
// asynchronous. Otherwise the commit takes effect, but no standby confirms it.
func (d simulatedDatabase) RunTransaction(ctx context.Context, body func(sqldb.Querier) error) error {
	return d.callServer(ctx, "transaction", func(server *databaseServer) error {
		err := server.RunTransaction(context.Background(), body)
		d.link.oracle.observeCommit(server)
		if server == d.link.formerPrimary && d.link.isolation.getRemainder() <= 0 {
			return errors.Join(err, errInjected)
		}
		return err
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
	if s.isIsolated() {
		return "", errInjected
	}
	header, err := s.link.key.DecodeHeader(video)
	requireSuccess(s.link.t, err)
	s.link.oracle.observeUpload(video)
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

func (s simulatedStore) isIsolated() bool { return s.link.isolation.getRemainder() > 0 }

// Stat lags behind a deletion for as long as a node may.
func (s simulatedStore) Stat(ctx context.Context, videoID string) error {
	return s.link.callRemotely(ctx, "stat", &s.link.storeCut, func() error {
		deletedAt, isDeleted := s.link.deletionTimes.Load(videoID)
		if isDeleted && (s.isIsolated() || time.Since(deletedAt.(time.Time)) < 5*time.Second) {
			return nil
		}
		return cmp.Or(s.Store.Stat(ctx, videoID), s.injectLoss(videoID))
	})
}

func (s simulatedStore) ConfirmNotDeleted(ctx context.Context, videoID string) error {
	if s.isIsolated() {
		return errInjected
	}
	return s.link.callRemotely(ctx, "confirm", &s.link.storeCut, func() error { return s.Store.ConfirmNotDeleted(ctx, videoID) })
}

func (s simulatedStore) Delete(ctx context.Context, videoID string) error {
	if s.isIsolated() {
		return errInjected
	}
	return s.link.callRemotely(ctx, "delete", &s.link.storeCut, func() error {
		defer s.link.oracle.observeDeletion(videoID)
		s.link.deletionTimes.LoadOrStore(videoID, time.Now())
		return s.Store.Delete(ctx, videoID)
	})
}

func (s simulatedStore) injectLoss(videoID string) error {
	if s.link.losesMarkers && hasMarkerSize(videoID) && (s.link.linkSeed^xxhash.Sum64String(videoID))%2 == 0 {
		return client.ErrUnavailable
	}
	return nil
}

// slowReadingStore lets other processes act during a listing, and between two reads.
type slowReadingStore struct{ simulatedStore }

func (s slowReadingStore) ReadPrefix(ctx context.Context, videoID string, maxBytes int64) (prefix []byte, err error) {
	err = s.link.callRemotely(ctx, "read "+videoID, &s.link.storeCut, func() (err error) {
		prefix, err = s.Store.ReadPrefix(ctx, videoID, maxBytes)
		return cmp.Or(err, s.injectLoss(videoID))
	})
	return prefix, err
}

// List reads each part of the ID space at another time.
func (s slowReadingStore) List(ctx context.Context) iter.Seq2[client.Video, error] {
	const pageCount = 4
	return func(yield func(client.Video, error) bool) {
		for pageIndex := range uint64(pageCount) {
			wait.Sleep(ctx, drawDuration(s.link.deriveRandom("page"), 400*time.Millisecond))
			var page []client.Video
			err := s.link.callRemotely(ctx, "list", &s.link.storeCut, func() error {
				for video, err := range s.Store.List(ctx) {
					if err != nil {
						return err
					}
					if xxhash.Sum64String(video.ID)%pageCount == pageIndex {
						page = append(page, video)
					}
				}
				return nil
			})
			if err != nil {
				yield(client.Video{}, err)
				return
			}
			for _, video := range page {
				if !yield(video, nil) {
					return
				}
			}
		}
	}
}
