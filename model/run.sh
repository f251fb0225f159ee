#!/bin/bash
# Checks each model, or those named, exhaustively, and each of its mutants. It fails unless the
# design has no violation and every mutant breaks an assertion. Needs spin and a C compiler.
set -euo pipefail

fail() {
  cat result.txt
  echo "FAIL $name $flag: $1" >&2
  exit 1
}

# check MODEL FLAG runs one search. The verifier's exit status says nothing of the result.
check() {
  model=$1 flag=$2 name=$(basename "$1")
  cd "$(mktemp -d "$work/XXXXXX")"
  spin "-D$flag" -a "$model" >/dev/null
  # A mutant's search ends early, so the optimizer would cost more time than it saves.
  [ "$flag" = DESIGN ] && level=-O2 || level=-O0
  "${CC:-cc}" -w "$level" -DSAFETY -o pan pan.c
  ./pan -m1000000 >result.txt 2>&1 || true
  if [ "$flag" != DESIGN ]; then
    broken=$(grep -m1 -o 'assertion violated.*' result.txt) || fail "no counterexample"
    echo "ok   $name $flag: $broken"
    return
  fi
  grep -q 'errors: 0$' result.txt || fail "the protocol breaks a promise"
  if grep -Eq 'Search not completed|search depth too small|out of memory' result.txt; then
    fail "the search was not exhaustive"
  fi
  echo "ok   $name DESIGN: no violation in $(awk '/states, stored/ {print $1}' result.txt) states"
}

searches() {
  for model; do
    model=$(cd "$(dirname "$model")" && pwd)/$(basename "$model")
    # Every flag that the model tests is a mutant, so a new one cannot be left out.
    mutants=$(awk '/^#if(n)?def / {print $2}' "$model" | sort -u)
    [ -n "$mutants" ] || { echo "FAIL $model: the model has no mutants" >&2; exit 1; }
    for flag in DESIGN $mutants; do
      printf '%s\0%s\0' "$model" "$flag"
    done
  done
}

work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
export work
export -f check fail
[ $# -gt 0 ] || set -- "$(dirname "$0")"/*.pml
# A search can take a gigabyte, so only half the processors run one.
at_once=${SEARCHES:-$((($(getconf _NPROCESSORS_ONLN) + 1) / 2))}
searches "$@" | xargs -0 -n 2 -P "$at_once" bash -euo pipefail -c 'check "$@"' -
