"""Large values that are lost or damaged."""
import shutil

from rig import Profile, answer, case, errors, fleet, listed, until
from steps_photos import ATTACH, FORGETFUL, MB, PROMPT, SCOPE, TABLE, count, digest, files, flip_a_bit, forget_damage, go_offline, jpeg, read, retake, set_mode, take


@case("wrong", "PROM-71")
def deleted_photograph_is_listed_as_lost_until_the_delete_arrives(f, removal="DELETE FROM photos WHERE id = 1"):
    """The author has deleted the row and lost the file. The delete is in a transaction whose large value takes over a minute to send."""
    depot, tablet = f.pair(TABLE, SCOPE, ATTACH, flags=FORGETFUL)
    set_mode(tablet, "rows")
    take(tablet, [1])
    f.sync()
    go_offline(tablet)
    [old_file] = files(tablet)
    tablet.run([f"INSERT INTO photos (id, region, note) VALUES (2, 1, '{jpeg(2, 5 * MB).hex()}'); {removal}"])
    old_file.unlink()
    set_mode(tablet, "all")
    tablet.heal(Profile(0.5, 20, 0))
    f.expect(not (found := until(lambda: listed(depot), 20)), f"not-lost: {found}")


@case("wrong", "PROM-71")
def overwritten_photograph_is_listed_as_lost_until_the_update_arrives(f):
    """The same where the photograph is set to NULL."""
    deleted_photograph_is_listed_as_lost_until_the_delete_arrives(f, "UPDATE photos SET jpeg = NULL WHERE id = 1")


@case("held", "PROM-71")
def photograph_that_its_author_lost_is_listed_although_its_row_was_edited(f):
    """The control: the file is gone, and the author's later write is to another column."""
    depot, tablet = f.pair(TABLE, SCOPE, ATTACH)
    set_mode(tablet, "rows")
    take(tablet, [1])
    tablet.rows("UPDATE photos SET note = 'cracked'")
    f.sync()
    tablet.stop()
    for path in files(tablet):
        path.unlink()
    set_mode(tablet.start(), "all")
    f.expect(until(lambda: listed(depot), 120), "listed: the lost photograph never was")


def repair_lost_attachment(f, key):
    depot, tablet = f.pair(TABLE, SCOPE, ATTACH)
    set_mode(tablet, "rows")
    take(tablet, [1])
    f.sync()
    tablet.kill()
    depot.rows("SELECT siding.revoke('tablet')")
    f.require(until(lambda: listed(depot), 60), "listed: the lost photograph never was")
    f.require(retake(depot, 1, key) is None, "commits: the UPDATE failed")
    f.expect((found := read(depot, 1)) == digest(key), f"durable: the UPDATE was acknowledged, and reading it gives {found}")
    f.expect(until(lambda: not listed(depot), 20), "listed: it still is")


@case("loss", "PHOTO-2")
def writing_a_lost_attachment_again_stores_nothing(f):
    """A lost photograph is found on the camera and written to its row again. COMMIT succeeds, and the bytes are thrown away."""
    repair_lost_attachment(f, key=1)


@case("held")
def writing_other_bytes_over_a_lost_attachment_works(f):
    """The control: the same, with another photograph."""
    repair_lost_attachment(f, key=2)


@case("promise", "PHOTO-20")
def second_loss_in_a_dismissed_row_is_never_listed(f):
    """A lost photograph is dismissed and taken again. When the new one is lost too, siding.conflicts says nothing."""
    depot = f.add("depot")
    depot.run([TABLE, SCOPE, ATTACH, "INSERT INTO photos VALUES (1, 1)"])
    for key in (1, 2):
        tablet = f.add(f"tablet{key}", [depot], (1,))
        f.sync(tablet)
        set_mode(tablet, "rows")
        retake(tablet, 1, key)
        f.sync(tablet)
        tablet.kill()
        depot.rows("SELECT siding.revoke(%s)", [tablet.name])
        f.require(until(lambda: listed(depot), 40), f"listed: loss number {key} is not, and reading it gives {read(depot, 1)}")
        depot.rows("SELECT siding.dismiss(row_id) FROM siding.conflicts")


# Ordinary large values


def damaged_before_delivery(f, *statements):
    """An offline tablet has photograph 1, whose file has a wrong bit, and a later row without one."""
    depot, tablet = f.pair(TABLE, SCOPE, *statements)
    go_offline(tablet)
    take(tablet, [1])
    tablet.rows("INSERT INTO photos (id, region, note) VALUES (2, 1, 'broken rail')")
    flip_a_bit(files(tablet)[0])
    tablet.heal()
    return depot, tablet


@case("stuck", "PHOTO-10")
def one_damaged_value_stops_all_of_a_tablets_work(f):
    """One wrong bit in an undelivered ordinary value keeps every other commit of its tablet from the depot."""
    depot, tablet = damaged_before_delivery(f)
    f.expect(until(lambda: count(depot, "id = 2"), 60, 0.5), f"converges: {errors(tablet)}")
    forget_damage(f)


@case("stuck", "PHOTO-10")
def lost_ordinary_value_is_listed_everywhere_and_can_be_written_again(f):
    """The file of an undelivered value is gone. Every node lists its row and fails to read it, a new one too, until the original is found."""
    depot, tablet = f.pair(TABLE, SCOPE, "CREATE INDEX ON photos USING hash (jpeg)")
    take(tablet, [1])
    f.sync()
    go_offline(tablet)
    before = files(tablet)
    retake(tablet, 1, 2)
    for path in set(files(tablet)) - set(before):
        path.unlink()
    tablet.heal()
    f.sync()
    nodes = [depot, tablet, f.add("mate", [depot], (1,))]
    for node in nodes:
        f.expect(until(lambda: listed(node), 60, 0.5), f"listed: not on {node.name}")
        f.expect("XX001" in (found := read(node, 1)), f"bytes-or-error: {node.name} gives {found}")
    f.require(retake(tablet, 1, 2) is None, "commits: the UPDATE failed")
    for node in nodes:
        f.expect(until(lambda: read(node, 1) == digest(2) and not listed(node), 60, 0.5), f"repaired: not on {node.name}")
    forget_damage(f)


@case("stuck", "PHOTO-10")
def lost_value_in_an_index_fails_a_query_of_another_region(f):
    """A value of region 1 is lost, and is an index's key. The depot must still answer for region 2, as it does with no index."""
    depot, tablet = f.pair(TABLE, SCOPE, "CREATE INDEX by_jpeg ON photos (jpeg)")
    take(depot, [2], region=2)
    go_offline(tablet)
    take(tablet, [1])
    for path in files(tablet):
        path.unlink()
    tablet.heal()
    f.require(until(lambda: listed(depot), 60, 0.5), f"set-up: the loss is not listed; {errors(tablet)}")
    query = "SELECT id FROM photos WHERE region = 2 AND jpeg > ''"
    f.expect((found := answer(depot, query)) == [("2",)], f"other-rows: {found}")
    for condition in "region = 1", "true":
        state = depot.state(query.replace("region = 2", condition))
        f.expect(state == "XX001", f"own-row: with {condition} the lost row may be in the answer, and the query gives {state}")
    depot.rows("DROP INDEX by_jpeg")
    f.expect((found := answer(depot, query)) == [("2",)], f"remedy: with no index, {found}")
    forget_damage(f)


@case("stuck", "PHOTO-10")
def losing_all_files_holds_up_no_row(f):
    """A tablet has lost the files of 1,500 undelivered values. All of its rows arrive, and each of those is listed."""
    depot, tablet = f.pair(TABLE, SCOPE)
    go_offline(tablet)
    tablet.rows("INSERT INTO photos SELECT n, 1, '', repeat(md5(n::text), 1100)::bytea FROM generate_series(1, 1500) n")
    tablet.stop()
    shutil.rmtree(tablet.dir / "blobs")
    tablet.heal()
    tablet.start()
    f.expect(until(lambda: count(depot) == 1500, 60, 0.5), f"converges: {errors(tablet)}")
    f.expect(until(lambda: depot.one("SELECT count(*) FROM siding.conflicts") == 1500, 60, 0.5), "listed: not all are")
    forget_damage(f)


def overwrite_damaged(f, key, *statements):
    depot, tablet = damaged_before_delivery(f, *statements)
    until(lambda: listed(tablet), 30)
    f.expect((state := retake(tablet, 1, key)) is None, f"overwrite: the UPDATE fails with {state}")
    if state:
        f.expect((state := tablet.state("DELETE FROM photos WHERE id = 1")) is None, f"delete: the DELETE fails with {state}")
    else:
        f.expect((found := read(tablet, 1)) == digest(key), f"durable: the UPDATE was acknowledged, and reading it gives {found}")
    tablet.rows("SELECT siding.sync_now()")
    f.expect(until(lambda: count(depot, "id = 2"), 60, 0.5), f"converges: {errors(tablet)}")
    forget_damage(f)


@case("loss", "PHOTO-2")
def writing_a_damaged_value_again_stores_nothing(f):
    """A damaged ordinary value is overwritten with its sound original, as the hint says. It stays damaged, and sync stays stopped."""
    overwrite_damaged(f, 1)


@case("held")
def writing_other_bytes_over_a_damaged_value_works(f):
    """The control: the same, with another photograph."""
    overwrite_damaged(f, 2)


@case("stuck", "PHOTO-9")
def damaged_input_of_generated_column_cannot_be_removed(f):
    """A damaged value that feeds a generated column can be neither overwritten nor deleted, so its tablet never syncs again."""
    overwrite_damaged(f, 2, "ALTER TABLE photos ADD digest text GENERATED ALWAYS AS (md5(jpeg)) STORED")


@case("stuck", "PHOTO-9")
def damaged_index_key_cannot_be_removed(f):
    """The same for a value in a column that has an index, of whatever kind."""
    overwrite_damaged(f, 2, "CREATE INDEX ON photos USING hash (jpeg)")


@case("stuck", "PHOTO-9")
def row_with_a_damaged_key_can_be_used_and_repaired(f):
    """Only what needs the damaged value fails: not the rest of its row, nor other rows that go into its unique index."""
    depot = f.add("depot")
    depot.run(["""CREATE TABLE reports (id int PRIMARY KEY, note text, part int, body text CHECK (body <> 'x'),
                  digest text NOT NULL GENERATED ALWAYS AS (md5(body || note)) STORED,
                  size int GENERATED ALWAYS AS (length(body)) STORED, UNIQUE (part, body))""",
               "INSERT INTO reports SELECT n, '', 1, repeat(n::text, 50000) FROM generate_series(1, 3) n"])
    for path in files(depot):
        flip_a_bit(path)
    for sql, expected in [
        ("UPDATE reports SET note = 'seen' RETURNING note", [("seen",)] * 3),
        ("SELECT length(body) FROM reports WHERE id + 0 = 4", []),
        ("SELECT count(*) FROM reports a JOIN reports b USING (digest)", "XX001"),
        ("SELECT count(*) FROM reports GROUP BY digest", "XX001"),
        ("SELECT sum(size), max(size) FROM reports", "XX001"),
        ("SELECT id FROM reports WHERE size > 5 ORDER BY size", "XX001"),
        ("SELECT count(*) FROM reports a JOIN reports b USING (size)", "XX001"),
        ("SELECT DISTINCT size FROM reports", "XX001"),
        ("SELECT size FROM reports ORDER BY size", "XX001"),
        ("SELECT count(*) FROM reports GROUP BY size", "XX001"),
        ("UPDATE reports SET note = 'again' WHERE id = 1 RETURNING digest", "XX001"),
        ("UPDATE reports SET note = body WHERE id = 1 RETURNING id", "XX001"),
        ("UPDATE reports SET part = 2 WHERE id = 1 RETURNING id", "XX001"),
        ("UPDATE reports SET body = 'x' WHERE id = 1 RETURNING id", "23514"),
        ("INSERT INTO reports VALUES (4, '', 1, 'short') RETURNING id", [("4",)]),
        ("INSERT INTO reports VALUES (5, '', 1, 'short') RETURNING id", "23505"),
        ("SELECT id FROM reports WHERE part = 1 AND body = 'short'", [("4",)]),
        ("SELECT id FROM reports WHERE part = 1 AND body = repeat('1', 50000)", "XX001"),
        ("SELECT id FROM reports WHERE part = 1 AND body > '' ORDER BY part, body", "XX001"),
        ("UPDATE reports SET body = repeat('1', 50000) WHERE id = 1 RETURNING length(body)", [("50000",)]),
        ("INSERT INTO reports VALUES (2, '', 1, 'new') ON CONFLICT (id) DO UPDATE SET body = excluded.body RETURNING body", [("new",)]),
        ("DELETE FROM reports WHERE id = 3 RETURNING id", [("3",)]),
        ("SELECT id FROM reports WHERE part = 1 AND body > '' ORDER BY part, body", [("1",), ("2",), ("4",)]),
    ]:
        found = answer(depot, sql)
        f.expect(found == expected or (isinstance(found, str) and found.startswith(f"ERROR {expected}")), f"usable: {sql} gives {found}")
    forget_damage(f)


def expect_answers(f, node, statements):
    """Each statement gives these rows, or an error with this code."""
    for sql, expected in statements:
        found = answer(node, sql)
        f.expect(found == expected or (isinstance(found, str) and found.startswith(f"ERROR {expected}")), f"rows-or-error: {sql} gives {found}")


@case("wrong", "PHOTO-31")
def generated_null_of_a_damaged_value_counts_as_a_value(f):
    """A generated column is NULL, and its input is damaged. IS NULL and count() must not answer as if it had a value."""
    depot = f.add("depot")
    depot.run(["CREATE TABLE reports (body text, fault text GENERATED ALWAYS AS (substring(body FROM 'crack')) STORED)",
               "INSERT INTO reports VALUES (repeat('sound ', 9000))"])
    flip_a_bit(files(depot)[0])
    unknown = ["fault IS NULL", "count(fault)", "fault IS DISTINCT FROM nullif(_row_id, _row_id)::text", "fault = fault", "ROW(fault) IS NULL"]
    expect_answers(f, depot, [(f"SELECT {it} FROM reports", "XX001") for it in unknown] + [("SELECT count(body) FROM reports", [("1",)])])
    forget_damage(f)


@case("wrong", "PHOTO-32")
def parent_with_a_damaged_key_leaves_orphans(f):
    """Children point to the hash of a damaged value. Its row can be updated and repaired, and deleted once no child can be its own."""
    depot = f.add("depot")
    depot.run(["CREATE TABLE reports (id int PRIMARY KEY, note text, body text, digest text GENERATED ALWAYS AS (md5(body)) STORED UNIQUE)",
               "CREATE TABLE signatures (id int, digest text REFERENCES reports (digest))",
               "CREATE TABLE readings (id int, digest text REFERENCES reports (digest) ON DELETE CASCADE ON UPDATE CASCADE)",
               "INSERT INTO reports SELECT n, '', repeat(n::text, 50000) FROM generate_series(1, 2) n", "INSERT INTO reports VALUES (3, '', 'short')",
               "INSERT INTO signatures SELECT id, digest FROM reports", "INSERT INTO readings SELECT id, digest FROM reports"])
    for path in files(depot):
        flip_a_bit(path)
    expect_answers(f, depot, [
        ("UPDATE reports SET note = 'seen' RETURNING note", [("seen",)] * 3),
        ("DELETE FROM reports WHERE id = 1 RETURNING id", "XX001"),
        ("UPDATE reports SET body = 'other' WHERE id = 1 RETURNING id", "XX001"),
        ("UPDATE reports SET body = repeat('1', 50000) WHERE id = 1 RETURNING id", [("1",)]),
        ("DELETE FROM signatures WHERE id = 2 RETURNING id", [("2",)]),
        ("DELETE FROM reports WHERE id = 2 RETURNING id", "XX001"),
        ("DELETE FROM readings WHERE id = 2 RETURNING id", [("2",)]),
        ("DELETE FROM reports WHERE id = 2 RETURNING id", [("2",)]),
        ("SELECT count(*) FROM reports JOIN signatures USING (digest) JOIN readings USING (digest)", [("2",)]),
    ])
    until(lambda: not answer(depot, "SELECT * FROM siding.check()"), 60, 0.5)  # The indexes are mended in the background.


@case("stuck", "PHOTO-9")
def damaged_converted_value_cannot_be_removed(f):
    """A damaged value that was written before ALTER TYPE can be neither overwritten nor deleted."""
    depot = f.add("depot")
    depot.run(["CREATE TABLE reports (id int PRIMARY KEY, note text, body text)",
               "INSERT INTO reports VALUES (1, '', to_json(repeat('long ', 10000)))", "ALTER TABLE reports ALTER body TYPE jsonb USING body::jsonb"])
    flip_a_bit(files(depot)[0])
    for sql in ("UPDATE reports SET note = 'damaged'", "UPDATE reports SET body = '{}'", "DELETE FROM reports"):
        f.expect((state := depot.state(sql)) is None, f"repairable: {sql} fails with {state}")
    forget_damage(f)


@case("stuck", "PHOTO-10")
def damaged_dead_value_keeps_new_tablets_out(f):
    """A row has moved, and its value is overwritten. Damage to the old value, which no query shows, stops every first copy of the old scope."""
    depot = f.add("depot")
    depot.run([TABLE, SCOPE])
    take(depot, [1])
    depot.rows("UPDATE photos SET region = 2")
    flip_a_bit(files(depot)[0])
    retake(depot, 1, 2)
    tablet = f.add("tablet", [depot], (1,), wait=False)
    f.expect(until(tablet.usable, 60, 0.5), f"joins: {errors(depot)}; listed on the depot: {listed(depot)}")
    forget_damage(f)


@case("loss", "PHOTO-8")
def salvage_drops_a_missing_value_unlisted(f):
    """A damaged tablet also lacks the file of an undelivered value. The rest of its transaction arrives, and nothing is listed."""
    depot, tablet = f.pair(TABLE, SCOPE)
    take(tablet, [1])
    f.sync()
    go_offline(tablet)
    before = files(tablet)
    tablet.rows("UPDATE photos SET note = 'after the repair', jpeg = %b", [jpeg(2)])
    tablet.stop()
    for path in set(files(tablet)) - set(before):
        path.unlink()
    (tablet.dir / "CONDEMNED").touch()  # What a node does when it finds its database damaged.
    tablet.heal()
    tablet.start()
    f.require(until(lambda: count(depot, "note <> ''") or listed(depot) or listed(tablet), 60, 0.5), f"converges: {errors(tablet)}")
    is_told = until(lambda: listed(depot) or listed(tablet), 20, 0.5)
    shown = "the photograph from before the repair" if read(depot, 1) == digest(1) else read(depot, 1)
    f.expect(is_told, f"listed: nothing is, and the row that says 'after the repair' has {shown}")
    f.sync()
    f.expect("XX001" in read(depot, 1), f"bytes-or-error: {read(depot, 1)}")
    forget_damage(f)


@case("promise", "PHOTO-40")
def lost_attachment_of_an_author_behind_a_mate_is_never_listed(f):
    """The only copy of a photograph is deleted on a tablet that reaches the depot through a mate. The depot must list it as lost."""
    depot = f.add("depot", flags=PROMPT)
    depot.run([TABLE, SCOPE, ATTACH])
    mate = f.add("mate", [depot], (1,), PROMPT, start=False)
    mate.sync_port = fleet.free_port()
    mate.enrol()
    author = f.add("author", [mate], (1,), PROMPT, start=False)
    author.invite = depot.one("SELECT siding.create_invite(ARRAY['1'])")
    author.start()
    f.settle()
    depot.stop()
    take(author, [1])
    f.require(until(lambda: count(mate), 60), f"converges: {errors(author)}")
    author.stop()
    files(author)[0].unlink()
    author.start()
    depot.start()
    f.expect(until(lambda: listed(depot), 120, 0.5), "listed: the depot lists nothing")
    for node in f.nodes:
        node.kill()
