#!/usr/bin/env bash
# Saves the data folders of a small cluster of this build, so that tests can show that later builds
# open them. Run it once for each release, on its last commit. Usage: scripts/make_fixture.sh 0.3
set -euo pipefail
cd "$(dirname "$0")/.."

archive=$PWD/huddle/tests/fixtures/folders-${1:?give the release, such as 0.3}.tar.gz
[[ ! -e $archive ]] || { echo "$archive exists, and a release's folders never change" >&2; exit 1; }
HUDDLE_FIXTURE=$archive cargo test -p huddle --test cluster -- --ignored --exact fixtures::save_a_fixture
cargo test -p huddle --test cluster fixtures::
ls -l "$archive"
