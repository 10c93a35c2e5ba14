name: CI

on:
  push:
    branches: [main]
  pull_request:
  schedule:
    # New advisories appear without any change here.
    - cron: "0 5 * * 1"

permissions:
  contents: read

jobs:
  ci:
    runs-on: ubuntu-latest
    timeout-minutes: 120
    container:
      # The minimum Rust version, on the Debian whose packages `.ci/run` installs.
      image: rust:1.95-bookworm
      # The store's crash test installs a seccomp filter of its own, and the audit makes namespaces.
      options: --init --shm-size 4g --privileged
    steps:
      - uses: actions/checkout@v4
      - run: git config --global --add safe.directory "$GITHUB_WORKSPACE"
      - run: rustup component add clippy rustfmt
      # Debian 12's own Node.js is too old for the Redis clients that are tested.
      - uses: actions/setup-node@v4
        with:
          node-version: 20
      - run: bash .ci/run --strict
      - uses: actions/upload-artifact@v4
        with:
          name: dist
          path: target/dist
