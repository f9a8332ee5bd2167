"""Runs other projects' test suites against PostgreSQL and against a node, and compares them. See scripts/suites.

A suite is a function that takes a server, as the PG* variables that reach it, and returns the names of the tests that
passed. Its score is the share of those that passed on PostgreSQL which also passed on Siding.
"""

import contextlib
import importlib.metadata
import os
import pathlib
import re
import socket
import subprocess
import sys
import tarfile
import tempfile
import time
import xml.etree.ElementTree

HERE = pathlib.Path(__file__).resolve().parent
WORK = pathlib.Path("target/suites").resolve()
BINARY = os.environ.get("SIDING_BINARY", "target/release/siding")
SQLSMITH_SECONDS = int(os.environ.get("SQLSMITH_SECONDS", 600))


def node_log(server):
    return WORK / f"node-{server['PGPORT']}.log"


@contextlib.contextmanager
def node():
    """A new node. Fails afterwards if it died or panicked meanwhile."""
    with socket.create_server(("127.0.0.1", 0)) as probe:
        port = str(probe.getsockname()[1])
    server = dict(PGHOST="127.0.0.1", PGPORT=port, PGUSER="postgres", PGDATABASE="postgres", PGPASSWORD="secret")
    log = node_log(server)
    with tempfile.TemporaryDirectory() as folder, log.open("w") as output:
        arguments = ["--data", folder, "--listen", f"127.0.0.1:{port}", "--user", "postgres", "--database", "postgres"]
        environment = os.environ | {"SIDING_PASSWORD": server["PGPASSWORD"]}
        process = subprocess.Popen([BINARY, "serve", *arguments], env=environment, stdout=output, stderr=output)
        try:
            while process.poll() is None and run(server, "pg_isready", "--quiet").returncode != 0:
                time.sleep(0.1)
            yield server
            assert process.poll() is None and "panicked" not in log.read_text(), f"the node failed: see {log}"
        finally:
            process.kill()
            process.wait()
    log.unlink()


@contextlib.contextmanager
def postgresql(name="suite"):
    """A new database on the server that pg_virtualenv started."""
    server = {name: os.environ[name] for name in ("PGHOST", "PGPORT", "PGUSER", "PGPASSWORD")}
    run(server, "createdb", name, check=True)
    yield server | {"PGDATABASE": name}
    run(server, "dropdb", "--force", name, check=True)


def run(server, *command, **options):
    return subprocess.run(command, env=os.environ | server, **options)


def source(package):
    """The folder of the source distribution of the installed version of a package, which holds its tests."""
    version = importlib.metadata.version(package)
    folder = WORK / f"{package}-{version}"
    if not folder.exists():
        download = ["download", "--quiet", "--no-deps", "--no-binary", package, "--dest", WORK, f"{package}=={version}"]
        subprocess.run([sys.executable, "-m", "pip", *download], check=True)
        with tarfile.open(f"{folder}.tar.gz") as archive:
            archive.extractall(WORK)
    return folder


def pytest(server, log, folder, *arguments):
    report = log.with_suffix(".xml")
    command = [pathlib.Path(sys.executable).with_name("pytest"), "--timeout=60", "--tb=short", f"--junitxml={report}"]
    with log.open("w") as output:
        run(server, *command, *arguments, cwd=folder, stdout=output, stderr=output)
    cases = xml.etree.ElementTree.parse(report).iter("testcase")
    outcomes = [(f"{case.get('classname')}.{case.get('name')}", len(case) == 0) for case in cases]
    # An error in a test's tear-down is a second entry.
    return {name for name, passed in outcomes if passed} - {name for name, passed in outcomes if not passed}


def sqlalchemy(server, log):
    run(server, "psql", "--quiet", "--command=CREATE SCHEMA test_schema; CREATE SCHEMA test_schema_2", check=True)
    url = "postgresql+psycopg2://{PGUSER}:{PGPASSWORD}@{PGHOST}:{PGPORT}/{PGDATABASE}".format(**server)
    passed = pytest(server, log, source("sqlalchemy"), "test/dialect/test_suite.py", "--maxfail=0", f"--dburi={url}")
    # Each class is named after the server's version.
    return {re.sub(r"_postgresql\+psycopg2[0-9_]*", "", name) for name in passed}


def asyncpg(server, log):
    # These two check asyncpg's own source and build. Given PGHOST, the others use that server or else skip.
    unrelated = ["--ignore=tests/test__sourcecode.py", "--ignore=tests/test__environment.py"]
    return pytest(server, log, source("asyncpg"), "--import-mode=importlib", *unrelated, "tests")


def django(server, log):
    modules = os.environ.get("DJANGO_TESTS", "basic queries aggregation expressions transactions introspection schema").split()
    # Some tests want a second database, and a node has only one.
    with (node() if server["PGPORT"] != os.environ["PGPORT"] else postgresql("other")) as other, log.open("w") as output:
        variables = {"OTHER_PORT": other["PGPORT"], "OTHER_DATABASE": other["PGDATABASE"], "PYTHONPATH": HERE}
        options = ["--settings=django_settings", "--keepdb", "--parallel=1", "--noinput"]
        command = [sys.executable, "tests/runtests.py", *options, *modules]
        report = log.with_suffix(".passed")
        report.write_text("")
        run(server | variables | {"REPORT": report}, *command, cwd=source("django"), stdout=output, stderr=output)
    return set(report.read_text().split())


def compare(suite, target):
    """Prints a suite's score, and says whether it reaches the target."""
    with postgresql() as server:
        expected = suite(server, WORK / f"{suite.__name__}-postgresql.log")
    with node() as server:
        passed = expected & suite(server, WORK / f"{suite.__name__}-siding.log")
    for name in sorted(expected - passed):
        print("  fails:", name)
    share = len(passed) / len(expected)
    print(f"{suite.__name__}: {len(passed)} of the {len(expected)} tests that PostgreSQL passes ({share:.1%})")
    return share >= target


def sqlsmith():
    """Sends random queries for a while. They may fail, and may end their own session by asking to, but no more."""
    log = WORK / "sqlsmith.log"
    with node() as server, log.open("w") as output:
        run(server, "psql", "--quiet", "--set=ON_ERROR_STOP=1", "--file=tests/clients/schema.sql", check=True)
        command = ["timeout", str(SQLSMITH_SECONDS), "sqlsmith", "--verbose", "--exclude-catalog", "--seed=1"]
        lasted = run(server, *command, stdout=output, stderr=output).returncode == 124
        ended = node_log(server).read_text().count("at the request of pg_terminate_backend")
    # It prints a character for each query, in lines of 80: a dot for an answer, and C for a lost connection.
    marks = "".join(re.findall(r"^[.etSC]{80}$", log.read_text(errors="replace"), re.MULTILINE))
    lost = marks.count("C")
    print(f"sqlsmith: {len(marks)} queries, {marks.count('.')} answered; {lost} connections lost, {ended} on request")
    return lasted and "." in marks and lost <= ended


SUITES = {
    "sqlalchemy": lambda: compare(sqlalchemy, 0.95),
    "asyncpg": lambda: compare(asyncpg, 0.90),
    "django": lambda: compare(django, 0.95),
    "sqlsmith": sqlsmith,
}

if __name__ == "__main__":
    names = sys.argv[1:] or SUITES
    if not set(names) <= set(SUITES):
        sys.exit(f"The suites are: {', '.join(SUITES)}")
    sys.exit(0 if all([SUITES[name]() for name in names]) else 1)
