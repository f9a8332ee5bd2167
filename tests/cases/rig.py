"""What every case uses: a scratch fleet, a NAT-like UDP proxy, and the comparison of whole nodes."""
import copy
import functools
import os
import select
import socket
import threading
from pathlib import Path

import psycopg

import fleet
from fleet import connect, now, until  # noqa: F401
from link import LAN, Link, Profile, skewed  # noqa: F401

CASES = {}
for name in [n for n in os.environ if n.lower().endswith("_proxy")]:
    del os.environ[name]  # Nothing that a case starts may leave loopback.


def case(kind, bug=None):
    """kind is what the bug does: loss, wrong, stuck, crash, hole or promise. A case of kind 'held' has always passed."""
    def register(function):
        assert function.__name__ not in CASES, f"two cases are called {function.__name__}"
        function.bug, function.is_expected_to_fail, function.why_by_hand = bug, False, None
        function.old_version = None
        CASES[function.__name__] = (kind, function)
        return function
    return register


def expected_failure(function):
    """The case's bug is open. The run fails if the case passes, so that the mark goes with the bug."""
    function.is_expected_to_fail = True
    return function


def by_hand(why):
    """scripts/test leaves the case out. It runs after all others, by itself."""
    def mark(function):
        function.why_by_hand = why
        return function
    return mark


def also_beside(version):
    """Adds a twin of the case, in which this release is the previous one."""
    def register(function):
        def twin(f):
            os.environ["SIDING_PREVIOUS"] = fleet.previous_binary(version)
            function(f)
        functools.update_wrapper(twin, function)
        twin.__name__ = f"{function.__name__}_beside_{version.replace('.', '_')}"
        CASES[twin.__name__] = (CASES[function.__name__][0], twin)
        return function
    return register


def begins_on(version):
    """The case upgrades from this release's program, which it finds in OLD_BINARY. Set that and OLD_VERSION to try another."""
    def mark(function):
        function.old_version = version
        return function
    return mark


class Skip(Exception):
    """The fault could not be injected here."""


class Stop(Exception):
    """The case has failed, and has said why."""


def use_ports(first, last):
    fleet.PORTS = range(first, last + 1)


class Proxy:
    """Carries one dialler's datagrams. Drops those over `mtu` (with IP and UDP headers); rebind() changes the source port."""

    def __init__(self, target_port):
        self.target, self.mtu, self.is_cut, self.client, self.done = ("127.0.0.1", target_port), 65536, False, None, False
        self.front, self.back = self.socket(), self.socket()
        self.port, self.bytes, self.wants_rebind = self.front.getsockname()[1], 0, False
        threading.Thread(target=self.run, daemon=True).start()

    @staticmethod
    def socket():
        s = socket.socket(type=socket.SOCK_DGRAM)
        s.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 << 20)
        s.bind(("127.0.0.1", 0))
        return s

    def run(self):
        while not self.done:
            if self.wants_rebind:
                self.back.close()
                self.back, self.wants_rebind = self.socket(), False
            for s in select.select([self.front, self.back], [], [], 0.05)[0]:
                data, sender = s.recvfrom(65536)
                self.client = sender if s is self.front else self.client
                if not self.is_cut and len(data) + 28 <= self.mtu:
                    self.bytes += len(data)
                    self.back.sendto(data, self.target) if s is self.front else self.front.sendto(data, self.client)

    def rebind(self):
        self.wants_rebind = True

    def cut(self):
        self.is_cut = True

    def heal(self, profile=None):
        self.is_cut = False


class Rig(fleet.Fleet):
    def expect(self, ok, what):
        promise, _, detail = what.partition(": ")
        return self.report.check(promise, bool(ok), detail)

    def require(self, ok, what):
        """Like expect, but the rest of the case makes no sense without it."""
        if not self.expect(ok, what):
            raise Stop

    def runs(self, node, binary):
        """The node uses another binary from its next start."""
        node.fleet = copy.copy(self)
        node.fleet.opts = copy.copy(self.opts)
        node.fleet.opts.bin = str(binary)
        return node

    def note(self, *words):
        print("   ", *words, flush=True)

    def pair(self, *statements, scopes=(1,), **options):
        """A depot with this schema, and a tablet in sync with it."""
        depot = self.add("depot", **options)
        depot.run(statements)
        tablet = self.add("tablet", [depot], scopes, **options)
        self.settle()
        return depot, tablet

    def proxied(self, node, peer):
        """Puts a Proxy before the node's emulated link to `peer`. It takes effect at the node's next start."""
        proxy = node.links[peer.name] = Proxy(node.links[peer.name].port)
        return proxy

    def sync(self, *nodes, seconds=60):
        """Everybody waits twice, so that what a depot forwards gets everywhere."""
        end = now() + seconds
        late = [n for n in [n for n in nodes or self.nodes if n.peers] * 2 if not n.sync(max(1, end - now()))]
        return self.expect(not late, f"sync: {[(n.name, errors(n)) for n in late[:2]]} after {seconds} s")

    def agree(self, nodes, queries, seconds=60):
        """The nodes come to the same answers, in the same order."""
        def differing():
            return [(q, found) for q in queries for found in [[answer(n, q) for n in nodes]] if any(f != found[0] for f in found)]
        until(lambda: not differing(), seconds, 0.5)
        found = differing()
        return self.expect(not found, f"identical: {found[:1]}")

    def sound(self):
        for n in self.nodes:
            log = Path(f"{n.dir}.log").read_text(errors="replace")
            self.expect("panicked" not in log, f"no-panic: {n.name}: {log[max(log.find('panicked'), 0):][:300]}")
            if n.proc.returncode is None and self.expect(n.proc.poll() is None, f"stays-up: {n.name}: {log[-300:]}"):
                bad = answer(n, "SELECT * FROM siding.check()")
                self.expect(not bad, f"siding.check: {n.name}: {bad[:3]}")


def answer(node, sql):
    """Rows as text, or the error."""
    try:
        with connect(node.port) as conn:
            result = conn.execute(sql).pgresult
            return [tuple(None if (v := result.get_value(r, c)) is None else bytes(v).decode() for c in range(result.nfields))
                    for r in range(result.ntuples)]
    except psycopg.Error as e:
        return f"ERROR {e.sqlstate} {str(e).splitlines()[0]}"


def errors(node):
    return answer(node, "SELECT name, last_error FROM siding.peers WHERE last_error IS NOT NULL")


def listed(node):
    return answer(node, "SELECT kind, table_name, row_data FROM siding.conflicts ORDER BY 1, 2, 3")
