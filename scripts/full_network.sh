#!/usr/bin/env bash
# Offers a cluster more than its network can carry, and prints the queries answered in each second.
# It slows loopback, so give it a network of its own: sudo unshare --net scripts/full_network.sh
set -euo pipefail
cd "$(dirname "$0")/.."
[[ $(ip -oneline link show up | wc -l) == 0 ]] || { echo "run it under unshare --net" >&2; exit 1; }

program=${1:-target/release/huddle}
folder=$(mktemp -d)
ip link set lo up mtu 16000
"$program" up --servers 48 --dir "$folder/cluster" --port 7000 --move-budget 6000000 >"$folder/log" 2>&1 &
trap 'kill $!; wait; rm -r "$folder"' EXIT
timeout 60 bash -c "until grep -q ^ready '$folder/log'; do sleep 0.2; done"

bench() { "$program" bench builtin:tallow,scale=0.2,hours=4 --gateway 127.0.0.1:7000 --direct --value-bytes 512 --warmup 0 "$@"; }
bench --clients 8 --settle 6 --seconds 1 >/dev/null 2>&1
tc qdisc add dev lo root tbf rate 800mbit burst 256kb limit 1000000
bench --clients 16 --load none --from 100000 --rate 2500 --ramp 10 --seconds 25
echo "Then a rate that fits:"
bench --clients 16 --load none --from 150000 --rate 800 --seconds 5
