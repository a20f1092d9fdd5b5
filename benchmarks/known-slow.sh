#!/usr/bin/env bash
# Runs the timing checks that the README's known issues R17, T2 and R330 fail. They need an idle machine, so bin/test omits them.
# Run it in the root of the checkout. The exit status is 0 if each check fails, and only in its known way.
set -euo pipefail

max_visible_p99_millis=1000

# R17: one update under a join view of 10,000,000 rows must leave another user's visible p99 within the limit.
check_large_fan_out() {
  local report p99_millis
  report=$(bin/lockstep bench-isolation --scenarios large_fan_out)
  p99_millis=$(awk '$1 == "large_fan_out" { print $3 }' <<<"$report")
  if [ "$p99_millis" -le "$max_visible_p99_millis" ]; then
    echo "R17 no longer shows: p99_ms=$p99_millis" >&2
    return 1
  fi
  echo "R17 shows: p99_ms=$p99_millis exceeds $max_visible_p99_millis"
}

# T2: after a lost group or a full restart at 15,000 transactions/s, AS OF reads must be answered within verify's limit.
check_reads_after_restore() {
  local report violations
  if report=$(bin/lockstep verify --workers 4 --workload telecom --rate 15000 --faults group_loss,full_restart \
    --fault-gap 60s --duration 5m --json); then
    echo "T2 no longer shows: verify has passed" >&2
    return 1
  fi
  violations=$(tail -n 1 <<<"$report" | jq -r '.violations[].message')
  if grep -qv 'AS OF .* while strict reads succeeded' <<<"$violations"; then
    echo "verify has failed for another reason than T2: $violations" >&2
    return 1
  fi
  echo "T2 shows: $violations"
}

# R330: each 30 s of an hour at the peak must have a visible p99 within the limit. It needs 32 cores and 300 GB of disk.
check_business_day() {
  local report early_millis late_millis
  report=$(bin/lockstep bench --scale 1 --duration 56m --json | tail -n 1)
  early_millis=$(jq '.visible_p99_ms_by_30_seconds[:80] | max | floor' <<<"$report")
  late_millis=$(jq '.visible_p99_ms_by_30_seconds[80:] | max | floor' <<<"$report")
  if [ "$early_millis" -gt "$max_visible_p99_millis" ]; then
    echo "the limit was missed for another reason than R330: p99_ms=$early_millis before minute 40" >&2
    return 1
  elif [ "$late_millis" -le "$max_visible_p99_millis" ]; then
    echo "R330 no longer shows: p99_ms=$late_millis" >&2
    return 1
  fi
  echo "R330 shows: p99_ms=$late_millis exceeds $max_visible_p99_millis after minute 40"
}

check_large_fan_out
check_reads_after_restore
check_business_day
