#!/usr/bin/env bash
# Installs the Debian package that `cargo xtask dist` made, runs a cluster from it as the package's
# user, and removes it. It also unpacks and runs the archive. It does not start the units: it has
# systemd verify them, and checks that the program accepts their command lines and files.
# Exits with 77, having changed nothing, if it isn't root or Huddle is installed already.
set -euo pipefail
cd "$(dirname "$0")/.."

could_not_run() { echo "NOT RUN: $1" && exit 77; }
fail() { echo "FAILED: $1" && exit 1; }

((EUID == 0)) || could_not_run "installing a package takes root"
if [[ -e /usr/bin/huddle || -e /etc/huddle || -e /var/lib/huddle ]] || getent passwd huddle >/dev/null; then
    could_not_run "this machine has Huddle, its folders or its user already"
fi
package=$(ls target/dist/huddle_*.deb) || fail "run \`cargo xtask dist\` first"

scratch=$(mktemp -d /var/tmp/huddle-package-XXXXXX)
cluster=
stop_cluster() {
    [[ -z $cluster ]] || { kill "$cluster" && wait "$cluster"; } || true
    cluster=
}
clean_up() {
    stop_cluster
    dpkg --purge huddle >/dev/null 2>&1 || true
    userdel huddle 2>/dev/null || true
    rmdir /var/lib/huddle 2>/dev/null || true
    rm -rf "$scratch"
}
trap clean_up EXIT

(cd target/dist && sha256sum --check SHA256SUMS)
tar -xzf target/dist/huddle-*.tar.gz --strip-components=1 -C "$scratch"
version=$("$scratch/bin/huddle" --version)

# Container images often tell dpkg to leave the manuals out.
dpkg --path-include='/usr/share/*' --install "$package"
[[ "$(/usr/bin/huddle --version)" == "$version" ]] || fail "the package and the archive differ"
[[ "$(readelf --sections /usr/bin/huddle)" != *.symtab* ]] || fail "the program isn't stripped"
bash -c 'source /usr/share/bash-completion/completions/huddle && complete -p huddle'
test -s /usr/share/zsh/vendor-completions/_huddle
test -s /usr/share/fish/vendor_completions.d/huddle.fish
[[ "$(zcat /usr/share/man/man1/huddle-server.1.gz)" == *'peer\-listen'* ]] || fail "no manual page"

as_huddle=(setpriv --reuid huddle --regid huddle --clear-groups)
for role in server gateway; do
    unit=/lib/systemd/system/huddle-$role.service
    systemd-analyze verify "$unit"
    # It must get past its options, and stop at the secrets that the operator has yet to make.
    read -ra start < <(sed -n 's/^ExecStart=//p' "$unit")
    said=$(timeout 60 "${as_huddle[@]}" "${start[@]}" 2>&1) && fail "the $role ran without its secrets"
    [[ $said == *"/etc/huddle/certs"* || $said == *"/etc/huddle/password"* ]] || fail "the $role said: $said"
done

# Starts a cluster, and sets `port` once its gateway answers.
start_cluster() {
    : >"$scratch/log"
    "${as_huddle[@]}" /usr/bin/huddle up --servers 3 --dir "$scratch/cluster" --port 0 >"$scratch/log" 2>&1 &
    cluster=$!
    for _ in {1..1200}; do
        port=$(sed -n 's/^ready: .* connect to [0-9.]*:\([0-9]*\);.*/\1/p' "$scratch/log")
        [[ -z $port ]] || return 0
        kill -0 "$cluster" || break
        sleep 0.2
    done
    fail "the cluster didn't start: $(cat "$scratch/log")"
}
chown huddle "$scratch"
start_cluster
[[ "$(redis-cli -p "$port" set tea green)" == OK ]] || fail "a write was refused"
[[ "$(redis-cli -p "$port" get tea)" == green ]] || fail "a read was wrong"
# On a busy machine a server may lag, which puts its cell at risk.
/usr/bin/huddle status --gateway "127.0.0.1:$port" || (($? == 3))
stop_cluster

files=$(dpkg --listfiles huddle)
dpkg --purge huddle
while read -r path; do
    [[ $path != *huddle* || ! -e $path ]] || fail "$path was left behind"
done <<<"$files"
echo "$version was installed, run and removed"
