"""A scenario in which a server comes back with an old disk, and meets only those who missed a change of seats."""

import contextlib
import signal
import time

import cuts
from beside import beside, write_all
from cluster import wait_for
from record import Client

KEYS = [f"seated:{n}" for n in range(40)]


def unaware_holders(run):
    """A cell doesn't hear that a seat is given away, and excludes a dead server. The former holder never hears."""
    run.start(
        "--servers", 13, "--server-arg=--replace-after=0", "--placement", "hash", "--gateway-arg=--deadline-ms=400"
    )
    run.start_load("--clients", "0", "--think", "2", "--cells", "1")
    client, (informed, unaware, spare_gateway) = Client(run.record, "operator"), run.cluster.gateways
    write_all(run, client, KEYS, 40)

    def prod(client, gateway, rng):
        key = rng.choice(own)
        client.call(gateway(), *rng.choice([["GET", key], ["GET", key], ["SET", key, client.fresh(40)]]))
        time.sleep(0.03)

    def rewire(network, *rules, how=cuts.losing):
        """All sleep while the rules change, so that no news slips through."""
        for process in everyone:
            process.send(signal.SIGSTOP)
        network.close()
        network.enter_context(how(*rules))
        for process in everyone:
            process.send(signal.SIGCONT)

    def island(*members):
        rest = [process for process in everyone if process not in members]
        return [
            cuts.cut(one, [server for server in other if server.dir])
            for one, other in ((members, rest), (rest, members))
        ]

    def serves(gateway):
        return "reply" in client.call(gateway.address, "SET", own[0], client.fresh(40))

    def miss_a_change(cluster, rng):
        leaver, third, forgetter = cell = rng.sample(cluster.cells()[number], 3)
        others = [server for server in cluster.servers if server not in cell]
        with contextlib.ExitStack() as network:
            apart = cuts.cut([*others, informed, spare_gateway], cell), cuts.cut([unaware], others)
            rewire(network, *apart, how=cuts.muting)  # the order is refused unless the cell is heard meanwhile
            order = client.call(informed.address, "HUDDLE.ADMIN", "REPLACE", cluster.servers.index(leaver), "NOW")
            network.enter_context(cuts.losing(*apart))
            run.count("replacements ordered unheard", "reply" in order)
            third.stop()
            time.sleep(10)  # it is excluded
            forgetter.back_up()
            rewire(network, *island(leaver, unaware))
            third.start()
            run.count("cells that served without the former holder", wait_for(lambda: serves(informed), 10))
            time.sleep(2)
            forgetter.stop()
            forgetter.roll_back()
            rewire(network, *island(leaver, forgetter, unaware))
            forgetter.start()
            run.count("former groups that served", wait_for(lambda: serves(unaware), 5))
            time.sleep(2)

    everyone = run.cluster.servers + run.cluster.gateways
    hosts = set(run.cluster.coordinators())
    number = min(run.cluster.cells().items(), key=lambda pair: len(hosts & set(pair[1])))[0]
    own = [key for key, cell in zip(KEYS, run.cluster.call("HUDDLE.LOCATE", *KEYS)) if cell == number]
    with beside(run, *[prod] * 6):
        run.inflict_all([miss_a_change])
    run.expect("a seat really changed hands unheard", run.counts["replacements ordered unheard"], "never")


ALL = [unaware_holders]
