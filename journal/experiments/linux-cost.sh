#!/bin/bash
# Prints the throughput and the packet rate of BenchmarkPath, and the profiles of linux-profile.py. It runs in a checkout, in which
# linux.test is the test binary of internal/datapath/linux with linux-profile_test.go.txt.
export PROFILE_DIRECTORY=$(mktemp -d)
run() { taskset -c 4-7 .ci/isolate ./linux.test -test.run '^$' "$@"; }
run -test.bench Path -test.benchtime "${1:-3}x" -test.v -modes '^(idle|tracing)$' |
  sed -nE 's/^BenchmarkPath\/([A-Za-z]+)$/\1/p; s/.*go:[0-9]+: ([a-z]+); ([^;]*);[^;]*;[^;]*; ([0-9.]+) [^,]*,([^;]*);.*/\1 \2; \3 kpps\4/p'
for WITHOUT_RECEIVE_OFFLOAD in "" 1; do
  export WITHOUT_RECEIVE_OFFLOAD
  run -test.bench Profile -test.benchtime 1x | grep -i -A3 'fail'
  python3 "$(dirname "$0")/linux-profile.py" "$PROFILE_DIRECTORY"/{idle,tracing}.perf
done
