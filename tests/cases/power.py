"""Power cuts, through the library of the lab's fault run. crates/lab/src/faults/hardware.rs says what a cut can lose."""
import os
import re
import struct
import subprocess
from pathlib import Path

SOURCE = Path(__file__).parents[2] / "crates/lab/src/faults/hardware.c"
PAGE = 4096
ENTRY = struct.Struct("=4Q")  # A file's inode and time of birth, its length when it was synced, and how far it was then filled.
SWITCHES = re.search(r"enum \{ (.*), SWITCHES \}", SOURCE.read_text())[1].split(", ")


def build_library(folder):
    subprocess.run(["cc", "-O2", "-shared", "-fPIC", "-o", folder / "hardware.so", SOURCE, "-ldl"], check=True)
    return folder / "hardware.so"


class Disk:
    def __init__(self, library, folder):
        self.folder, self.switches, self.synced = folder, Path(f"{folder}.switches"), Path(f"{folder}.synced")
        self.env = {"LD_PRELOAD": str(library), "HARDWARE_SWITCHES": str(self.switches), "HARDWARE_SYNCED": str(self.synced)}
        self.switches.write_bytes(bytes(PAGE))
        self.synced.touch()

    def die_at_fsync(self, count):
        """The node is killed as it starts to sync the n-th table from now. With 0 it is not."""
        self.switch("FATAL_FSYNC", count)

    def delay_fsyncs(self, ms):
        self.switch("FSYNC_DELAY", ms * 1000)

    def switch(self, name, value):
        with open(self.switches, "r+b") as file:
            os.pwrite(file.fileno(), struct.pack("=q", value), SWITCHES.index(name) * 8)

    def files(self):
        """Python cannot read a time of birth."""
        listing = subprocess.run(["find", self.folder, "-type", "f", "-exec", "stat", "-c", "%i %.9W %s %n", "{}", "+"], capture_output=True, text=True, check=True)
        for line in listing.stdout.splitlines():
            inode, birth, length, path = line.split(" ", 3)
            yield (int(inode), int("".join(filter(str.isdigit, birth)))), int(length), path

    def settle(self):
        """Takes all that is in the stopped node's folder to be on the disk."""
        self.synced.write_bytes(b"".join(ENTRY.pack(*identity, length, length) for identity, length, _ in self.files()))

    def cut_power(self, rng):
        """Drops what the dead node had not synced, or a part of it. Returns the number of files that were cut short."""
        lengths, count = {}, 0
        for inode, birth, *found in ENTRY.iter_unpack(self.synced.read_bytes()):
            lengths[inode, birth] = [*map(max, found, lengths.get((inode, birth), found))]
        for identity, length, path in self.files():
            (synced, at), share = lengths.get(identity, (0, 0)), rng.choice([0.5, 1])
            with open(path, "r+b") as file:
                while at < min(synced, length):
                    end = min(at // PAGE * PAGE + PAGE, synced, length)
                    if rng.random() < share:
                        os.pwrite(file.fileno(), bytes(end - at), at)
                    at = end
                if synced < length:
                    file.truncate(rng.choice([synced, rng.randrange(synced, length)]))
                    count += 1
        self.settle()
        return count
