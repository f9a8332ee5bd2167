"""Old rows leave the tablets, and nothing else changes."""
import os
import subprocess

import fleet
from rig import  answer, case, errors, until
from steps_ageing import ROWS, RULES, SCHEMA, Calendar, having, states, work
from steps_sync import back_up, comes_to, leave, restore, siding

UNSAFE = "a second depot or a backup"


def crew(f, *names):
    """A head office with the rules, and tablets of region 3 that have the work 1."""
    clock = Calendar(f)
    office = clock.office(*SCHEMA, *RULES)
    tablets = [clock.add(name, [office], (3,)) for name in names]
    tablets[0].rows(work(1))
    f.settle()
    return clock, office, *tablets


def status(f, node):
    return subprocess.run([f.opts.bin, "status", "--data", node.dir], capture_output=True, text=True, env={**os.environ, **node.env}).stdout


@case("held")
def rows_stay_while_young_and_then_leave_the_tablets(f):
    clock, office, tablet = crew(f, "tablet")
    clock.pass_days(20)
    clock.age(office, tablet)
    f.expect(tablet.state("UPDATE visits SET note = 'young'; INSERT INTO readings VALUES (11, 1); DELETE FROM readings WHERE id = 11") is None, "young: it is closed")
    tablet.rows(work(2))
    tablet.rows("INSERT INTO visits (id, region, at) VALUES (7, 3, NULL), (8, 3, 'infinity'), (9, 3, now() + interval '20 years')")
    clock.pass_days(7)
    clock.age(office, tablet)
    f.expect(answer(tablet, "SELECT state, rows FROM siding.periods") == [("closed", "3"), ("open", "3")], f"closed: {states(tablet)}")
    for sql in "UPDATE visits SET note = 'x' WHERE id = 1", "UPDATE readings SET note = 'x' WHERE id = 1", "INSERT INTO readings VALUES (12, 1)", \
            "UPDATE readings SET visit = 1 WHERE id = 2", "UPDATE exams SET note = 'x' WHERE id = 1":
        f.expect(tablet.state(sql) == "55000", f"closed: {sql}")
    office.rows("UPDATE readings SET note = 'office' WHERE id = 1")
    clock.pass_days(7)
    clock.age(office, tablet)
    f.expect(answer(tablet, ROWS) == [("{2,7,8,9}", "{2}", "{2}")], f"left: {answer(tablet, ROWS)}, {states(tablet)}, {errors(tablet)}")
    f.expect(answer(office, ROWS) == [("{1,2,7,8,9}", "{1,2}", "{1,2}")], f"kept: {answer(office, ROWS)}")
    f.expect(states(office) == [("aged", None), ("open", None)], f"listed: {states(office)}")
    new = clock.add("new", [office], (3,))
    f.expect(answer(new, ROWS) == answer(tablet, ROWS), f"first copy: {answer(new, ROWS)}")
    f.sync()
    f.agree([new, tablet], ["SELECT siding.fingerprint()", "TABLE siding.conflicts", "TABLE siding.periods"])


@case("held")
def rows_leave_with_no_call(f):
    clock, office, tablet = crew(f, "tablet")
    clock.add("second", [office])
    f.settle()
    clock.pass_days(35)
    comes_to(f, "left", tablet, ROWS, having(), 120)


@case("held")
def nothing_closes_or_leaves_before_it_is_safe(f):
    clock, office, tablet = crew(f, "tablet")
    clock.pass_days(60)
    clock.age(office, tablet, backs_up=False)
    f.expect(states(office) == [("open", UNSAFE)], f"listed: {states(office)}")
    f.expect(UNSAFE in status(f, office), f"status: {status(f, office)}")
    f.expect(tablet.state("UPDATE visits SET note = 'late'") is None, "open: the row is closed")
    clock.age(office, tablet)
    f.expect(answer(tablet, ROWS) == having(), f"left: {states(office)}")
    f.expect("ageing" not in status(f, office), f"status: {status(f, office)}")


@case("held")
def an_overdue_tablet_delivers_late_work_and_keeps_it_until_that_is_safe(f):
    clock, office, near, far = crew(f, "near", "far")
    leave(far, office)
    far.rows(f"UPDATE visits SET note = 'late'; INSERT INTO readings VALUES (11, 1, 'late'); {work(2)}")
    near.rows(work(3))
    clock.pass_days(35)
    clock.age(office, near)
    f.expect(states(office) == [("closed", "far")], f"awaited: {states(office)}")
    near.rows("INSERT INTO visits (id, region, note) SELECT i, 3, md5(i::text) FROM generate_series(1000, 10999) i")
    for days in 15, 140, 15:
        clock.pass_days(days)
        clock.age(office, near)
    near.rows(work(4))
    f.sync(near)
    f.expect(answer(near, ROWS) == having(4), f"left: {states(office)}")
    back_up(f, office)
    far.heal(), far.stop(), far.start()
    f.sync(far)
    late = "SELECT (SELECT note FROM visits WHERE id = 1), (SELECT note FROM readings WHERE id = 11), (SELECT count(*) FROM exams WHERE id = 2)"
    f.expect(answer(office, late) == [("late", "late", "1")], f"delivered: {answer(office, late)}")
    received = far.one("SELECT sum(rows_received) FROM siding.peers")
    f.expect(received < 1000, f"spared: it has received {received} rows")
    far.rows("SELECT siding.age_now()")
    restore(f, office)
    comes_to(f, "kept", office, late, [("late", "late", "1")])
    clock.age(office, near, far)
    f.expect(answer(far, ROWS) == having(4), f"left: {answer(far, ROWS)}, {states(far)}, {errors(far)}")


@case("held")
def a_tablet_that_was_away_for_six_months_delivers_everything_and_receives_no_more_than_a_first_copy(f):
    clock, office, near, far = crew(f, "near", "far")
    leave(far, office)
    far.rows(f"UPDATE visits SET note = 'late'; {work(2)}")
    for month in range(1, 7):
        near.rows(f"{work(month * 10)}; INSERT INTO readings SELECT i, {month * 10}, md5(i::text) FROM generate_series({month}0000, {month}4999) i")
        for days in (15, 15) if month < 6 else (15,):
            clock.pass_days(days)
            clock.age(office, near)
    clock.pass_days(3)
    far.rows(work(3))
    clock.pass_days(14)
    near.rows(f"{work(70)}; INSERT INTO readings SELECT i, 70, md5(i::text) FROM generate_series(70000, 74999) i")
    clock.age(office, near)

    def received(node):
        return node.links["office"].stats()["down_delivered"]
    new = clock.add("new", [office], (3,))
    f.sync(new)
    first_copy, before = received(new), received(far)
    far.heal(), far.stop(), far.start()
    f.sync(far)
    f.note(figures := f"it has received {received(far) - before} bytes, and a new tablet {first_copy}")
    f.expect(received(far) - before <= first_copy, f"spared: {figures}")
    clock.age(office, near, far, new)
    late = "SELECT (SELECT note FROM visits WHERE id = 1), (SELECT count(*) FROM exams WHERE id IN (2, 3))"
    f.expect(answer(office, late) == [("late", "2")], f"delivered: {answer(office, late)}")
    f.agree([near, far, new], [ROWS])


@case("held")
def a_weekly_resync_is_never_held_back_and_uploads_only_its_own_work(f):
    """The mate and the office overwrite rows of the oldest period just before it is cut off."""
    clock, office, near, weekly = crew(f, "near", "weekly")
    seen = []
    for week in range(1, 8):
        weekly.stop()
        near.rows(f"{work(week * 10)}; INSERT INTO readings SELECT i, {week * 10} FROM generate_series({week}000, {week}999) i")
        f.sync(near)
        office.rows(f"UPDATE readings SET note = '{week}' WHERE id % 50 = 0; UPDATE assets SET note = 'office'")
        clock.pass_days(7)
        clock.age(office, near)
        weekly.start()
        link = "SELECT coalesce(bool_or(held_back), false), coalesce(bool_or(in_sync), false) FROM siding.peers"
        with fleet.connect(weekly.port) as conn:
            until(lambda conn=conn: seen.append(conn.execute(link).fetchone()) or seen[-1][1], 60, 0.001)
        f.sync(weekly)
        weekly.rows("SELECT siding.age_now()")
        f.sync(weekly)
        sent = weekly.one("SELECT sum(rows_sent) FROM siding.peers")
        f.expect(sent < 10, f"upload: {sent} rows in week {week}")
    f.expect(not any(is_held for is_held, _ in seen), "held: a batch was held back")
    f.expect(answer(weekly, "SELECT min(id) > 10 FROM visits") == [("t",)], f"left: {states(weekly)}")
    f.agree([near, weekly], [ROWS])


def returns_beside_a_mate_that_has_dropped_a_period(f):
    """The tablet has answered for the period, and lacks the last transaction there."""
    clock = Calendar(f)
    office = clock.office(*SCHEMA, *RULES, work(1), "INSERT INTO readings SELECT i, 1 FROM generate_series(1000, 3999) i")
    near = clock.add("near", [office], (3,), listens=True)
    late = clock.add("late", [office, near], (3,))
    clock.pass_days(28)
    clock.age(office, near, late)
    late.stop()
    office.rows("UPDATE readings SET note = 'last' WHERE id % 50 = 0; UPDATE assets SET note = 'last'")
    clock.pass_days(7)
    clock.age(office, near)
    f.require(answer(near, ROWS) == having(), "set-up: the mate has the period")
    late.links["office"].cut()
    late.start()
    f.require(until(lambda: late.one("SELECT bool_or(held_back) FROM siding.peers"), 30, 0.01), "set-up: nothing is held back")
    return late


@case("held")
def a_tablet_whose_mate_has_dropped_a_period_first_does_not_upload_it(f):
    late = returns_beside_a_mate_that_has_dropped_a_period(f)
    late.heal()
    late.rows("SELECT siding.sync_now()")
    comes_to(f, "left", late, ROWS, having())
    f.sync(late)
    late.rows("SELECT siding.age_now()")
    f.expect((sent := late.one("SELECT sum(rows_sent) FROM siding.peers")) < 10, f"upload: {sent} rows")


@case("held")
def a_tablet_whose_mate_has_dropped_a_period_first_gets_its_work_with_no_depot(f):
    late = returns_beside_a_mate_that_has_dropped_a_period(f)
    comes_to(f, "released", late, "SELECT note, (SELECT count(*) FROM readings) FROM assets", [("last", "0")])


@case("held")
def a_tablet_that_was_away_when_the_rule_was_set_sees_no_half_transaction(f):
    clock = Calendar(f)
    office = clock.office(*SCHEMA)
    tablet = clock.add("tablet", [office], (3,))
    tablet.rows(work(1))
    f.settle()
    leave(tablet, office)
    tablet.rows(work(2))
    office.run([*RULES, work(3)])
    tablet.heal()
    half = "SELECT note = '3' AND NOT EXISTS (SELECT FROM visits WHERE id = 3) FROM assets"
    with fleet.connect(tablet.port) as conn:
        conn.execute("SELECT siding.sync_now()")
        seen = []
        until(lambda: seen.append(conn.execute(half).fetchone()[0]) or conn.execute("SELECT count(*) FROM visits").fetchone()[0] == 3, 60, 0)
    f.expect(not any(seen), "whole: the asset was shown without its visit")
    comes_to(f, "arrived", tablet, ROWS, having(1, 2, 3))
    clock.pass_days(35)
    clock.age(office, tablet)
    f.expect(answer(tablet, ROWS) == having(), f"left: {answer(tablet, ROWS)}, {states(office)}")


@case("held")
def a_row_goes_by_its_latest_time_and_keeps_its_week_in_another_region(f):
    clock, office, tablet = crew(f, "tablet")
    other = clock.add("other", [office], (4,))
    tablet.rows(f"{work(2)}; {work(3)}")
    clock.pass_days(14)
    tablet.rows("UPDATE visits SET at = now() WHERE id = 2; UPDATE exams SET at = now() WHERE id = 2")
    tablet.rows("UPDATE visits SET at = NULL WHERE id = 3; UPDATE exams SET at = NULL WHERE id = 3")
    f.sync()
    office.rows("UPDATE assets SET region = 4; UPDATE visits SET region = 4")
    f.sync()
    f.expect((answer(tablet, ROWS), answer(other, ROWS)) == (having(), having(1, 2, 3)), f"moved: {answer(tablet, ROWS)}, {answer(other, ROWS)}")
    for days, left in (21, (2, 3)), (14, (3,)):
        clock.pass_days(days)
        clock.age(office, tablet, other)
        f.expect(answer(other, ROWS) == having(*left), f"left: {answer(other, ROWS)}")
    office.rows("UPDATE visits SET at = now() WHERE id = 1; UPDATE exams SET at = now() WHERE id = 1")
    comes_to(f, "back", other, ROWS, having(1, 3))
    office.rows("UPDATE assets SET region = 3; UPDATE visits SET region = 3")
    comes_to(f, "moved back", tablet, ROWS, having(1, 3))


@case("held")
def a_tablet_that_meets_only_a_mate_shows_the_same_rows(f):
    clock = Calendar(f)
    office = clock.office(*SCHEMA, *RULES)
    near = clock.add("near", [office], (3,), listens=True)
    far = clock.add("far", [near], (3,), inviter=office)
    far.rows(work(1))
    clock.pass_days(35)
    far.rows(work(2))
    clock.age(office, near, far)
    clock.age(office, near, far)
    for node in near, far:
        comes_to(f, "left", node, ROWS, having(2))


@case("held")
def a_regional_depot_says_that_ageing_waits_for_the_head_office(f):
    clock = Calendar(f)
    office = clock.office(*SCHEMA, *RULES)
    east = clock.add("east", [office], (3, 4), is_depot=True)
    tablet = clock.add("tablet", [east], (3,))
    tablet.rows(work(1))
    f.settle()
    office.stop()
    clock.pass_days(35)
    tablet.rows(work(2))
    f.sync(tablet)
    f.expect("waits for the head office" in status(f, east), f"status: {status(f, east)}")
    f.expect(answer(tablet, ROWS) == having(1, 2), "stays: it has left")
    office.start()
    clock.age(office, east, tablet, backs_up=False)
    f.expect((answer(tablet, ROWS), answer(east, ROWS)) == (having(2), having(1, 2)), f"left: {states(office)}")


@case("held")
def dumps_backups_and_seeds_carry_the_rule(f):
    clock, office, tablet = crew(f, "tablet")
    clock.pass_days(35)
    tablet.rows(work(2))
    clock.age(office, tablet)
    rules = answer(office, "TABLE siding.rules")
    f.expect(("visits", "retention", "21 days, time_column => 'at'") in rules, f"listed: {rules}")

    copy = clock.add("copy")
    env = {**os.environ, "PGPASSWORD": fleet.PASSWORD, "PGHOST": "127.0.0.1", "PGDATABASE": office.one("SELECT current_database()")}
    env["PGUSER"] = office.one("SELECT current_user")
    dump = subprocess.run(["pg_dump", "-p", str(office.port)], env=env, capture_output=True, check=True).stdout
    subprocess.run(["psql", "-qv", "ON_ERROR_STOP=1", "-p", str(copy.port)], input=dump, env=env, capture_output=True, check=True)
    f.expect(answer(copy, "TABLE siding.rules") == rules and answer(copy, ROWS) == having(1, 2), f"dump: {answer(copy, 'TABLE siding.rules')}")
    of_copy = clock.add("of-copy", [copy], (3,))
    f.expect(answer(of_copy, ROWS) == having(2), f"sorted: {answer(of_copy, ROWS)}")

    seeded = f.add("seeded", [office], (3,), start=False)
    siding(f, "seed", "--data", office.dir, "--scopes", "3", f.dir / "seed")
    siding(f, "restore", "--data", seeded.dir, f.dir / "seed")
    seeded.env, seeded.invite = clock.env, office.one("SELECT siding.create_invite(ARRAY['3'])")
    f.expect(answer(seeded.start(), ROWS) == having(2), f"seed: {answer(seeded, ROWS)}")

    back_up(f, office)
    restore(f, office)
    office.rows("SELECT siding.unset_retention('visits'), siding.unset_retention('exams')")
    office.rows(work(3))
    clock.pass_days(35)
    clock.age(office, tablet, seeded)
    f.expect(answer(tablet, ROWS) == having(3), f"unset: {answer(tablet, ROWS)}")


@case("held")
def rules_that_cannot_be_kept_are_refused(f):
    office = f.add("office")
    office.run([*SCHEMA, "CREATE TABLE notes (at timestamptz)"])
    for call, state in [("'notes', '1 day', 'at'", "55000"), ("'visits', '1 day', 'note'", "42804"), ("'visits', '1 day', 'no'", "42703"),
                        ("'visits', '-1 day', 'at'", "22023"), ("'visits', '6 years', 'at'", "22023"), ("'visits', NULL, 'at'", "22004"),
                        ("'visits', '1 day', 'at', unless => 'at > now()'", "22023")]:
        f.expect((got := office.state(f"SELECT siding.set_retention({call})")) == state, f"refused: {call} gives {got}")
    office.run(RULES)
    f.expect(office.state("ALTER TABLE visits DROP at") == "2BP01", "refused: the time column was dropped")
    office.run(["CREATE TABLE tags (region int, name text, at date, UNIQUE (region, name))", "SELECT siding.set_scope_column('tags', 'region')"])
    both = ["SELECT siding.set_retention('tags', '1 day', 'at')", "SELECT siding.set_duplicates('tags_region_name_key', 'set_aside')"]
    f.expect(office.state("; ".join(both)) and office.state("; ".join(reversed(both))) == "0A000", "refused: duplicates that age are set aside")
    tablet = f.add("tablet", [office], (3,))
    f.expect(tablet.state("SELECT siding.unset_retention('visits')") == "42501", "refused: on a tablet")


@case("held")
def rows_that_get_their_first_scopes_with_the_rule_age(f):
    clock = Calendar(f)
    office = clock.office(*(sql for sql in SCHEMA if "set_scope" not in sql), work(1))
    tablet, second = clock.add("tablet", [office], (3,)), clock.add("second", [office])
    f.settle()
    office.rows("; ".join([*(sql for sql in SCHEMA if "set_scope" in sql), *RULES]))
    comes_to(f, "moved", tablet, "SELECT rows FROM siding.periods", [("3",)])
    clock.pass_days(35)
    clock.age(office, second, tablet)
    f.expect(answer(tablet, ROWS) == having(), f"left: {answer(tablet, ROWS)}")


@case("held")
def periods_follow_their_region_to_another_tablet_and_another_depot(f):
    clock = Calendar(f)
    office = clock.office(*SCHEMA, *RULES, work(1), work(2, 4))
    east, west = (clock.add(name, [office], (region,), is_depot=True) for name, region in [("east", 3), ("west", 4)])
    tablet = clock.add("tablet", [office, east, west], (3,))
    clock.pass_days(35)
    clock.age(office, east, west, tablet)
    office.rows(work(3, 4))
    tablet.rows(work(4))
    office.rows("SELECT siding.set_copies(2), siding.set_scopes('tablet', ARRAY['4'])")
    comes_to(f, "reassigned", tablet, ROWS, having(3))
    for depot in east, west:
        comes_to(f, "placed", depot, ROWS, having(1, 2, 3, 4))
    comes_to(f, "complete", office, "SELECT DISTINCT state FROM siding.placement", [("complete",)])
    clock.pass_days(35)
    clock.age(office, east, west, tablet, backs_up=False)
    f.expect(answer(tablet, ROWS) == having(), f"left: {answer(tablet, ROWS)}, {states(office, 4)}")


@case("held")
def advice_suggests_a_rule_for_a_large_table_of_events(f):
    office = f.add("office")
    office.run(["CREATE TABLE faults (region int NOT NULL, found_at timestamptz NOT NULL, closed_at date)", "SELECT siding.set_scope_column('faults', 'region')",
                "INSERT INTO faults SELECT 3, now() FROM generate_series(1, 30000)"])
    office.rows(office.one("SELECT suggestion FROM siding.advice"))
    rule = answer(office, "SELECT value FROM siding.rules WHERE rule = 'retention'")
    f.expect("found_at" in str(rule) and "closed_at IS NULL" in str(rule) and not office.rows("TABLE siding.advice"), f"advised: {rule}")


@case("held")
def a_tablet_of_the_previous_release_delivers_and_holds_nothing_up(f):
    clock = Calendar(f)
    office = clock.add("office", previous="0.6.0")
    office.run(SCHEMA)
    old, new = (clock.add(name, [office], (3,), previous="0.6.0") for name in ("old", "new"))
    for node in office, new:
        node.upgrade()
    f.settle()
    f.expect(office.state(RULES[0]) == "55000", "waits: the rule was set")
    office.run(["SELECT siding.enable_feature('ageing')", *RULES])
    old.rows(work(1))
    comes_to(f, "delivered", new, ROWS, having(1))
    clock.pass_days(35)
    clock.age(office, new)
    f.expect(answer(new, ROWS) == having(), f"left: {answer(new, ROWS)}, {states(office)}")
    old.rows("UPDATE visits SET note = 'late'")
    comes_to(f, "delivered", office, "SELECT note FROM visits", [("late",)])
    old.upgrade()
    clock.age(office, new, old)
    comes_to(f, "upgraded", old, ROWS, having())


@case("held")
def a_strict_tablet_and_a_salvaged_one_age_too(f):
    clock, office, tablet = crew(f, "tablet")
    strict = clock.add("strict", [office], (3,))
    strict.stop()
    strict.flags = ["--strict"]
    strict.start()
    f.settle()
    tablet.stop()
    siding(f, "salvage", "--data", tablet.dir)
    for key in 2, 3:
        strict.rows(work(key))
        clock.pass_days(35)
        clock.age(office, strict, *[tablet.start()] if key == 3 else [])
    strict.rows(work(4))
    for node in strict, tablet:
        comes_to(f, "left", node, ROWS, having(4))
