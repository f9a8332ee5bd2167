"""What the cases with a table of visits share."""
import subprocess

VISITS = ["CREATE TABLE visits (id int PRIMARY KEY, site text NOT NULL, note text)", "SELECT siding.set_scope_column('visits', 'site')"]


def load(first, last, site="1"):
    return f"INSERT INTO visits SELECT g, '{site}', md5(g::text) FROM generate_series({first}, {last}) g"


def status(f, node):
    return subprocess.run(f.command("status", "--data", node.dir), capture_output=True, text=True).stdout
