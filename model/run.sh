#!/bin/bash
# Checks each model exhaustively, and then each of its mutants. It fails unless the
# design has no violation and every mutant breaks an assertion. Needs spin and a C compiler.
set -euo pipefail

models="$(cd "$(dirname "$0")" && pwd)"
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
cd "$work"

# search FLAG leaves the verifier's output in FLAG.txt. Its exit status says nothing of the result.
search() {
  spin "-D$1" -a "$model" >/dev/null
  "${CC:-cc}" -w -O2 -DSAFETY -o pan pan.c
  ./pan -m1000000 >"$1.txt" 2>&1 || true
}

fail() {
  cat "$1.txt"
  echo "FAIL $1: $2" >&2
  exit 1
}

check() {
  model=$1
  mkdir "$(basename "$model" .pml)" && cd "$_"
  search DESIGN
  grep -q 'errors: 0$' DESIGN.txt || fail DESIGN "the protocol breaks a promise"
  if grep -Eq 'Search not completed|search depth too small|out of memory' DESIGN.txt; then
    fail DESIGN "the search was not exhaustive"
  fi
  echo "ok   DESIGN: no violation in $(awk '/states, stored/ {print $1}' DESIGN.txt) states"

  # Every flag that the model tests is a mutant, so a new one cannot be left out.
  mutants=$(awk '/^#if(n)?def / {print $2}' "$model" | sort -u)
  [ -n "$mutants" ] || fail DESIGN "the model has no mutants"
  for mutant in $mutants; do
    search "$mutant"
    broken=$(grep -m1 -o 'assertion violated.*' "$mutant.txt") || fail "$mutant" "no counterexample"
    echo "ok   $mutant: $broken"
  done
}

# The models run side by side, and print in order.
jobs=()
for model in "$models"/*.pml; do
  (check "$model") >"$(basename "$model").log" 2>&1 &
  jobs+=("$!:$(basename "$model")")
done
status=0
for job in "${jobs[@]}"; do
  wait "${job%%:*}" || status=1
  echo "${job#*:}"
  cat "${job#*:}.log"
done
exit "$status"
