"""A node under the limits that its system sets."""
import contextlib
import os
import resource
import socket

import psycopg

import fleet
from rig import by_hand, case, connect, now, until


@case("stuck", "STORE-250")
def connections_take_the_stores_file_descriptors(f):
    """With 1,024 open files, fewer clients fit than --max-connections allows. The rest must be told, and writes go on."""
    depot = f.add("depot")
    resource.prlimit(depot.proc.pid, resource.RLIMIT_NOFILE, (1024, 1024))
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with contextlib.ExitStack() as stack:
        sessions, refusal = [], ""
        try:
            while len(sessions) < 500:
                sessions.append(stack.enter_context(connect(depot.port)))
        except psycopg.OperationalError as error:
            refusal = str(error)
        f.note(f"{len(sessions)} sessions")
        f.expect(len(sessions) > 300 and "too many clients" in refusal and "open files" in refusal, f"refusal: {refusal}")
        for _ in range(200):
            stack.enter_context(socket.create_connection(("127.0.0.1", depot.port)))
        try:
            sessions[0].execute("CREATE TABLE readings AS SELECT g, md5(g::text) FROM generate_series(1, 500000) g")
        except psycopg.Error as error:
            f.expect(False, f"writes: {error}")
    f.expect(until(depot.usable, 60), "logins: none once the others have left")


@case("stuck", "STORE-250")
def status_page_takes_the_stores_file_descriptors(f):
    http = fleet.free_port()
    depot = f.add("depot", flags=["--http-listen", f"127.0.0.1:{http}"])
    with contextlib.ExitStack() as stack:
        session = stack.enter_context(connect(depot.port))
        limit = len(os.listdir(f"/proc/{depot.proc.pid}/fd")) + 120
        resource.prlimit(depot.proc.pid, resource.RLIMIT_NOFILE, (limit, limit))
        callers = [stack.enter_context(socket.create_connection(("127.0.0.1", http), 60)) for _ in range(120)]
        callers[-1].sendall(b"GET /healthz HTTP/1.1\r\nHost: depot\r\n\r\n")
        with contextlib.suppress(ConnectionError):
            f.expect(not callers[-1].recv(1), "spare: the page has kept the last descriptor")
        session.execute("CREATE TABLE readings AS SELECT g, md5(g::text) FROM generate_series(1, 1000) g")
    f.expect(until(lambda: len(os.listdir(f"/proc/{depot.proc.pid}/fd")) < limit - 90, 60), "freed: not once the callers have left")


@by_hand("it starts 75 nodes at once")
@case("held")
def seventy_five_tablets_start_at_once(f):
    """They join together, half of them through a crash, and then restart together after a stop and after a crash."""
    depot = f.add("depot")
    depot.run(["CREATE TABLE jobs (region int NOT NULL, note text)", "SELECT siding.set_scope_column('jobs', 'region')",
               "INSERT INTO jobs SELECT g % 10, md5(g::text) FROM generate_series(1, 100000) g"])
    tablets = [f.add(f"tablet-{n}", [depot], (n % 10,), start=False) for n in range(75)]

    def all_become_ready(what):
        began = now()
        are_ready = until(lambda: all(tablet.usable() for tablet in tablets), 120)
        f.require(are_ready, f"ready: {what}: {[(t.name, t.refusal) for t in tablets if not t.usable()]}")
        f.note(f"{what}: the last was ready {now() - began:.0f} s after its start")

    for tablet in tablets:
        tablet.enrol(wait=False)
    for tablet in tablets[::-2]:
        tablet.kill()
        tablet.start(wait=False)
    all_become_ready("joining")
    for end in "stop", "kill":
        for tablet in tablets:
            getattr(tablet, end)()
        for tablet in tablets:
            tablet.start(wait=False)
        all_become_ready(f"after a {end}")
    f.sync()
