"""What the cases of crews whose scopes change share."""
import os
import shutil

from rig import answer

JOBS = ["CREATE TABLE jobs (id int PRIMARY KEY, region int NOT NULL, note text)", "SELECT siding.set_scope_column('jobs', 'region')",
        "CREATE TABLE notices (id int)", "INSERT INTO jobs SELECT i, i FROM generate_series(1, 3) i"]
REGIONS = "SELECT DISTINCT region FROM jobs ORDER BY 1"


def fill(region, rows):
    return f"INSERT INTO jobs SELECT 1000000 * {region} + i, {region}, md5(i::text) FROM generate_series(1, {rows}) i"


def says_safe(node):
    return answer(node, "SELECT siding.is_safe()") == [("t",)]


UNFITTING = "could not store what a peer sent"


def leave_free(disk, count):
    """Another program's file takes the rest of the disk."""
    with open(disk / "video", "wb") as file:
        os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(disk).free - count)
