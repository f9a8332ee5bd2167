"""Node processes, connections and the verdict. They use only what a user can."""
import os
import random
import shutil
import signal
import socket
import subprocess
import tempfile
import time
from pathlib import Path

import psycopg
from psycopg.types.string import TextLoader

from backup_job import BackupJob
from link import LAN, Emulator, Link

PASSWORD = "scratch-password"
PORTS = range(16384, 32000)
now = time.monotonic


def previous_binary(version=None):
    """The program of that release, or else of the one before this. crates/fleet/src/release.rs finds the latter in the same way."""
    built = Path(__file__).parents[2] / "target/releases"
    path = built / version / "siding" if version else Path(os.environ.get("SIDING_PREVIOUS") or built / "previous")
    if not path.exists():
        raise RuntimeError(f"there is no {path}; run `scripts/releases all`")
    return str(path.resolve())


class Report:
    def __init__(self):
        self.checks, self.failed, self.figures = 0, [], {}

    def check(self, name, ok, detail=""):
        self.checks += 1
        if not ok:
            self.failed.append(name)
            if self.failed.count(name) <= 3:
                print(f"FAILED {name}: {str(detail)[:500]}", flush=True)
        return ok

    def none(self, name, problems):
        """A checker's output: (promise, detail) pairs."""
        self.checks += 1
        for promise, detail in problems:
            self.check(promise, False, f"[{name}] {detail}")


def connect(port, text=False):
    conn = psycopg.connect(host="127.0.0.1", port=port, user="siding", dbname="siding", password=PASSWORD,
                           autocommit=True, connect_timeout=10)
    BackupJob.follow_warnings(conn, port)
    conn.execute("SET TIME ZONE 'UTC'")
    for name in "int2 int4 int8 numeric bool date timestamptz uuid jsonb".split() if text else ():
        conn.adapters.register_loader(name, TextLoader)
    return conn


def until(test, seconds, step=0.1):
    """The first true result of test(), or its last false one."""
    end = now() + seconds
    while not (result := test()) and now() < end:
        time.sleep(step)
    return result


def free_port(claims=[]):
    """A port that stays ours until this process ends. The claim is that of crates/fleet/src/port.rs, so the two never collide."""
    for _ in range(10_000):
        port = random.SystemRandom().choice(PORTS)
        claim = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)
        try:
            claim.bind(f"\0siding-port-{port}")
            for kind in (socket.SOCK_STREAM, socket.SOCK_DGRAM):
                with socket.socket(type=kind) as s:
                    s.bind(("127.0.0.1", port))
        except OSError:
            claim.close()
            continue
        claims.append(claim)
        return port
    raise RuntimeError(f"no port is free in {PORTS}")


class Node:
    def __init__(self, fleet, name, peers, scopes, flags):
        self.fleet, self.name, self.peers, self.scopes, self.flags, self.env = fleet, name, peers, scopes, flags, {}
        self.dir, self.port, self.sync_port = fleet.dir / name, free_port(), None if scopes else free_port()
        self.links = {p.name: Link(fleet.emu, p.sync_port, LAN) for p in peers}
        self.proc = self.invite = None
        self.begin_on(fleet.adds_previous)
        BackupJob.by_port[self.port] = self

    def begin_on(self, previous):
        """False is today's program, True the previous release's, and a version such as "0.6.0" that release's."""
        self.is_previous, self.old_version = bool(previous), previous if isinstance(previous, str) else None

    @property
    def binary(self):
        return previous_binary(self.old_version) if self.is_previous else self.fleet.opts.bin

    def upgrade(self, wait=True):
        """Starts the node with today's program. One that is running is stopped first."""
        if self.proc and self.proc.returncode is None:
            self.stop()
        self.is_previous = False
        return self.start(wait)

    def enrol(self, wait=True):
        """Start on an empty folder, with a fresh invite."""
        shutil.rmtree(self.dir, ignore_errors=True)
        self.dir.mkdir()
        if self.peers:
            arg = "ARRAY[%s]" % ",".join(f"'{s}'" for s in self.scopes) if self.scopes else ""
            self.invite = self.peers[0].one(f"SELECT siding.create_invite({arg})")
        return self.start(wait)

    def start(self, wait=True):
        cmd = [self.binary, "serve", "--data", self.dir, "--name", self.name, "--listen", f"127.0.0.1:{self.port}", *self.flags]
        cmd += ["--sync-listen", f"127.0.0.1:{self.sync_port}"] if self.sync_port else []
        cmd += ["--join", self.invite] if self.invite else []
        cmd += ["--cache-mb", self.fleet.opts.tablet_cache_mb] if self.scopes else []
        for link in self.links.values():
            cmd += ["--peer", f"127.0.0.1:{link.port}"]
        env = {k: v for k, v in os.environ.items() if not k.startswith("SIDING_") or k == "SIDING_CHECK_INVARIANTS"}
        with open(f"{self.dir}.log", "ab") as log:
            self.proc = subprocess.Popen(map(str, cmd), stdin=subprocess.DEVNULL, stdout=log, stderr=log,
                                         env={**env, "SIDING_PASSWORD": PASSWORD, **self.env})
        return self.ready() if wait else self

    def usable(self):
        if self.proc.poll() is not None:
            raise RuntimeError(f"{self.name} exited with {self.proc.returncode}: {Path(f'{self.dir}.log').read_text(errors='replace')[-300:]}")
        try:
            connect(self.port).close()
            return True
        except psycopg.OperationalError as e:
            self.refusal = e

    def skip_absent_peers(self):
        subprocess.run([self.binary, "skip-absent-peers", "--data", self.dir], check=True)

    def ready(self):
        """Waits for a login. Like an operator, it lets the node go on without peers that the case keeps away, or if it has none.

        So a case that asks when a node first answers must wait on `usable`, or else have every node up and every link whole.
        """
        def answers():
            if self.usable():
                return True
            is_alone = not any(node.proc for node in self.fleet.nodes if node is not self)
            if "skip-absent-peers" in str(self.refusal) and (is_alone or self.fleet.has_absentees()):
                self.skip_absent_peers()

        if not until(answers, self.fleet.patience):
            raise RuntimeError(f"{self.name} never accepted a login: {self.refusal}")
        return self

    def stop(self, sig=signal.SIGTERM):
        self.fleet.report.check("node-stays-up", self.proc.poll() is None, f"{self.name} had exited with {self.proc.returncode}")
        self.proc.send_signal(sig)
        self.proc.wait(self.fleet.patience)

    def kill(self):
        self.stop(signal.SIGKILL)

    def cut(self):
        for link in self.links.values():
            link.cut()

    def heal(self, profile=None):
        for link in self.links.values():
            link.heal(profile)

    def rows(self, sql, args=None):
        with connect(self.port) as conn:
            cur = conn.execute(sql, args)
            return cur.fetchall() if cur.description else cur.rowcount

    def run(self, statements):
        with connect(self.port) as conn:
            for sql in statements:
                conn.execute(sql)

    def one(self, sql, args=None):
        return self.rows(sql, args)[0][0]

    def state(self, sql):
        """The statement's SQLSTATE, or None if it succeeds."""
        try:
            self.rows(sql)
        except psycopg.Error as e:
            return e.sqlstate or "08006"

    def sync(self, seconds=60):
        backups = self.fleet.backup_job.count
        is_synced = self.one(f"SELECT siding.wait_for_sync(interval '{seconds:.0f} seconds')")
        # Rows may have moved on that backup.
        return self.sync(seconds) if is_synced and self.fleet.backup_job.catch_up() > backups else is_synced

    def usage(self):
        """CPU seconds so far, and peak resident MB since reset_peak()."""
        stat = Path(f"/proc/{self.proc.pid}/stat").read_text().rsplit(")")[-1].split()
        peak = Path(f"/proc/{self.proc.pid}/status").read_text().split("VmHWM:")[1].split()[0]
        return (int(stat[11]) + int(stat[12])) / os.sysconf("SC_CLK_TCK"), int(peak) / 1024

    def reset_peak(self):
        Path(f"/proc/{self.proc.pid}/clear_refs").write_text("5")


class Fleet:
    def __init__(self, opts, report):
        self.opts, self.report, self.nodes = opts, report, []
        # What new nodes run, as for Node.begin_on. A release cannot join a fleet that has a later one's features.
        self.adds_previous = False
        self.patience = 60 + 1800 * opts.scale * opts.size

    def __enter__(self):
        self.emu = Emulator(self.opts.seed)
        self.dir = Path(tempfile.mkdtemp(prefix="siding-case-", dir=self.opts.dir))
        self.backup_job = BackupJob(self)
        return self

    def add(self, name, peers=(), scopes=None, flags=(), start=True, wait=True, previous=None):
        self.nodes.append(node := Node(self, name, peers, scopes, flags))
        node.begin_on(self.adds_previous if previous is None else previous)
        return node.enrol(wait) if start else node

    def command(self, *words):
        """A command line of `siding`. If it names a node's folder, it takes that node's release."""
        words = list(map(str, words))
        return [next((n.binary for n in self.nodes if n.is_previous and str(n.dir) in words), self.opts.bin), *words]

    def has_absentees(self):
        is_cut = any(getattr(link, "is_cut", False) for node in self.nodes for link in list(node.links.values()))
        return is_cut or any(node.proc and node.proc.poll() is not None for node in self.nodes)

    def settle(self):
        """Set-up only: no verdict rests on wait_for_sync."""
        for node in [n.ready() for n in self.nodes if n.peers] * 2:
            if not node.sync(self.patience):
                raise RuntimeError(f"{node.name} did not sync during set-up")

    def own_opinion(self):
        """The product's own checks must pass too; they are never enough."""
        seen = {}
        for n in self.nodes:
            self.report.check("siding.check", not (bad := n.rows("SELECT * FROM siding.check()")), (n.name, bad[:3]))
            for key, arg in [(n.scopes, "")] + [(s, f"'{s}'") for s in n.scopes or (1, 2)]:
                mine = n.one(f"SELECT siding.fingerprint({arg})")
                self.report.check("fingerprint", seen.setdefault(key, mine) == mine, f"{n.name}, scope {key}")

    def __exit__(self, *exc):
        self.backup_job.stop()
        for n in self.nodes:
            if n.proc:
                n.proc.kill()
                n.proc.wait()
        self.emu.close()
        if self.opts.keep:
            print("kept", self.dir)
        else:
            shutil.rmtree(self.dir, ignore_errors=True)
