#!/usr/bin/env bash
# Times verified downloads on loopback against curl from nginx, and prints the memory of both ends.
# Usage: tools/retrieval-benchmark.sh BINARY DIRECTORY [SIZE_BYTES] [FIRST_PORT]
# DIRECTORY must not exist, and needs twice SIZE_BYTES. Use a tmpfs to leave the disk out.
set -euo pipefail
binary=$(realpath "$1") size_bytes=${3:-1500000000} port=${4:-27400}
mkdir "$2"
cd "$2"
directory=$PWD pids=()
trap 'kill "${pids[@]}"; wait; rm -r "$directory"' EXIT

wait_until() {
    local deadline=$((SECONDS + 120))
    while ((SECONDS < deadline)); do
        "$@" >/dev/null 2>&1 && return
        sleep 0.2
    done
    echo "timeout: $*" >&2
    exit 1
}

time_command() {
    /usr/bin/time --format "$1: %e s, CPU %U + %S s, peak memory %M KiB" "${@:2}" >/dev/null
}

"$binary" devnet --directory . --providers 1 --slots-per-provider 1 --set period_rounds=100 \
    --set response_window_rounds=40 --set slash_amount=1 >"$directory.log" &
pids+=($!)
wait_until grep "The network is ready" "$directory.log"
rm "$directory.log"
cd provider-0/slots
head --bytes "$size_bytes" /dev/urandom >large
"$binary" commitment large >../../large.csv
cd ../..
"$binary" provider index provider-0/slots --provider 0 --state-directory state >/dev/null 2>&1
"$binary" provider run --provider 0 --key provider-0.key --slot-directory provider-0/slots --state-directory state \
    --retrieval-address "127.0.0.1:$port" --max-retrieval-bytes-per-second 100000000000 2>daemon.log &
daemon=$!
pids+=("$daemon")

is_proved() { "$binary" slot "$1" --json | grep '"is_proved": true'; }
assign_slots() {
    sed '1s/^/provider,slot_customer,/; 2,$s/^/0,0,/' "$1" >slots.csv
    "$binary" market assign --from-csv slots.csv >/dev/null 2>&1
    wait_until is_proved "$2"
    # The offers may have been accepted in two periods.
    sleep 12
}
assign_slots large.csv 1

cat >nginx.conf <<END
daemon off; master_process off; pid nginx.pid; error_log stderr; events {}
http { access_log off; sendfile on; server { listen 127.0.0.1:$((port + 1)); root provider-0/slots; } }
END
nginx -p "$PWD" -c nginx.conf &
pids+=($!)
wait_until curl --silent --head "http://127.0.0.1:$((port + 1))/large"

retrieve=("$binary" retrieve --customer 0 --key customer-0.key)
for _ in 1 2 3; do
    time_command "curl" curl --silent --fail --output copy "http://127.0.0.1:$((port + 1))/large"
    rm copy
    time_command "retrieve" "${retrieve[@]}" --slot 1 --mask-key-file large.csv --output copy
    cmp copy provider-0/slots/large
    rm copy
done

# The sampling would slow the timed runs.
get_memory_kib() {
    local launchers workers
    launchers=$(pgrep --parent "$daemon") workers=$(pgrep --parent "$launchers")
    for pid in $daemon $launchers $workers; do cat "/proc/$pid/smaps_rollup"; done |
        awk '/^Pss_Anon:/ { sum += $2 } END { print sum }'
}
idle_kib=$(get_memory_kib) peak_kib=0
"${retrieve[@]}" --slot 1 --mask-key-file large.csv --output copy >/dev/null &
while kill -0 $! 2>/dev/null; do
    kib=$(get_memory_kib)
    peak_kib=$((kib > peak_kib ? kib : peak_kib))
done
echo "private memory of the daemon and its workers: $idle_kib KiB before a download, at most $peak_kib KiB in it"

cd provider-0/slots
mkdir small
head --bytes 20000000 /dev/urandom | split --bytes 20000 --suffix-length 3 - small/
"$binary" commitment small/* >../../small.csv
cd ../..
assign_slots small.csv 1001
for _ in 1 2 3; do
    time_command "1,000 files of 20 KB" "${retrieve[@]}" --manifest small.csv --output-directory copies
    diff --recursive copies/small provider-0/slots/small
    rm -r copies
done
