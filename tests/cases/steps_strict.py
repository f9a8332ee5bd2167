"""Steps that the cases of strict mode, serial values and long absences share."""
import os
import shutil
import signal
import threading

import psycopg
from rig import Profile, connect, until

DEFECTS = ["CREATE TABLE defects (id serial PRIMARY KEY, region int NOT NULL, status text)",
           "SELECT siding.set_scope_column('defects', 'region')"]


def restart(node, **changes):
    node.stop()
    for name, value in changes.items():
        setattr(node, name, value)
    node.start()


def back_up(node):
    node.stop()
    shutil.copytree(node.dir, f"{node.dir}.copy")
    node.start()


def restore(node):
    if node.proc.poll() is None:
        node.kill()
    shutil.rmtree(node.dir)
    os.rename(f"{node.dir}.copy", node.dir)
    node.start()


def add_defects(count):
    return f"INSERT INTO defects (region) SELECT 1 FROM generate_series(1, {count})"


def commit_unconfirmed(f, writer, peer, sql, meanwhile=lambda: None):
    """Cuts the link once the peer has stored the transaction, so that the writer commits it and answers 08007. Returns the id that this names."""
    link, states = writer.links[peer.name], []
    link.heal(Profile(1000, 800, 0))
    messages = []

    def commit():
        try:
            writer.rows(sql)
            states.append(None)
        except psycopg.Error as error:
            messages.append(str(error))
            states.append(error.sqlstate)

    client = threading.Thread(target=commit)
    with connect(peer.port) as conn:
        client.start()
        until(lambda: conn.execute("SELECT * FROM siding.in_doubt WHERE written_by = %s", [writer.name]).fetchall() or states, 10, 0.005)
    link.cut(up=True, down=False)
    meanwhile()
    client.join()
    link.cut()
    f.require(states == ["08007"], f"set-up: the commit got {states}")
    return messages[0].partition("its id is ")[2].partition(")")[0]


def snapshot_disk(node):
    """Copies the folder as it is at one moment, while the node runs."""
    node.proc.send_signal(signal.SIGSTOP)
    os.waitpid(node.proc.pid, os.WUNTRACED)
    shutil.copytree(node.dir, f"{node.dir}.snapshot")
    node.proc.send_signal(signal.SIGCONT)


def revert_disk(node):
    """The file by which a folder knows that it is a copy stays the same one, as with a snapshot of the whole disk."""
    node.kill()
    for path in list(node.dir.rglob("*")):
        if path.is_file() and not os.path.exists(f"{node.dir}.snapshot/{path.relative_to(node.dir)}"):
            path.unlink()
    shutil.copytree(f"{node.dir}.snapshot", node.dir, dirs_exist_ok=True, ignore=shutil.ignore_patterns("ORIGINAL-*"))
