#!/bin/sh
# Installs Debian's PostgreSQL server, psql and PgBouncer, unless they are there. The tests start servers of their own.
set -eu
if PATH=$PATH:/usr/sbin command -v pgbouncer >/dev/null && command -v psql >/dev/null &&
	{ command -v initdb || ls /usr/lib/postgresql/*/bin/initdb; } >/dev/null 2>&1; then
	exit 0
fi
apt-get update
DEBIAN_FRONTEND=noninteractive apt-get install -y --no-install-recommends postgresql pgbouncer
