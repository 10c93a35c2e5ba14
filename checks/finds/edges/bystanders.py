"""Shows what one client's extreme command does to the others, and to a process's memory."""

import multiprocessing
import time

from case_rig import AT_END, connect
from harness.client import Error


def multi(client, commands):
    return client.pipeline([["MULTI"], *commands, ["EXEC"]])[-1]


class Bystanders:
    """Other clients, each in a process of its own, that repeat one command and note how it fares."""

    def __init__(self, command, count=1):
        self.stop, self.results = multiprocessing.Event(), multiprocessing.Queue()
        self.all = [multiprocessing.Process(target=self.run, args=(command,), daemon=True) for _ in range(count)]
        for process in self.all:
            process.start()
            AT_END.callback(process.kill)
            time.sleep(0.1)

    def run(self, command):
        client, last, longest, errors = connect(6400, 150), time.time(), 0, []
        while True:
            is_last, reply = self.stop.is_set(), client(*command)
            longest = max(longest, time.time() - last)
            if isinstance(reply, Error) and longest < 100:
                errors.append(str(reply))
            elif is_last:
                return self.results.put((longest, errors))
            else:
                last = time.time()
            time.sleep(0.01)

    def end(self):
        """Waits until the command works. Returns the longest time without a good reply, and the errors."""
        self.stop.set()
        results = [self.results.get(timeout=160) for _ in self.all]
        return max(it[0] for it in results), [error for it in results for error in it[1]]


def peak_mib(pid):
    return next(int(line.split()[1]) for line in open(f"/proc/{pid}/status") if "VmHWM" in line) >> 10
