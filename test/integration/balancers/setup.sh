#!/usr/bin/env bash
# Installs Debian's HAProxy and nginx. The tests start servers of their own.
set -euo pipefail

if ! [ -x /usr/sbin/haproxy ] || ! [ -x /usr/sbin/nginx ]; then
  apt-get update -qq
  DEBIAN_FRONTEND=noninteractive apt-get install -y -qq --no-install-recommends haproxy nginx-light
fi
