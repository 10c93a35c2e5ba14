#!/usr/bin/env python3
"""Measures reads of `steady`, at a light load, while one server answers late.

One server of the busiest cell is put behind a proxy, which can hold back all that it sends to those
who call its two ports. Each run has new routers, and the delay begins with the measurement, so the
cost of finding the slow server is counted. In the row `healed` the delay lasts only for the warm-up.
"""

import argparse
import asyncio
import multiprocessing
import signal
import time

import lab

WARMUP_SECONDS = 2
READ_BYTES = 1 << 20


async def relay(reader, writer, delay):
    loop = asyncio.get_running_loop()
    held = asyncio.Queue()

    async def deliver():
        while (entry := await held.get())[1]:
            await asyncio.sleep(entry[0] - loop.time())
            writer.write(entry[1])
        writer.close()

    delivering = asyncio.create_task(deliver())
    try:
        while data := await reader.read(READ_BYTES):
            held.put_nowait((loop.time() + delay(), data))
    except OSError:
        pass
    held.put_nowait((0, b""))
    await delivering


async def proxy(routes, delay_seconds):
    """`routes` gives the server's real address for each that others call."""

    def forwarding_to(address):
        async def forward(reader, writer):
            try:
                far_reader, far_writer = await asyncio.open_connection(*address.split(":"), limit=READ_BYTES)
            except OSError:
                return writer.close()
            await asyncio.gather(
                relay(reader, far_writer, lambda: 0), relay(far_reader, writer, lambda: delay_seconds.value)
            )

        return forward

    listeners = [await asyncio.start_server(forwarding_to(real), *called.split(":")) for called, real in routes.items()]
    await asyncio.gather(*(listener.serve_forever() for listener in listeners))


def run_proxy(routes, delay_seconds):
    asyncio.run(proxy(routes, delay_seconds))


def put_behind_proxy(cluster, victim, delay_seconds):
    """The proxy ends with this process."""
    cluster.signal(victim, signal.SIGKILL)
    time.sleep(0.5)
    command, routes = cluster.servers[victim]["command"], {}
    for prefix, port in zip(["--", "--peer-"], lab.free_ports(2), strict=True):
        position = command.index(prefix + "listen") + 1
        command += [prefix + "advertise", command[position]]
        routes[command[position]] = command[position] = f"127.0.0.1:{port}"
    multiprocessing.Process(target=run_proxy, args=(routes, delay_seconds), daemon=True).start()
    cluster.restart(victim)
    time.sleep(1)
    lab.wait_until(cluster.is_whole, "the server to rejoin")


def entry_of(cluster, server):
    return next(entry for entry in cluster.status()["servers"] if entry["id"] == server)


def make_leader(cluster, victim):
    while not (entry := entry_of(cluster, victim))["leads"]:
        leader = next(it["id"] for it in cluster.status()["servers"] if it["cell"] == entry["cell"] and it["leads"])
        cluster.signal(leader, signal.SIGSTOP)
        time.sleep(1.5)
        cluster.signal(leader, signal.SIGCONT)
        time.sleep(0.5)
        lab.wait_until(cluster.is_whole, "an election")


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    add = parser.add_argument
    add("--rows", default="well,slow,healed")
    add("--leader", action="store_true", help="make the slow server its cell's leader")
    add("--servers", type=int, default=48)
    add("--scale", type=float, default=0.02)
    add("--rate", type=int, default=2000)
    add("--clients", type=int, default=32, help="each has a router of its own (32)")
    add("--seconds", type=int, default=10)
    add("--delay-ms", type=float, default=20)
    add("--rounds", type=int, default=3)
    add("programs", nargs="*", default=[lab.PROGRAM], help="whose routers are measured; the first runs the servers")
    return parser.parse_args()


def main():
    options = parse_options()
    lab.prepare()
    delay_seconds = multiprocessing.Value("d", 0, lock=False)
    with lab.Huddle(options.programs[0], options.servers, "--move-budget", 600_000) as cluster:
        trace = [f"builtin:steady,scale={options.scale},hours=1", "--gateway", cluster.addresses, "--direct"]
        lab.bench(options.programs[0], *trace, "--load", "read", "--settle", 30, "--warmup", 0, "--seconds", 1)
        victim = cluster.busiest(leads=False)
        put_behind_proxy(cluster, victim, delay_seconds)
        if options.leader:
            make_leader(cluster, victim)

        def measure(program, row):
            def on_line(line):
                if line.split()[1:3] == [str(WARMUP_SECONDS), "s"]:
                    delay_seconds.value = options.delay_ms / 1000 * (row == "slow")

            delay_seconds.value = options.delay_ms / 1000 * (row == "healed")
            before = entry_of(cluster, victim)["items_served"]
            timing = ["--rate", options.rate, "--warmup", WARMUP_SECONDS, "--seconds", options.seconds]
            run = lab.bench(program, *trace, "--load", "none", "--clients", options.clients, *timing, on_line=on_line)
            served = (entry_of(cluster, victim)["items_served"] - before) / (WARMUP_SECONDS + options.seconds)
            print(
                f"{program[-12:]} {row:6} p99 {run['p99_ms']:.2f} ms, fan-out {run['fanout']:.4f}, "
                f"it served {served:.0f} items/s, {run['errors']} errors, {run['wrong_answers']} wrong",
                flush=True,
            )

        for _ in range(options.rounds):
            for program in options.programs:
                for row in options.rows.split(","):
                    measure(program, row)


if __name__ == "__main__":
    main()
