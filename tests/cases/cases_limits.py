"""A node under the limits that its system sets."""
import contextlib
import resource
import socket

import psycopg

from rig import case, connect, until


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
