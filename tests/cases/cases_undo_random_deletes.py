"""Random mistakes, some of them behind work that no depot has had, taken back by `undo`, `undelete` or both.

An undo must give the rows and the lost updates that the mistake's author had before it, or else change nothing. An undelete must
leave every row as it is, and add only rows that the mistake deleted.
"""
import itertools
import random

from rig import answer, case
from steps_merges import pause, resume
from steps_policies import undelete

SCHEMA = ["CREATE TABLE jobs (id int PRIMARY KEY, region int NOT NULL, note text)", "SELECT siding.set_scope_column('jobs', 'region')",
          "CREATE TABLE parts (id int PRIMARY KEY, job int NOT NULL REFERENCES jobs ON DELETE CASCADE, note text)",
          "SELECT siding.set_scope_parent('parts', 'job')",
          "CREATE TABLE done (LIKE jobs)", "SELECT siding.set_scope_column('done', 'region')", "CREATE TABLE receipts (n int)"]
TABLES = ("jobs", "parts", "done")
ROUNDS = 10


def rows(node, hidden=""):
    return sorted((table, *row) for table in TABLES for row in answer(node, f"SELECT *{hidden} FROM {table}"))


def stamped(node):
    return rows(node, ", _row_id, _written_at")


def lost(node):
    return sorted(answer(node, "SELECT table_name, row_data, written_by, written_at FROM siding.lost_updates"))


def new_jobs(rng, numbers, count):
    ids = [next(numbers) for _ in range(count)]
    jobs = ", ".join(f"({it}, {rng.randint(1, 2)}, 'new {it}')" for it in ids)
    return f"INSERT INTO jobs VALUES {jobs}; INSERT INTO parts VALUES {', '.join(f'({next(numbers)}, {it}, NULL)' for it in ids)}"


def some(rng):
    return f"WHERE id % {(step := rng.randint(1, 4))} = {rng.randrange(step)}"


def edit(rng, numbers):
    return f"UPDATE {rng.choice(['jobs', 'parts'])} SET note = 'edit {next(numbers)}' {some(rng)}"


def mistake(rng, numbers):
    where = some(rng)
    delete = f"DELETE FROM jobs {where}"
    return rng.choice([delete, f"DELETE FROM parts {where}", f"INSERT INTO done SELECT * FROM jobs {where}; {delete}",
                       f"DELETE FROM done; INSERT INTO done SELECT * FROM jobs {where}; {delete}", f"{delete}; {edit(rng, numbers)}",
                       f"WITH old AS ({delete} RETURNING *) INSERT INTO jobs SELECT id, region, 'reloaded' FROM old WHERE id % 5 < 2"])


def run(f, node, sql):
    f.note(node.name, sql[:150])
    node.run(["SELECT pg_sleep(0.002)", sql])


def check_undelete(f, depot, transaction, deleted):
    """`deleted` has the table and the id of each row that the mistake deleted."""
    before = stamped(depot)
    count, warnings = undelete(depot, transaction)
    after = stamped(depot)
    f.require(set(before) <= set(after), f"only-inserts: it has removed or changed {set(before) - set(after)}")
    back = {row[:2] for row in set(after) - set(before)}
    f.require(count == len(after) - len(before) and back <= deleted, f"only-deleted-rows: it counts {count}, and has added {back} of {deleted}")
    f.require(back == deleted or warnings, f"says-so: {deleted - back} have stayed deleted, with no warning")
    f.require(not (broken := answer(depot, "TABLE siding.conflicts")), f"skips-taken-keys: {broken}")
    kept_jobs = {row[1] for row in before if row[0] == "jobs"}
    strays = [row for row in set(after) - set(before) if row[0] == "parts" and ("jobs", row[2]) in deleted and row[2] in kept_jobs]
    f.require(not strays, f"own-parent: {strays} now belong to rows that took their parents' keys")
    f.require(undelete(depot, transaction)[0] == 0, "once: a second call has inserted more")


def check_undo(f, depot, transaction, wanted):
    """Tells whether it succeeded."""
    before = stamped(depot)
    if state := depot.state(f"SELECT siding.undo('{transaction}')"):
        f.require(state == "55000" and stamped(depot) == before, f"changes-nothing: it gave {state}, and changed {set(before) ^ set(stamped(depot))}")
        return False
    got = rows(depot), lost(depot)
    for found, had in zip(got, wanted, strict=True):
        f.require(found == had, f"exact: it has {sorted(set(found) - set(had))[:5]} for {sorted(set(had) - set(found))[:5]}")
    return True


@case("held")
def undo_is_exact_and_undelete_only_inserts(f):
    rng, numbers = random.Random(f.opts.seed), itertools.count(1)
    depot, tablet = f.pair(*SCHEMA, scopes=(1, 2))
    depots, undone = [depot, f.add("second", [depot])], 0
    for round_ in range(ROUNDS):
        depot.run([new_jobs(rng, numbers, rng.choice([3, 6, 60]))])
        f.settle()
        pause(tablet)
        for node in rng.sample([tablet, depot], 2):
            run(f, node, edit(rng, numbers))
        resume(tablet)
        f.settle()

        author, has_unsent_work = rng.choice([tablet, tablet, depot]), round_ > 0 and rng.random() < 0.4
        pause(tablet)
        if has_unsent_work:
            run(f, author, rng.choice([edit(rng, numbers), new_jobs(rng, numbers, 2)]))
        wanted, before = (rows(author), lost(author)), rows(author, ", _row_id")
        run(f, author, f"{mistake(rng, numbers)}; INSERT INTO receipts VALUES ({round_})")
        living = {row[-1] for row in rows(author, ", _row_id")}
        deleted = {row[:2] for row in before if row[-1] not in living}
        resume(tablet)
        f.settle()

        undoer = rng.choice(depots)
        transaction = undoer.one(f"SELECT transaction_id FROM siding.history WHERE table_name = 'receipts' AND new_data->>'n' = '{round_}'")
        calls = rng.choice([["undo"], ["undelete"], ["undelete", "undo"]]) if round_ else ["undo"]
        f.note(calls)
        if "undelete" in calls:
            check_undelete(f, undoer, transaction, deleted)
            f.settle()
        if "undo" in calls:
            is_undone = check_undo(f, rng.choice(depots), transaction, wanted)
            f.require(is_undone or has_unsent_work, "needless: an undo was refused although the depots had had every value")
            undone += is_undone
            f.settle()
            f.require(not is_undone or (rows(tablet), lost(tablet)) == wanted, "exact: the tablet has other rows or lost updates")
    f.expect(undone > 0, "set-up: no undo went through")
