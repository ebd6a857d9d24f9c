# shellcheck shell=bash disable=SC2154
# Functions for a PostgreSQL server in $directory/postgres, which listens only on a Unix socket.

# PostgreSQL refuses to run as root.
control_postgres() {
	local programs=(/usr/lib/postgresql/*/bin/pg_ctl) prefix=()
	((EUID != 0)) || prefix=(runuser -u nobody --)
	env -C / "${prefix[@]}" "${programs[-1]}" --silent --pgdata "$directory/postgres/data" "$@"
}

# Prints the URL of the new database.
start_postgres() {
	chmod 711 "$directory"
	mkdir "$directory/postgres"
	((EUID != 0)) || chown nobody "$directory/postgres"
	control_postgres initdb --options '--auth=trust --username=postgres --locale=C' &&
		control_postgres start --log "$directory/postgres/log" --options "-k $directory/postgres/data -c listen_addresses=" &&
		echo "postgres:///postgres?user=postgres&host=$directory/postgres/data"
}

stop_postgres() { [[ ! -d $directory/postgres ]] || control_postgres stop --mode immediate || true; }
