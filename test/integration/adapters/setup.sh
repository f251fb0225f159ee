#!/usr/bin/env bash
# Installs Redis, the Python frameworks and Node.js 22, which the AI SDK needs, from conda-forge, in .venv.
# It also installs the JavaScript frameworks, and the tools of both clients.
set -euo pipefail
cd "$(dirname "$0")"

for other in python typescript; do bash "../$other/setup.sh"; done
bash ../npm-ci.sh ../../../sdk/adapters --ignore-scripts --loglevel error &
packages=(python=3.11 mypy=2.3 pip setuptools nodejs=22.22.3 redis-server=8.8.0 celery=5.6.3 kombu=5.6.2 redis-py=7.4.0
  cryptography=50.0.2 langchain=1.2.13 langchain-core=1.2.20 langgraph=1.1.3 langgraph-prebuilt=1.0.8
  langgraph-checkpoint=4.0.1 langsmith=0.7.22 pydantic=2.14.1 urllib3=2.8 aiohttp=3.14)
if [[ "$(cat .venv/packages 2>/dev/null)" != "${packages[*]}" ]]; then
  command -v micromamba >/dev/null || { echo "micromamba is missing; install it and run this again" >&2; exit 1; }
  rm -rf .venv
  micromamba create --yes --quiet --prefix "$PWD/.venv" --channel conda-forge "${packages[@]}"
  echo "${packages[*]}" >.venv/packages
fi
wait $!
