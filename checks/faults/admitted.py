"""Wrong answers of Huddle 0.4 (6001281) that its documents admit, and that were at first only read about.

It uses the cluster and the rules of known.py.
"""

import contextlib, glob, os, socket, subprocess, threading, time

from known import Cluster  # noqa: F401 (run.py gives it to the cases)
from known import BASE_PORT, HOSTS, HUDDLE, Error, move_all, obeys, require, require_latest, saves

FIRST_GATEWAY = f"127.0.0.1:{BASE_PORT + 51}"


def tool(*words):
    return subprocess.run([HUDDLE, *map(str, words)], capture_output=True, text=True, timeout=100)


def init_founds_a_second_cluster(cluster):
    """Promise 2. A cluster has grown from three servers to six. The coordinator's three hosts
    come back empty while cell 1 is down, and `init` is run again, as a deployment's script may.
    Cell 1 then returns on its sound disks."""
    client = cluster.found(3, spares=[3, 4, 5])
    assert obeys(client, "ADD-CELL")
    client.wait_for_cells(2)
    [key] = client.keys_of(0, 1, cells=2)
    assert saves(client, key, "saved")
    move_all(client, 1, [key])
    cluster.stop(*cluster.processes), cluster.wipe(*HOSTS), cluster.start(*HOSTS)
    cluster.init(), cluster.start(3, 4, 5), time.sleep(5)
    client = cluster.gateway(HOSTS)
    require_latest(client, key, b"saved", "a second cluster was founded")


def damage_after_the_checksum_reaches_a_client(cluster):
    """promises.md: "a damaged, missing or old page stops the server when a read or a write meets it". One bit of one
    server's table flips while the value is being read."""
    cluster.more_options[51] = ["--reads", "leader"]
    client, value = cluster.found(3), b"the-start" + os.urandom(1_000_000)
    assert saves(client, "k", value)

    def flip(server):
        for path in glob.glob(f"{cluster.data(server)}/cell-0/current/table-*[0-9]"):
            with open(path, "r+b") as file:
                if (at := file.read(8 << 20).find(value[:100])) >= 0:
                    return time.sleep(0.2), os.pwrite(file.fileno(), b"T", at)

    for _ in range(30):
        client.wait_for_cells(1), time.sleep(6)
        leader = next(it["id"] for it in client.status()["servers"] if it["leads"])
        threading.Thread(target=flip, args=[leader]).start()
        readers, wrong, end = [type(client)(BASE_PORT + 51) for _ in range(6)], [], time.monotonic() + 1

        def read(reader):
            while time.monotonic() < end:
                if not isinstance(found := reader("GET", "k"), Error) and found != value:
                    wrong.append(found[:9])

        threads = [threading.Thread(target=read, args=[it]) for it in readers]
        [it.start() for it in threads], [it.join() for it in threads]
        require(not wrong, f"{len(wrong)} reads gave a value that begins with {wrong[:1]}, which nobody wrote")


def late_write_of_a_restore_undoes_a_saved_one(cluster):
    """Promise 1. A proxy in front of the gateway loses its client's side of one connection, and delivers the rest late.
    The restore has ended with 0 before the application writes."""
    client, path, held = cluster.found(3), f"{cluster.folder}/backup", []
    assert saves(client, "k", "old") and tool("backup", "--gateway", FIRST_GATEWAY, "--to", path).returncode == 0

    def relay(source, sink):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                if b"HUDDLE.LOAD" in data and b"old" in data and not held:
                    return held.append((sink, data)), source.shutdown(socket.SHUT_RDWR)
                sink.sendall(data)

    def proxy(listener):
        while True:
            ends = listener.accept()[0], socket.create_connection(("127.0.0.1", BASE_PORT + 51))
            for pair in ends, ends[::-1]:
                threading.Thread(target=relay, args=pair, daemon=True).start()

    threading.Thread(target=proxy, args=[socket.create_server(("127.0.0.1", BASE_PORT + 90))], daemon=True).start()
    done = tool("restore", "--replace", "--gateway", f"127.0.0.1:{BASE_PORT + 90}", "--from", path)
    assert held, "no write was held back"
    if done.returncode:
        return
    assert saves(client, "k", "new")
    with contextlib.suppress(OSError):
        held[0][0].sendall(held[0][1])
    time.sleep(1), require_latest(client, "k", b"new", "it was written after the restore had ended with 0")


def dbsize_is_wrong_while_items_move(cluster):
    """gateway.md: commands "behave as in Redis 7". No key is written or deleted, and nothing fails."""
    client, keys = cluster.found(6, "--move-budget", 1_000_000), [f"k{i}" for i in range(21_000)]
    for i in range(0, len(keys), 1000):
        client.fill(keys[i : i + 1000], "v")
    mover, end, sizes = cluster.gateway(range(6)), time.monotonic() + 10, set()

    def move():
        while time.monotonic() < end:
            mover("HUDDLE.MOVE", 0, *keys[:200]), mover("HUDDLE.MOVE", 1, *keys[:200])

    thread = threading.Thread(target=move)
    thread.start()
    while thread.is_alive():
        sizes.add(client("DBSIZE"))
    wrong = sorted(it for it in sizes if not isinstance(it, Error) and it != len(keys))
    require(not wrong, f"there are {len(keys)} keys throughout, and DBSIZE gave {wrong[:1] + wrong[-1:]}")


CASES = [
    init_founds_a_second_cluster,
    damage_after_the_checksum_reaches_a_client,
    late_write_of_a_restore_undoes_a_saved_one,
    dbsize_is_wrong_while_items_move,
]
