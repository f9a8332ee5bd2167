"""A change of type that 0.4.0 has stored, and that cuts a late text short."""
from rig import case, expected_failure


def cut_under_0_4_0(f, is_written_first, syncs_before_the_upgrade=False):
    f.adds_previous = "0.4.0"
    depot, tablet = f.pair("CREATE TABLE verdicts (id int PRIMARY KEY, body text)", "INSERT INTO verdicts VALUES (1, 'safe to run, as all could see')")
    tablet.cut()
    steps = [(depot, "ALTER TABLE verdicts ALTER body TYPE varchar(11) USING body::varchar(11)"),
             (tablet, "INSERT INTO verdicts VALUES (2, 'safe to run: NO, the rail is broken'), (3, 'unsafe')")]
    for node, sql in reversed(steps) if is_written_first else steps:
        node.run([sql])
    if syncs_before_the_upgrade:
        tablet.heal()
        f.sync()
    for node in f.nodes:
        node.upgrade()
    tablet.heal()
    for migration in [], ["ALTER TABLE verdicts ALTER body TYPE text USING upper(body)"]:
        depot.run(migration)
        f.sync()
        for node in f.nodes:
            entries = node.rows("SELECT row_data->>'body' FROM siding.conflicts")
            f.expect(entries == [("safe to run: NO, the rail is broken",)], f"late-write-listed: {node.name} lists {entries}")
    depot.run(["SELECT siding.dismiss(row_id) FROM siding.conflicts"])
    f.expect(not depot.rows("TABLE siding.conflicts"), "entry-ends: it is listed after its dismissal")


@case("loss", "FIELD-4")
def text_that_was_written_after_a_cut_by_0_4_0_is_listed_whole_when_it_arrives(f):
    cut_under_0_4_0(f, is_written_first=False)


@case("loss", "FIELD-4")
def late_text_that_0_4_0_has_merged_and_cut_is_listed_whole_by_the_upgrade(f):
    cut_under_0_4_0(f, is_written_first=False, syncs_before_the_upgrade=True)


@expected_failure
@case("loss", "FIELD-4")
def text_that_was_written_before_a_cut_by_0_4_0_is_listed_whole_when_it_arrives(f):
    cut_under_0_4_0(f, is_written_first=True)
