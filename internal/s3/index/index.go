// Package index maps the names of the S3 gateway to videos. It keeps them in SQLite or PostgreSQL, and
// journals every change into the store before any read can see it.
//
// One process at a time is the writer. It evaluates the requests of all processes in batches
// (package evaluator), and commits each batch as protocol.go describes. Every process polls the database for
// the outcomes, which answer its requests and invalidate its cache (cache.go).
package index

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gofrs/flock"
	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/singleflight"

	"github.com/coralreel/coralreel/internal/platform/clock"
	"github.com/coralreel/coralreel/internal/platform/wait"
	"github.com/coralreel/coralreel/internal/s3/index/election"
	"github.com/coralreel/coralreel/internal/s3/index/format"
	"github.com/coralreel/coralreel/internal/s3/journal"
	"github.com/coralreel/coralreel/internal/s3/sqldb"
)

// Errors other than a Refusal.
var (
	// ErrUnavailable means that a later call may succeed. A write that ends with it may still take effect.
	ErrUnavailable    = errors.New("the index is unavailable")
	ErrNotInitialized = errors.New("the database has no index: run `coralreel-s3 init`, or `rebuild` if it had one")
	ErrInitialized    = errors.New("the database already has an index")
	ErrJournalExists  = errors.New("the store already has the journal of an index: run `coralreel-s3 rebuild`")
	ErrWrongKey       = errors.New("names.key is not the key with which the index was created")
	ErrUnknownSchema  = errors.New("the database has the schema of a later release")
	ErrStaleDatabase  = errors.New("the database is older than the journal in the store: run `coralreel-s3 rebuild`")
)

var errSecondGateway = errors.New("another gateway uses the SQLite database, and several gateways need PostgreSQL")

// Defaults of Options.
const (
	DefaultCacheBytes      = 256 << 20
	DefaultCollectionDelay = 15 * time.Minute
	DefaultDayDuration     = 24 * time.Hour
)

// Options configures an index. The zero value of an optional field selects its default.
type Options struct {
	// Database is the path of a SQLite file, or the postgres:// URL of the primary.
	Database string
	// Standby optionally is the URL of a PostgreSQL standby that answers lookups.
	Standby string
	// NamesKey has at least 32 bytes. Without it the journal cannot be read.
	NamesKey []byte
	// Store needs the admin token for Initialize, Rebuild and Check, and otherwise a gateway token.
	Store Store
	// IsGateway enables the cache and the maintenance. A SQLite database admits one gateway, and any
	// number of other processes, which become the writer only while no gateway runs.
	IsGateway bool

	CacheBytes int
	// CollectionDelay is how long an unreferenced video remains, so that its downloads can finish.
	CollectionDelay time.Duration
	// DayDuration is the unit of lifecycle rules and of the maintenance schedule. Tests shorten it.
	DayDuration time.Duration
	Logger      *slog.Logger
	Registerer  prometheus.Registerer
}

// Index is one process's access to the names. It is safe for concurrent use. It retains no argument,
// and its results are shared, so callers must not modify them.
type Index struct {
	storage
	options Options
	metrics *metrics
	// readPool serves the reads of clients, so that polls and the writer never queue behind them.
	readPool sqldb.Database
	standby  *standby
	// gatewayLock is held by the gateway of a SQLite database. It proves that no other process has a cache.
	gatewayLock *flock.Flock

	queue         requestQueue
	writerTrigger wait.Trigger
	pollTrigger   wait.Trigger
	// primaryLosses fires when the primary leaves a poll unanswered, or another server answers it.
	primaryLosses wait.Trigger
	polls         singleflight.Group
	// polledServerID is that of the last poll that got an answer. It belongs to the running poll.
	polledServerID int64
	readLease      atomic.Pointer[readLease]
	lastStall      atomic.Pointer[commitStall]
	// leaseCheckedAt is when the last poll had its read lease. It belongs to the running poll.
	leaseCheckedAt clock.Instant
	// refusedCheckpoint belongs to the task that writes checkpoints.
	refusedCheckpoint checkpointRefusal
	// longTaskCount counts the running tasks that a change of the writer would restart.
	longTaskCount atomic.Int32

	// isClosing makes the writer end its batch, resign, and forward its queue. It then closes writerStopped.
	isClosing     atomic.Bool
	writerStopped chan struct{}

	cancel     context.CancelFunc
	closed     <-chan struct{}
	goroutines sync.WaitGroup

	// validation is replaced by each poll, after its evictions from the cache and before its responses.
	validation atomic.Pointer[validation]

	// mutex guards the remaining fields. Only pollHead changes head and election.
	mutex    sync.Mutex
	head     head
	election election.State
	cache    *rowCache
	waiters  map[uint64]chan<- format.Response
}

// Open connects to an initialized database, and verifies against the store that it is not an old copy.
func Open(ctx context.Context, options Options) (*Index, error) {
	opened, err := openStorage(options, sqldb.Open)
	if err != nil {
		return nil, err
	}
	x := newIndex(opened, options)
	if err := x.acquireResources(); err != nil {
		return nil, errors.Join(err, x.releaseResources())
	}
	if err := x.startLoops(ctx); err != nil {
		return nil, errors.Join(err, x.releaseResources())
	}
	return x, nil
}

func openStorage(options Options, openDatabase func(string) (sqldb.Database, error)) (storage, error) {
	key, err := journal.NewKey(options.NamesKey)
	if err != nil {
		return storage{}, err
	}
	database, err := openDatabase(options.Database)
	if errors.Is(err, fs.ErrNotExist) && sqldb.DetectEngine(options.Database) == sqldb.SQLite {
		return storage{}, fmt.Errorf("path=%q: %w", options.Database, ErrNotInitialized)
	}
	return storage{database: database, store: options.Store, key: key}, err
}

func newIndex(opened storage, options Options) *Index {
	options.CollectionDelay = cmp.Or(options.CollectionDelay, DefaultCollectionDelay)
	options.DayDuration = cmp.Or(options.DayDuration, DefaultDayDuration)
	options.Logger = cmp.Or(options.Logger, slog.Default())
	x := &Index{
		storage:       opened,
		options:       options,
		writerTrigger: wait.NewTrigger(),
		pollTrigger:   wait.NewTrigger(),
		writerStopped: make(chan struct{}),
		primaryLosses: wait.NewTrigger(),
		election:      election.State{ProcessID: generateID()},
		cache:         newRowCache(cmp.Or(options.CacheBytes, DefaultCacheBytes)),
		waiters:       map[uint64]chan<- format.Response{},
	}
	x.readLease.Store(&readLease{})
	x.validation.Store(&validation{configuration: &configuration{}})
	x.metrics = newMetrics(func() float64 { return x.validation.Load().getAge().Seconds() })
	return x
}

func (x *Index) acquireResources() (err error) {
	x.readPool, err = sqldb.OpenSecondPool(x.database, x.options.Database)
	if err != nil {
		return err
	}
	if x.options.Standby != "" {
		x.standby, err = openStandby(x.options)
		return err
	}
	if !x.options.IsGateway || x.database.GetEngine() != sqldb.SQLite {
		return nil
	}
	path, err := filepath.EvalSymlinks(x.options.Database)
	if err != nil {
		return err
	}
	x.gatewayLock = flock.New(path + ".lock")
	isLocked, err := x.gatewayLock.TryLock()
	if err == nil && !isLocked {
		return fmt.Errorf("path=%q: %w", path, errSecondGateway)
	}
	return err
}

func (x *Index) releaseResources() error {
	err := x.database.Close()
	if x.readPool != nil {
		err = errors.Join(err, x.readPool.Close())
	}
	if x.standby != nil {
		err = errors.Join(err, x.standby.database.Close())
	}
	if x.gatewayLock != nil {
		err = errors.Join(err, x.gatewayLock.Close())
	}
	return err
}

func (x *Index) startLoops(ctx context.Context) error {
	if x.options.IsGateway {
		if err := x.migrateSchema(ctx); err != nil {
			return err
		}
	}
	if _, err := readVerifiedHead(ctx, x.database, x.key); err != nil {
		return err
	}
	err := x.pollHead(ctx)
	if errors.Is(err, ErrStaleDatabase) && sqldb.SwitchHost(x.database) {
		err = x.pollHead(ctx)
	}
	if err != nil {
		return err
	}
	if err := x.metrics.registerAll(x.options.Registerer); err != nil {
		return err
	}
	ctx, x.cancel = context.WithCancel(context.WithoutCancel(ctx))
	x.closed = ctx.Done()
	w := newWriter(x)
	x.goroutines.Go(func() { x.runPollLoop(ctx) })
	x.goroutines.Go(func() { w.runLoop(ctx) })
	if x.options.IsGateway {
		x.startMaintenance(ctx)
	}
	x.goroutines.Go(func() { x.renewReadLeaseRepeatedly(ctx) })
	return nil
}

// Close resigns the lease, and fails this process's requests in progress with ErrUnavailable. The writer's queue is
// the only copy of the requests of other processes, so it gets handoverTimeout to pass them on.
func (x *Index) Close() error {
	x.isClosing.Store(true)
	x.writerTrigger.Fire()
	select {
	case <-x.writerStopped:
	case <-time.After(handoverTimeout):
	}
	x.cancel()
	x.goroutines.Wait()
	return x.releaseResources()
}

// wrapUnavailable marks an error of the database or the store as ErrUnavailable.
func wrapUnavailable(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w: %w", ErrUnavailable, err)
}
