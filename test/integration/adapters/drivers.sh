#!/usr/bin/env bash
# "install" builds both packages, and installs them and the drivers in the current folder.
# "check" then lints and type-checks the adapters and the drivers. The frameworks are those that setup.sh has installed.
set -euo pipefail
here=$(cd "$(dirname "$0")" && pwd)
top=$here/../../..
PATH=$here/.venv/bin:$top/sdk/adapters/node_modules/.bin:$PATH
tools=$top/sdk/python/.venv/bin
options=(--strict --skipLibCheck --module nodenext --types node)

case $1 in
install)
  ln -s "$top/sdk/adapters/node_modules" .
  cp -R "$here"/{js,py} .
  mkdir -p package source js/node_modules/rootfence

  tar -C "$top" -c package.json sdk/{typescript,temporal,adapters}/{src,tsconfig.json} | tar -C package -x
  npm pack --loglevel error ./package
  tar -C js/node_modules/rootfence --strip-components 1 -xf rootfence-*.tgz
  echo '{"type": "module"}' >js/package.json
  tsc "${options[@]}" --noCheck js/*.ts

  cp -R "$top"/sdk/python/{pyproject.toml,src} source
  "$tools/python3" -m build --no-isolation --wheel --outdir dist source >/dev/null
  python3 -m pip install --quiet --no-index --no-deps --target site dist/*.whl
  ;;
check)
  tsc --project package/sdk/adapters --noEmit
  tsc "${options[@]}" --noEmit js/*.ts

  cd source
  mypy src/rootfence/{celery,langgraph}.py ../py
  "$tools/ruff" format --no-cache --config pyproject.toml --check ../py
  "$tools/ruff" check --no-cache --config pyproject.toml ../py

  cd "$top/sdk/typescript"
  node_modules/.bin/biome ci --error-on-warnings --config-path=biome.json ../adapters/src ../../examples/agents "$here/js"
  ;;
esac
