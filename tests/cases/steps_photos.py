"""Steps that the cases of large values, backups and imports share."""
import hashlib
import os
import random
import shutil
import subprocess
import tempfile
import time
from contextlib import contextmanager
from pathlib import Path

import psycopg
from rig import Skip, answer, connect, errors, fleet, until

TABLE = "CREATE TABLE photos (id int PRIMARY KEY, region int NOT NULL, note text, jpeg bytea)"
SCOPE = "SELECT siding.set_scope_column('photos', 'region')"
ATTACH = "SELECT siding.set_attachment('photos', 'jpeg')"
PROMPT = ["--collect-every-ms", "300"]  # Unused files are freed within a second or two, and not within half a minute.
FORGETFUL = [*PROMPT, "--history-days", "0"]  # So are those that the node itself has overwritten or deleted.
POSTGRES = Path("/usr/lib/postgresql/15/bin")
MB = 1_000_000


def jpeg(key, size=200_000):
    return random.Random(key).randbytes(size)


def digest(key, size=200_000):
    """What `read` gives for that photograph."""
    return [(hashlib.md5(jpeg(key, size)).hexdigest(),)]


def take(node, ids, size=200_000, region=1):
    with connect(node.port) as conn:
        for i in ids:
            conn.execute("INSERT INTO photos (id, region, note, jpeg) VALUES (%s, %s, '', %b)", [i, region, jpeg(i, size)])


def retake(node, row, key):
    """The UPDATE's SQLSTATE, or None if it succeeds."""
    return node.state(f"UPDATE photos SET jpeg = '\\x{jpeg(key).hex()}' WHERE id = {row}")


def read(node, row):
    return answer(node, f"SELECT md5(jpeg) FROM photos WHERE id = {row}")


def count(node, condition="true"):
    return node.one(f"SELECT count(*) FROM photos WHERE {condition}")


def local(node):
    return node.one("SELECT count(*) FROM siding.attachments WHERE is_local")


def delivered(node):
    return node.one("SELECT siding.reached_depot()")


def set_mode(node, mode):
    node.rows(f"SELECT siding.set_sync_mode('{mode}')")


def go_offline(node):
    """The restart makes sure that no connection is left."""
    node.cut()
    node.stop()
    node.start()


def files(node):
    return [path for path in (node.dir / "blobs").rglob("*") if path.is_file()]


def flip_a_bit(path):
    data = bytearray(path.read_bytes())
    data[1000] ^= 1
    path.write_bytes(data)


def siding(f, *words):
    return subprocess.run(f.command(*words), capture_output=True, text=True)


def back_up(f, node, *options):
    return siding(f, "backup", "--data", node.dir, f.dir / "nightly.backup", *options)


def restore(f, node):
    """The node's disk is lost, and its backup is all that is left."""
    node.kill()
    shutil.rmtree(node.dir)
    done = siding(f, "restore", "--data", node.dir, f.dir / "nightly.backup")
    f.require(done.returncode == 0, f"restores: {done.stderr[-300:]}")
    node.start()


def forget_damage(f):
    """siding.check() rightly reports the damage, so the nodes are stopped before it is asked."""
    for node in f.nodes:
        node.stop()


def mate_delivers_without_the_value(f, calls_depot=True, schema=(TABLE, SCOPE), region=1, beforehand=lambda author: None):
    """The depot has a row from the author's mate, whose copy of its value was damaged. The author is off, and has the only sound one."""
    depot = f.add("depot", flags=PROMPT)
    depot.run(schema)
    mate = f.add("mate", [depot], (1,), PROMPT, start=False)
    mate.sync_port = fleet.free_port()
    mate.enrol()
    author = f.add("author", [depot, mate] if calls_depot else [mate], (1,), PROMPT, start=False)
    author.invite = depot.one("SELECT siding.create_invite(ARRAY['1'])")
    author.start()
    f.settle()
    beforehand(author)
    depot.stop()
    take(author, [1], MB, region)
    f.require(until(lambda: count(mate), 60), f"converges: {errors(author)}")
    author.stop()
    flip_a_bit(files(mate)[0])
    depot.start()
    f.require(until(lambda: count(depot), 60), f"converges: {errors(mate)}")
    return depot, mate, author


def wipe_once_delivered(f, depot, author):
    f.require(until(lambda: delivered(author), 90, 0.01), f"converges: {errors(author)}")
    for node in f.nodes[1:]:
        if node.proc.poll() is None:
            node.kill()
    f.expect((found := read(depot, 1)) == digest(1, MB), f"reached_depot: it was true, and the depot gives {found}")


# Backups


def lose_depot_after_undo(f, key):
    depot = f.add("depot", flags=PROMPT)
    depot.run([TABLE, SCOPE, ATTACH])
    tablet = f.add("tablet", [depot], (1,), ["--attachments-mb", "0", *PROMPT])
    f.settle()
    take(tablet, [1])
    for next_key in (2, key):
        f.require(until(lambda: delivered(tablet), 30), f"converges: {errors(tablet)}")
        f.require(back_up(f, depot).returncode == 0, "backs-up: it failed")
        retake(tablet, 1, next_key)
    f.require(until(lambda: delivered(tablet), 30), f"converges: {errors(tablet)}")
    time.sleep(10)
    restore(f, depot)
    f.sync()
    f.expect(until(lambda: read(depot, 1) == digest(key), 20, 0.5), f"kept: the author let go of it on the word of a backup that lacks it: {read(depot, 1)}")


# Importing


@contextmanager
def postgres():
    """A scratch PostgreSQL, as its URL and a connection."""
    with postgres_server() as (url, _), psycopg.connect(url, autocommit=True) as conn:
        yield url, conn


@contextmanager
def postgres_server():
    """The same as its URL, and a function that has it crash and recover."""
    if not POSTGRES.exists():
        raise Skip("PostgreSQL 15 is not installed")
    user, port = "postgres" if os.geteuid() == 0 else None, fleet.free_port()
    with tempfile.TemporaryDirectory() as folder:
        if user:
            shutil.chown(folder, user)

        def run(program, *words):
            subprocess.run([POSTGRES / program, "-D", f"{folder}/data", *words], user=user, cwd=folder, check=True, stdout=subprocess.DEVNULL)

        run("initdb", "-U", "postgres", "-A", "trust", "--locale=C.UTF-8", "--no-sync")
        options = ["-w", "-l", f"{folder}/log", "-o", f"-p {port} -k {folder} -c listen_addresses=127.0.0.1 -c timezone=UTC"]
        run("pg_ctl", *options, "start")
        try:
            yield f"postgresql://postgres@127.0.0.1:{port}/postgres", lambda: run("pg_ctl", *options, "-m", "immediate", "restart")
        finally:
            run("pg_ctl", "-m", "immediate", "stop")
