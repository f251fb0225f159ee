#!/usr/bin/env bash
# Installs Kubernetes' servers, kubectl, etcd and Helm from conda-forge, in .venv. The tests start servers of their own.
set -euo pipefail
cd "$(dirname "$0")"

[ -x /usr/sbin/ip ] || command -v ip >/dev/null || { apt-get update -qq && apt-get install -y -qq iproute2; }
[ -x .venv/bin/kube-apiserver ] && exit 0
command -v micromamba >/dev/null || { echo "micromamba is missing; install it and run this again" >&2; exit 1; }
micromamba create --yes --quiet --prefix "$PWD/.venv" --channel conda-forge \
  kubernetes-server=1.34.3 kubernetes-client=1.34.3 etcd=3.4.16 kubernetes-helm=4.2.0
