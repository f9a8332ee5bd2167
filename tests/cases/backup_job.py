"""The operator's part in a table's first move to scopes: a depot that says it needs a backup gets one.

That backup is then the depot's latest, and is `DIR.latest`. A case that restores an older one has lost two copies.
A case about the wait itself calls `f.backup_job.stop()`.
"""
import subprocess
import threading
import time
from pathlib import Path

LOGGED = b"closed rows wait for a second full depot or a backup"
WARNED = "once a second full depot or a backup has them"
CLOSED = "SELECT object, value FROM siding.rules WHERE rule = 'closed_rows'"
# As long as a COMMIT waits for its move.
MOVE_SECONDS = 10


class BackupJob:
    by_port = {}

    def __init__(self, fleet):
        self.fleet, self.read, self.count = fleet, {}, 0
        self.turn, self.is_stopped = threading.RLock(), threading.Event()
        threading.Thread(target=self.watch, daemon=True).start()

    def stop(self):
        with self.turn:
            self.is_stopped.set()

    def watch(self):
        while not self.is_stopped.wait(0.2):
            self.catch_up()

    def catch_up(self):
        """Takes the backups that logs ask for, and returns how many there have been in all."""
        with self.turn:
            for node in list(self.fleet.nodes):
                log = Path(f"{node.dir}.log")
                if self.is_stopped.is_set() or not log.exists():
                    continue
                with log.open("rb") as file:
                    file.seek(start := self.read.get(log, 0))
                    text = file.read().rpartition(b"\n")[0]
                if LOGGED not in text or self.back_up(node):
                    self.read[log] = start + len(text)
            return self.count

    def back_up(self, node):
        command = [node.binary, "backup", "--data", str(node.dir), f"{node.dir}.latest"]
        try:
            is_done = subprocess.run(command, capture_output=True, timeout=self.fleet.patience).returncode == 0
        except subprocess.TimeoutExpired:
            return False
        self.count += is_done
        return is_done

    @classmethod
    def follow_warnings(cls, connection, port):
        """Makes a COMMIT that warns of the wait return only after the backup and the move."""
        def hear(notice):
            node = cls.by_port.get(port)
            if node and WARNED in (notice.message_primary or "") and not node.fleet.backup_job.is_stopped.is_set():
                node.fleet.backup_job.catch_up()
                end = time.monotonic() + MOVE_SECONDS
                while node.rows(CLOSED) and time.monotonic() < end:
                    time.sleep(0.05)
        connection.add_notice_handler(hear)
