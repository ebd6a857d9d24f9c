package sqldb

import (
	"cmp"
	"context"
	"database/sql"
	"database/sql/driver"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/stdlib"
)

const (
	// After failoverTimeout, a connection attempt continues with the next host of the URL. If the URL has only one
	// host, it is better to wait for a busy server.
	failoverTimeout   = 2 * time.Second
	singleHostTimeout = 30 * time.Second
	// After a failover, each idle connection to a silent primary would cost one statement its whole timeout.
	// They are therefore closed before the first such timeout ends.
	maxConnectionIdleTime = 3 * time.Second
)

// postgresServerID changes when another server answers, when the server restarts, when a restore creates or
// truncates s3_head, and after crash recovery. The postmaster survives the crash of a child, but the recovery
// resets all statistics. Those of the archiver are readable by every role, and seldom reset by hand.
//
// A copy from CREATE DATABASE ... TEMPLATE differs only in its OID. The whole is a subquery,
// so that a scan evaluates it once instead of for each row.
const postgresServerID = `(SELECT (extract(epoch FROM pg_postmaster_start_time()) * 1e6)::BIGINT
	+ (extract(epoch FROM stats_reset) * 1e6)::BIGINT + pg_relation_filenode('s3_head')::BIGINT
	+ (SELECT oid::BIGINT << 30 FROM pg_database WHERE datname = current_database()) FROM pg_stat_get_archiver())`

// RunLongTransaction is for a transaction whose locks no other process waits for. Unlike one of RunTransaction, it
// survives if this process computes or stalls for seconds between two statements.
func RunLongTransaction(ctx context.Context, database Database, body func(Querier) error) error {
	return database.RunTransaction(ctx, func(q Querier) error {
		if q.GetEngine() == PostgreSQL {
			if _, err := q.Execute(ctx, "SET LOCAL idle_in_transaction_session_timeout = '2min'"); err != nil {
				return err
			}
		}
		return body(q)
	})
}

func openPostgreSQL(address string) (Database, error) {
	scheme, _, _ := strings.Cut(address, "://")
	if scheme != "postgres" && scheme != "postgresql" {
		return nil, fmt.Errorf("scheme=%q: expected a postgres:// URL, or the path of a SQLite file", scheme)
	}
	config, err := pgx.ParseConfig(address)
	if err != nil {
		return nil, err
	}
	connector := &failoverConnector{}
	hostConfigs := splitByHost(config)
	connectTimeout := failoverTimeout
	if len(hostConfigs) == 1 {
		connectTimeout = singleHostTimeout
	}
	for hostIndex, hostConfig := range hostConfigs {
		hostConfig.ConnectTimeout = cmp.Or(hostConfig.ConnectTimeout, connectTimeout)
		requireActiveHost := stdlib.OptionResetSession(func(context.Context, *pgx.Conn) error {
			if connector.activeHostIndex.Load() != int64(hostIndex) {
				return driver.ErrBadConn
			}
			return nil
		})
		connector.hosts = append(connector.hosts, stdlib.GetConnector(*hostConfig, requireActiveHost, stdlib.OptionAfterConnect(configureSession)))
	}
	return connector.openPool(), nil
}

type postgresPool struct {
	pool
	connector *failoverConnector
}

func (c *failoverConnector) openPool() postgresPool {
	connections := sql.OpenDB(c)
	connections.SetConnMaxIdleTime(maxConnectionIdleTime)
	return postgresPool{newPool(connections, PostgreSQL, postgresServerID, maxConnectionCount), c}
}

// OpenSecondPool returns another pool for the location of database. Both always use the same host.
func OpenSecondPool(database Database, location string) (Database, error) {
	if postgres, isPostgres := database.(postgresPool); isPostgres {
		return postgres.connector.openPool(), nil
	}
	return Open(location)
}

// SwitchHost makes database give up its connections, and try its other hosts first. It reports whether it has any.
func SwitchHost(database Database) bool {
	postgres, isPostgres := database.(postgresPool)
	if !isPostgres || len(postgres.connector.hosts) == 1 {
		return false
	}
	c := postgres.connector
	if hostIndex := c.activeHostIndex.Swap(noHostIndex); hostIndex != noHostIndex {
		c.firstHostIndex.Store((hostIndex + 1) % int64(len(c.hosts)))
	}
	return true
}

// GetActiveHost returns the argument of SwitchToOtherPrimary for a statement that starts now.
func GetActiveHost(database Database) (hostIndex int64) {
	if postgres, isPostgres := database.(postgresPool); isPostgres {
		return postgres.connector.activeHostIndex.Load()
	}
	return noHostIndex
}

// SwitchToOtherPrimary is SwitchHost if database still uses activeHostIndex and another host accepts writes, and reports
// whether it has switched. Otherwise the connections remain, so a silent host delays no read.
func SwitchToOtherPrimary(ctx context.Context, database Database, activeHostIndex int64) bool {
	postgres, isPostgres := database.(postgresPool)
	if !isPostgres {
		return false
	}
	c := postgres.connector
	for offset := 1; offset < len(c.hosts) && activeHostIndex != noHostIndex; offset++ {
		hostIndex := (activeHostIndex + int64(offset)) % int64(len(c.hosts))
		if isPrimary(ctx, c.hosts[hostIndex]) {
			isSwitched := c.activeHostIndex.CompareAndSwap(activeHostIndex, hostIndex)
			if isSwitched {
				c.firstHostIndex.Store(hostIndex)
			}
			return isSwitched
		}
	}
	return false
}

func isPrimary(ctx context.Context, host driver.Connector) bool {
	connections := sql.OpenDB(host)
	defer connections.Close()
	var isStandby bool
	return connections.QueryRowContext(ctx, "SELECT pg_is_in_recovery()").Scan(&isStandby) == nil && !isStandby
}

// splitByHost returns a configuration for each host of config. The fallbacks of one differ only in their use of TLS.
func splitByHost(config *pgx.ConnConfig) []*pgx.ConnConfig {
	current := config.Copy()
	current.Fallbacks = nil
	configs := []*pgx.ConnConfig{current}
	for _, fallback := range config.Fallbacks {
		if fallback.Host == current.Host && fallback.Port == current.Port {
			current.Fallbacks = append(current.Fallbacks, fallback)
			continue
		}
		current = config.Copy()
		current.Host = fallback.Host
		current.Port = fallback.Port
		current.TLSConfig = fallback.TLSConfig
		current.Fallbacks = nil
		configs = append(configs, current)
	}
	return configs
}

// failoverConnector starts with the host that last accepted a connection. The driver always starts with the
// first host of the URL, so while a former primary is silent, every new connection would wait for its timeout.
type failoverConnector struct {
	hosts          []driver.Connector
	firstHostIndex atomic.Int64
	// activeHostIndex is the only host whose connections are reused, so that no pool mixes two primaries.
	activeHostIndex atomic.Int64
}

const noHostIndex = -1

func (c *failoverConnector) Connect(ctx context.Context) (driver.Conn, error) {
	var errs []error
	hostIndex := c.firstHostIndex.Load()
	for range c.hosts {
		connection, err := c.hosts[hostIndex].Connect(ctx)
		if err == nil {
			c.firstHostIndex.Store(hostIndex)
			c.activeHostIndex.Store(hostIndex)
			return connection, nil
		}
		errs = append(errs, err)
		if ctx.Err() != nil {
			break
		}
		// The timeouts of several silent hosts can outlast ctx, and the next call then continues after them.
		nextHostIndex := (hostIndex + 1) % int64(len(c.hosts))
		c.firstHostIndex.CompareAndSwap(hostIndex, nextHostIndex)
		hostIndex = nextHostIndex
	}
	return nil, errors.Join(errs...)
}

func (c *failoverConnector) Driver() driver.Driver { return c.hosts[0].Driver() }
