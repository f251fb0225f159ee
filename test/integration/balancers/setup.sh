#!/usr/bin/env bash
# Installs Debian's HAProxy and nginx. The tests start servers of their own, so it turns off those that it has added.
set -euo pipefail
PATH=$PATH:/usr/sbin

for program in haproxy nginx; do
  [ -x /usr/sbin/$program ] && continue
  apt-get update -qq
  DEBIAN_FRONTEND=noninteractive apt-get install -y -qq --no-install-recommends $program
  { invoke-rc.d $program stop && update-rc.d $program disable; } || echo "turn off the $program service yourself" >&2
done
