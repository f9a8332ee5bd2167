"""A restored tablet goes on adding to a sum while it hears that the row has got its first scope."""
from fleet import connect
from rig import by_hand, case, listed, until
from steps_schema import ask
from steps_sync import back_up, comes_to, restore

ADD = "UPDATE jobs SET n = n + 1 WHERE id = 1"


def has_heard(tablet):
    return until(lambda: len(tablet.rows("TABLE jobs")) == 1, 60)


def add_five_offline(f):
    depot, tablet = f.pair("CREATE TABLE jobs (id int PRIMARY KEY, region int NOT NULL, n int NOT NULL)", "SELECT siding.set_merge('jobs', 'n', 'sum')",
                           "INSERT INTO jobs VALUES (1, 1, 0), (2, 2, 0)")
    back_up(f, tablet)
    depot.run(["SELECT siding.set_scope_column('jobs', 'region', freeze => true)"])
    f.require(has_heard(tablet), "set-up: the rows did not move")
    tablet.cut()
    restore(f, tablet)
    tablet.run([ADD] * 5)
    return depot, tablet


def expect_total(f, depot, total):
    f.sync()
    comes_to(f, "counted", depot, "SELECT n FROM jobs WHERE id = 1", [(str(total),)], 5)
    f.expect(until(lambda: not listed(depot), 5), f"no-false-conflict: the depot lists {listed(depot)}")


def add_once_more(f, is_open_meanwhile):
    depot, tablet = add_five_offline(f)
    with connect(tablet.port) as session:
        session.execute(f"BEGIN; {ADD}" + ("" if is_open_meanwhile else "; COMMIT; BEGIN"))
        tablet.heal()
        f.require(has_heard(tablet), "set-up: the move did not arrive")
        is_confirmed = "ERROR" not in str(ask(session, "COMMIT"))
    expect_total(f, depot, 5 + is_confirmed)


@case("held", "CORE-270")
def addition_that_commits_after_the_move_has_arrived_is_counted_or_refused(f):
    add_once_more(f, True)


@case("held", "CORE-270")
def addition_that_commits_before_the_move_arrives_is_counted(f):
    add_once_more(f, False)


@by_hand("it needs a commit between the move's arrival and the forwarding, which most runs have")
@case("wrong", "CORE-270")
def additions_that_race_with_their_forwarding_are_counted_or_listed(f):
    depot, tablet = add_five_offline(f)
    tablet.heal()
    total, ids, after_move = 5, set(), 0
    with connect(tablet.port) as session:
        while after_move < 100:
            if not isinstance(rows := ask(session, f"{ADD} RETURNING _row_id"), str):
                ids.update(map(str, rows))
                total, after_move = total + len(rows), after_move + (len(ids) > 1)
    f.sync()
    both = "SELECT n + (SELECT coalesce(sum((row_data->>'n')::numeric), 0)::int FROM siding.conflicts) FROM jobs WHERE id = 1"
    comes_to(f, "counted-or-listed", depot, both, [(str(total),)], 10)
    f.note((depot.rows("TABLE jobs"), listed(depot)))
