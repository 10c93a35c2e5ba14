#!/usr/bin/env bash
# Follows docs/operating.md with the files in deploy/, on three hosts made of network namespaces:
# host names, TLS, passwords, an application that is held to its user's rules, a partition, and a change of
# certificates without stopping.
# Needs root, iproute2, nftables, curl, promtool and redis-cli. It changes nothing outside its own
# namespaces. Usage: checks/check_guide.sh [PROGRAM] [SECONDS_OF_PARTITION]
set -euo pipefail
((EUID == 0)) || { echo "NOT RUN: it needs root" && exit 77; }
[[ $$ == 1 ]] || exec unshare --net --mount --pid --fork --kill-child --mount-proc "$0" "$@"

deploy=$(realpath "$(dirname "$0")/../deploy")
huddle=$(realpath "${1:-$deploy/../target/release/huddle}")
partition_seconds=${2:-15}
hosts=(a b c app)
mount -t tmpfs none /run
cd /run

make_hosts() {
    ip link set lo up
    ip link add switch up type bridge
    ip address add 10.9.0.100/24 dev switch
    printf '%s\n' "127.0.0.1 localhost" "10.9.0.100 gateway.example" >hosts
    for id in 0 1 2 3; do
        local host=${hosts[id]}
        ip netns add "$host"
        ip link add "to-$host" up master switch type veth peer name wire netns "$host"
        ip -n "$host" address add "10.9.0.1$id/24" dev wire
        ip -n "$host" link set wire up
        echo "10.9.0.1$id $host.example" >>hosts
    done
    mount --bind hosts /etc/hosts
}

start_server() {
    local host=${hosts[$1]}
    ip netns exec "$host" "$huddle" server --config server.toml --id "$1" --dir "data-$host" \
        --domain "rack-$host" --advertise "$host.example:7400" \
        --peer-advertise "$host.example:7401" 2>>"$host.log" &
    pids[$1]=$!
}

start_gateway() {
    "$huddle" gateway --config gateway.toml 2>>gateway.log &
    gateway_pid=$!
}

eventually() {
    timeout 150 bash -c 'until "$@" >/dev/null 2>&1; do sleep 0.05; done' - "$@"
}
ready() { eventually curl -f --noproxy '*' --max-time 1 "http://${hosts[$1]}.example:7402/ready"; }
gateway_ready() { eventually curl -f --noproxy '*' --cacert app/ca.pem https://gateway.example:6480/ready; }
redis() { REDISCLI_AUTH=$(<password) redis-cli --tls --cacert app/ca.pem "$@"; }
operate() { "$huddle" "$@" --ca certs/ca.pem --password-file operator-password; }
application() {
    REDISCLI_AUTH=$(<app/password) ip netns exec app redis-cli -h gateway.example --tls --cacert app/ca.pem --user shop "$@"
}

# The application starts a gateway of its own, with all that its machine holds, and operates that one.
own_gateway_is_kept_out() {
    ip -n app link set lo up
    ip netns exec app "$huddle" gateway --seeds a.example:7401 --cluster-id any --password-file app/password \
        2>own-gateway.log &
    local pid=$!
    eventually grep "can't reach the cluster yet" own-gateway.log
    [[ $(REDISCLI_AUTH=$(<app/password) ip netns exec app redis-cli get colour) == UNAVAILABLE* ]]
    kill $pid && wait $pid
}

restart_everything_in_turn() {
    for id in 0 1 2; do
        kill "${pids[id]}" && wait "${pids[id]}"
        start_server $id && ready $id
        [[ $(redis get colour) == green ]]
    done
    kill "$gateway_pid" && wait "$gateway_pid"
    start_gateway && gateway_ready
}

make_hosts
for folder in certs next; do "$huddle" certs --dir $folder --host gateway.example >/dev/null; done
mkdir app && cp certs/ca.pem app
for file in password operator-password metrics-password app/password; do head -c 18 /dev/urandom | base64 >$file; done
for role in server gateway; do sed 's|/etc/huddle|/run|' "$deploy/$role.toml" >$role.toml; done
trap 'tail -n 5 ./*.log' ERR

for id in 0 1 2; do start_server $id; done
founded=$("$huddle" init --certs certs --seeds a.example:7401,b.example:7401,c.example:7401)
sed -i "s/^cluster-id = .*/cluster-id = \"${founded##* }\"/" gateway.toml
start_gateway
for id in 0 1 2; do ready $id; done
gateway_ready
[[ $(redis set colour green) == OK ]]
operate admin move-budget 120000
operate explain colour
curl -sf --noproxy '*' -H @<(echo "Authorization: Bearer $(<metrics-password)") http://a.example:7402/metrics |
    promtool check metrics

echo "holding an application to its rules"
REDISCLI_AUTH=$(<operator-password) redis-cli -e --tls --cacert certs/ca.pem \
    acl setuser shop on ">$(<app/password)" '~cart:*' +@all -@dangerous
[[ $(application set cart:1 tea) == OK ]]
[[ $(application get colour) == NOPERM* ]]
[[ $(application acl setuser shop '~*') == NOPERM* ]]
own_gateway_is_kept_out

echo "cutting host a off for $partition_seconds s"
ip netns exec a nft 'add table inet cut; add chain inet cut input { type filter hook input priority 0; policy drop; }'
sleep "$partition_seconds"
[[ $(redis set size large) == OK ]]
ip netns exec a nft delete table inet cut
healed_at=$(date +%s%3N)
ready 0
echo "it was ready again $(($(date +%s%3N) - healed_at)) ms after the partition healed"

echo "changing the certificates"
cat next/ca.pem | tee -a app/ca.pem >>certs/ca.pem && restart_everything_in_turn
cp next/member.* next/gateway.* certs && restart_everything_in_turn
cp next/ca.pem certs && cp next/ca.pem app && restart_everything_in_turn
[[ $(redis get size) == large ]]
operate status
