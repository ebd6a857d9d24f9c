package sqldb

import (
	"context"
	"maps"

	"github.com/jackc/pgx/v5"
)

// requiredSettings override those of the server, the database, the role and the URL.
var requiredSettings = map[string]string{
	// Of two concurrent updates of the head, the second has to wait and continue, and to see the first.
	"default_transaction_isolation": "read committed",
	// Each statement has a timeout of its own. A migration and a rebuild take minutes.
	"statement_timeout":    "0",
	"lock_timeout":         "0",
	"transaction_timeout":  "0",
	"idle_session_timeout": "0",
}

// defaultSettings apply unless the URL has a parameter of the same name.
var defaultSettings = map[string]string{
	"application_name": "coralreel-s3",
	// The timeouts make the server release the locks of a client that is paused or cut off.
	"idle_in_transaction_session_timeout": "3s",
	"tcp_user_timeout":                    "5s",
	// Every statement has an index. These settings make the planner use it whatever the statistics say, which
	// lag behind a rebuild or a migration, and then one plan serves all parameters.
	"enable_seqscan":    "off",
	"enable_bitmapscan": "off",
	"enable_indexscan":  "on",
	"enable_nestloop":   "on",
	"plan_cache_mode":   "force_generic_plan",
	// The cost that the planner adds to the scan of a table with one row would otherwise cause a compilation.
	"jit": "off",
	// With a snapshot, postgresServerID would copy the statistics of all tables.
	"stats_fetch_consistency": "none",
}

// configureSession uses a statement, because PgBouncer refuses these settings as parameters of the connection, and
// a server refuses those of later versions.
func configureSession(ctx context.Context, connection *pgx.Conn) error {
	settings := maps.Clone(defaultSettings)
	for name := range connection.Config().RuntimeParams {
		delete(settings, name)
	}
	maps.Copy(settings, requiredSettings)
	var names, values []string
	for name, value := range settings {
		names, values = append(names, name), append(values, value)
	}
	// Without synchronous_commit, a crash loses commits, and the database then needs a rebuild.
	const statement = `SELECT set_config(name, value, FALSE) FROM unnest($1::TEXT[], $2::TEXT[]) AS setting (name, value)
			WHERE current_setting(name, TRUE) IS NOT NULL
		UNION ALL SELECT set_config('synchronous_commit', 'local', FALSE) WHERE current_setting('synchronous_commit') = 'off'`
	_, err := connection.Exec(ctx, statement, pgx.QueryExecModeExec, names, values)
	return err
}
