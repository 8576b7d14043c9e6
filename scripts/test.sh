#!/usr/bin/env bash
# Runs `cargo test` with these arguments. If it fails, the output ends with each failed test and what it complained of.
set -uo pipefail
logs=${CARGO_TARGET_DIR:-target}/tmp/logs
rm -rf "$logs" && mkdir -p "$logs"
cargo test "$@" 2>&1 | tee "$logs/output" && exit
echo "These tests failed. Their cells' logs are in $logs."
awk '
    /^---- .* stdout ----$/ { print "\nFAILED " $2; is_failed = 1; left = 0 }
    /^(failures:|test result:)/ { is_failed = 0 }
    /^Error: | panicked at |did not panic as expected/ { left = 8 }
    is_failed && left-- > 0 { print "    " substr($0, 1, 500) }
' "$logs/output"
exit 1
