"""Steps that the cases of queries share."""

import psycopg
from rig import connect
from steps_photos import postgres


def result_of(result):
    """Its rows as `a|b;c|d`, or its tag if it has no columns, or `ERROR sqlstate`."""
    if result.status == psycopg.pq.ExecStatus.FATAL_ERROR:
        return f"ERROR {(result.error_field(ord('C')) or b'08006').decode()}"
    if not result.nfields:
        return result.command_status.decode()
    cell = lambda r, c: "NULL" if (v := result.get_value(r, c)) is None else bytes(v).decode()  # noqa: E731
    return ";".join("|".join(cell(r, c) for c in range(result.nfields)) for r in range(result.ntuples))


def outcome(conn, sql):
    return result_of(conn.pgconn.exec_(sql.encode()))


def script(f, conn, *steps):
    """A step is a statement that must succeed, or a statement and its answer."""
    for step in steps:
        if isinstance(step, str):
            found = outcome(conn, step)
            f.require(not found.startswith("ERROR"), f"set-up: {step[:200]} gave {found}")
        else:
            found = outcome(conn, step[0])
            f.expect(found == step[1], f"answer {f.report.checks}: got {found[:120]}, not {step[1]}, for {' '.join(step[0].split())}")


def commit_or_roll_back(conn, sql):
    """Ends an open transaction with `sql`. Only a serialization failure may stop it."""
    try:
        conn.execute(f"{sql}; COMMIT")
    except psycopg.errors.SerializationFailure:
        conn.execute("ROLLBACK")


def session(f, *steps):
    with connect(f.add("node").port) as conn:
        script(f, conn, *steps)


def same_as_postgresql(f, *statements):
    with postgres() as (_, theirs):
        session(f, *((sql, outcome(theirs, sql)) for sql in statements))
