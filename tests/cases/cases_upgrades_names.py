"""Stored definitions keep their meaning when a release adds names."""
import os
from pathlib import Path

from rig import Skip, answer, by_hand, case, expected_failure

NEEDS_BINARY = "it needs an earlier release's binary"


def same_after_the_upgrade(f, statements, queries):
    new = f.opts.bin
    old = Path(os.environ.get("OLD_BINARY", f"{new}-0.3.0"))
    if not old.exists():
        raise Skip("OLD_BINARY is not set")
    depot = f.runs(f.add("depot", start=False), old).start()
    depot.run(statements)
    before = [answer(depot, sql) for sql in queries]
    f.require(not any(isinstance(found, str) for found in before), f"set-up: {before}")
    depot.stop()
    f.runs(depot, new).start()
    for sql, wanted in zip(queries, before):
        f.expect((found := answer(depot, sql)) == wanted, f"same-answers: {sql} gave {wanted}, and now gives {found}")


def functions_with_parameters(f, by, at):
    same_after_the_upgrade(f, [
        "CREATE TABLE notes (id int PRIMARY KEY, written_by text, written_at timestamptz)",
        "INSERT INTO notes VALUES (1, 'ann', '2020-01-01'), (2, 'bob', '2021-01-01')",
        f"CREATE FUNCTION first_of({by} text) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT min(id) FROM notes WHERE written_by = {by}); END'",
        f"CREATE FUNCTION sign({by} text) RETURNS text LANGUAGE sql AS 'UPDATE notes SET written_by = {by} WHERE id = 1 RETURNING written_by'",
        f"CREATE FUNCTION purge({at} timestamptz) RETURNS SETOF int LANGUAGE sql AS 'DELETE FROM notes WHERE written_at < {at} RETURNING id'",
    ], ["SELECT first_of('ann')", "SELECT sign('ann'::text)", "SELECT purge('2010-01-01')", "SELECT count(*) FROM notes"])


@by_hand(NEEDS_BINARY)
@case("loss", "OPS-1")
def hidden_columns_take_the_place_of_parameters_after_an_upgrade(f):
    """Functions of the earlier release have parameters called `_written_at` and `_written_by`. One now deletes every row."""
    functions_with_parameters(f, "_written_by", "_written_at")


@by_hand(NEEDS_BINARY)
@case("held")
def other_parameters_mean_the_same_after_an_upgrade(f):
    functions_with_parameters(f, "_author", "_before")


def view_of(f, relation):
    same_after_the_upgrade(f, [f"CREATE VIEW watched AS SELECT * FROM {relation}"], ["SELECT count(*) FROM watched"])


@expected_failure
@by_hand(NEEDS_BINARY)
@case("promise", "OPS-6")
def view_of_the_nodes_fails_after_an_upgrade(f):
    """`siding.nodes` has gained a column."""
    view_of(f, "siding.nodes")


@by_hand(NEEDS_BINARY)
@case("held")
def view_of_the_peers_works_after_an_upgrade(f):
    view_of(f, "siding.peers")


def own_domain(f, name):
    same_after_the_upgrade(f, [
        f"CREATE DOMAIN {name} AS numeric(12, 3)",
        f"CREATE FUNCTION tax(net numeric) RETURNS numeric LANGUAGE plpgsql AS 'DECLARE due {name}; BEGIN due := net * 0.2; RETURN due; END'",
    ], ["SELECT tax(10.123)", f"SELECT 1234.567::{name}"])


@expected_failure
@by_hand(NEEDS_BINARY)
@case("wrong", "OPS-8")
def new_types_hide_an_applications_own_after_an_upgrade(f):
    """The earlier release had no type `money`, so the application made its own."""
    own_domain(f, "money")


@by_hand(NEEDS_BINARY)
@case("held")
def other_domains_mean_the_same_after_an_upgrade(f):
    own_domain(f, "amount")
