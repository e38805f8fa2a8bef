"""What the cluster's faults have in common: choosing a victim, and watching what happens meanwhile."""

import contextlib
import time

from ..waiting import until

# More than were under way when the fault began, so that some were begun after it.
NEW_RESULTS = 10
# Longer than callers take to move to another server.
LEAST_FAULT_SECONDS = 6
LEASE_SECONDS = 8


class Stage:
    def __init__(self, team, clients, rng):
        self.team, self.clients, self.rng = team, clients, rng
        self.recorder = team.recorder

    def servers(self):
        """All of them, shuffled so that etcd's leader comes first more often than not."""
        order, leader = self.rng.sample(self.team.servers, len(self.team.servers)), self.team.leader()
        return sorted(order, key=lambda server: server != leader) if self.rng.random() < 0.5 else order

    def one_and_two_halves(self):
        """The one makes a majority with either half."""
        one, *others = self.servers()
        return one, others[: len(others) // 2], others[len(others) // 2 :]

    def note(self, kind, *machines):
        self.recorder.fault(kind, " ".join(map(str, machines)))

    def await_results(self, seconds):
        before = len(self.clients.confirmed)
        return until(lambda: len(self.clients.confirmed) >= before + NEW_RESULTS, seconds)

    def expect_work_to_resume(self, after):
        """Holds the fault until results flow again, and notes when the longest wait for one ended."""
        times = [time.time()]
        before = len(self.clients.confirmed)

        def has_resumed():
            times.extend([time.time()] * (len(self.clients.confirmed) - before + 1 - len(times)))
            return len(times) > NEW_RESULTS and times[-1] > times[0] + LEAST_FAULT_SECONDS

        seconds = None
        if until(has_resumed, 40, every=0.1):
            _, resumed = max((later - earlier, later) for earlier, later in zip(times, times[1:]))
            seconds = round(resumed - times[0], 1)
        self.recorder.note("resumed", after=after, seconds=seconds)

    @contextlib.contextmanager
    def without_quorum(self, why, *servers, may_relay=False):
        """One that still reaches servers with a quorum may relay pages from them."""
        since, urls = time.time(), [self.team.api[server].url for server in servers]
        yield
        self.recorder.note("no_quorum", why=why, since=since, servers=urls, may_relay=may_relay)

    def expect_to_give_up(self):
        """For a time without a quorum."""
        command = self.clients.users.start("runs", "list").wait(60)
        self.recorder.note("command_without_quorum", exit=command.exit, said=command.last_words)

    def take_census(self, when, needs, patience=0):
        confirmed = dict(self.clients.confirmed)
        until(lambda: min(self.team.count_copies(confirmed).values(), default=needs) >= needs, patience, every=2)
        self.recorder.note("census", when=when, needs=needs, copies=self.team.count_copies(confirmed))
