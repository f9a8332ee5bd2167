"""Updates of 0.3.0 that meet their rivals only after the upgrade."""
import random

from cases_upgrades_names import old_depot
from cases_upgrades_unmarked_writes import RIVALS
from cases_upgrades_unrecorded import old_depots_apart, old_node, upgrade
from rig import Profile, begins_on, case, until
from steps_privacy import DEFECTS
from steps_region import calls
from steps_sync import listening

LOST = "SELECT row_data->>'note', written_by FROM siding.lost_updates ORDER BY 1"
CONVERSION = "ALTER TABLE defects ALTER note TYPE varchar(20) USING replace(note, 'cracked', 'broken')"


def expect_everywhere(f, shown, lost):
    f.settle()
    for node in f.nodes:
        found = node.one("SELECT note FROM defects"), node.rows(LOST)
        f.expect(found == (shown, lost), f"kept-or-listed: {node.name} has {str(found)[:200]}")


@begins_on("0.3.0")
@case("loss", "LEFT-4")
def losing_value_that_0_3_0_wrote_is_listed(f):
    """When the two meet, each one's heads show that it has never had the other's write. The entry is then like any other."""
    depot, south = old_depots_apart(f, DEFECTS, *RIVALS)
    upgrade(f)
    south.heal()
    expect_everywhere(f, "sound", [("cracked", "depot")])
    depot.rows("SELECT siding.dismiss_update(row_id) FROM siding.lost_updates")
    expect_everywhere(f, "sound", [])


@begins_on("0.3.0")
@case("loss", "LEFT-4")
def large_value_that_0_3_0_wrote_is_listed_if_it_loses_to_a_later_release(f):
    large = "crack " * 20_000
    depot, south = old_depots_apart(f, DEFECTS, [], [f"UPDATE defects SET note = '{large}'"])
    upgrade(f)
    depot.rows("UPDATE defects SET note = 'sound'")
    south.heal()
    expect_everywhere(f, "sound", [(large, "south")])


@begins_on("0.3.0")
@case("loss", "LEFT-4")
def value_that_0_3_0_wrote_is_listed_if_the_winner_has_moved_its_row(f):
    _, south = old_depots_apart(f, DEFECTS, RIVALS[0], ["UPDATE defects SET note = 'sound', region = 1"])
    upgrade(f)
    south.heal()
    expect_everywhere(f, "sound", [("cracked", "depot")])


@begins_on("0.3.0")
@case("held", "LEFT-4")
def value_that_0_3_0_wrote_in_a_quiet_column_is_not_listed(f):
    depot, south = old_depots_apart(f, DEFECTS, *RIVALS)
    upgrade(f)
    depot.rows("SELECT siding.set_merge('defects', 'note', 'quiet')")
    south.heal()
    expect_everywhere(f, "sound", [])


def update_behind_a_backlog(f):
    """The depot's old update is far from the start of its backlog, which takes minutes. The tablet is upgraded and cut off."""
    depot = old_depot(f)
    depot.run(["CREATE TABLE ballast (filler text)", *DEFECTS])
    tablet = old_node(f, "tablet", [depot], (2,))
    f.settle()
    tablet.cut()
    depot.run(["INSERT INTO ballast SELECT md5(n::text) FROM generate_series(1, 100000) n", *RIVALS[0]])
    return depot, tablet


@begins_on("0.3.0")
@case("loss", "LEFT-4")
def value_that_0_3_0_wrote_is_listed_if_it_is_beaten_before_it_could_be_sent(f):
    """The link breaks once the winner has come, so only the depot can tell. The winner is today's, and has no mark for an old value."""
    depot, tablet = update_behind_a_backlog(f)
    upgrade(f)
    tablet.run(RIVALS[1])
    tablet.heal(Profile(0.2, 20, 0))
    f.require(until(lambda: depot.one("SELECT note FROM defects") == "sound", 60), "set-up: the winner did not come")
    tablet.kill()
    f.expect(depot.rows(LOST) == [("cracked", "depot")], f"kept-or-listed: {depot.rows(LOST)}")
    tablet.heal(Profile(1000, 1, 0))
    tablet.start()
    expect_everywhere(f, "sound", [("cracked", "depot")])


def beat_by_a_later_batch(f, depot, tablet, statement=RIVALS[1][0], lost="cracked"):
    tablet.rows("INSERT INTO ballast VALUES ('first')")
    tablet.heal(Profile(0.2, 20, 0))
    f.require(until(lambda: depot.rows("SELECT FROM ballast WHERE filler = 'first'"), 60), "set-up: the first batch did not come")
    tablet.rows(statement)
    f.require(until(lambda: depot.one("SELECT note FROM defects") == "sound", 60), "set-up: the winner did not come")
    tablet.kill()
    # Or a resumed batch or a step would bring the old value after all. With a new scope, the backlog goes in one piece.
    depot.stop(), depot.start()
    depot.rows("SELECT siding.set_scopes('tablet', ARRAY['1', '2'])")
    tablet.heal(Profile(1000, 1, 0))
    tablet.start()
    expect_everywhere(f, "sound", [(lost, "depot")])


@begins_on("0.3.0")
@case("loss", "LEFT-4")
def value_that_0_3_0_wrote_is_listed_if_a_later_batch_beats_it_before_it_could_be_sent(f):
    """The same, but the winner is written while the backlog is on its way."""
    depot, tablet = update_behind_a_backlog(f)
    upgrade(f)
    beat_by_a_later_batch(f, depot, tablet)


@begins_on("0.3.0")
@case("loss", "LEFT-4")
def value_that_0_3_0_wrote_is_listed_if_an_urgent_transaction_beats_it(f):
    depot, tablet = update_behind_a_backlog(f)
    upgrade(f)
    beat_by_a_later_batch(f, depot, tablet, f"BEGIN; SET LOCAL siding.priority = 'urgent'; {RIVALS[1][0]}; COMMIT")


@begins_on("0.3.0")
@case("loss", "LEFT-4")
def value_that_0_3_0_wrote_is_listed_on_a_depot_that_has_since_run_the_previous_release(f):
    depot, tablet = update_behind_a_backlog(f)
    depot.stop()
    depot.begin_on("0.6.0")
    depot.start()
    depot.is_previous = False
    upgrade(f)
    beat_by_a_later_batch(f, depot, tablet)


@begins_on("0.3.0")
@case("loss", "LEFT-4")
def value_that_0_3_0_wrote_is_listed_if_a_change_of_type_has_converted_it(f):
    depot, tablet = update_behind_a_backlog(f)
    upgrade(f)
    depot.rows(CONVERSION)
    beat_by_a_later_batch(f, depot, tablet, lost="broken")


@begins_on("0.3.0")
@case("loss", "LEFT-4")
def exactly_the_unseen_updates_of_0_3_0_are_listed_after_a_change_of_type(f):
    """The tablets have had the updates of the even rows. One meets the depot, and the other only a mate that has never had the old values."""
    depot = old_depot(f)
    depot.run(["CREATE TABLE defects (id int PRIMARY KEY, note text)", "INSERT INTO defects SELECT generate_series(1, 200), 'new'"])
    tablets = [old_node(f, f"tablet-{n}", [depot], (1,)) for n in range(2)]
    depot.run(["UPDATE defects SET note = 'seen ' || id WHERE id % 2 = 0", "INSERT INTO defects VALUES (0, 'new')"])
    f.settle()
    for tablet in tablets:
        tablet.cut()
    depot.rows("UPDATE defects SET note = 'cracked ' || id WHERE id % 4 = 1")
    upgrade(f)
    depot.rows(CONVERSION)
    mate = listening(f, "mate", [depot], (1,))
    f.sync(mate)
    mate.cut()
    for tablet, rows in zip(tablets, ("id <= 100", "id > 100")):
        tablet.rows(f"UPDATE defects SET note = 'sound' WHERE {rows}")
    tablets[1].stop()
    calls(f, tablets[1], mate).start()
    f.require(until(lambda: mate.rows("SELECT FROM defects WHERE note = 'sound'"), 60), "set-up: the mate lacks the winners")
    tablets[0].heal(), mate.heal()
    f.settle()
    lost = sorted((f"broken {row}", "depot") for row in range(1, 201, 4))
    for node in f.nodes:
        f.expect(sorted(found := node.rows(LOST)) == lost, f"kept-or-listed: {node.name} lists {len(found)} of {len(lost)}: {found[:3]}")


@begins_on("0.3.0")
@case("held", "LEFT-4")
def values_of_0_3_0_that_are_replaced_on_purpose_are_not_listed(f):
    """They reach the tablets only after the upgrade. Each node then replaces some, live, urgently and across kills."""
    depot = old_depot(f)
    depot.run(["CREATE TABLE defects (id int PRIMARY KEY, note text)", "INSERT INTO defects SELECT generate_series(0, 29999), 'new'"])
    tablets = [old_node(f, f"tablet-{n}", [depot], (1,)) for n in range(2)]
    f.settle()
    for tablet in tablets:
        tablet.cut()
    depot.rows("UPDATE defects SET note = 'old' WHERE id % 2 = 0")
    tablets[0].rows("UPDATE defects SET note = 'old' WHERE id % 2 = 1")
    upgrade(f)
    for tablet in tablets:
        tablet.heal()
    f.settle()
    f.add("newcomer", [depot], (1,))
    for number, node in enumerate(f.nodes):
        first = number * 7000
        node.rows(f"UPDATE defects SET note = 'live' WHERE id IN ({first}, {first + 1})")
        node.rows(f"BEGIN; SET LOCAL siding.priority = 'urgent'; UPDATE defects SET note = 'urgent' WHERE id IN ({first + 2}, {first + 3}); COMMIT")
        node.rows(f"UPDATE defects SET note = 'many' WHERE id BETWEEN {first + 4} AND {first + 6000}")
        for victim in f.nodes:
            victim.kill()
        for victim in f.nodes:
            victim.start(wait=False)
        f.settle()
    for node in f.nodes:
        f.expect(not (found := node.rows(LOST)), f"listed-rightly: {node.name} has {len(found)}, such as {found[:1]}")


@begins_on("0.3.0")
@case("loss", "LEFT-4")
def exactly_the_unseen_updates_of_0_3_0_are_listed_in_a_random_fleet(f):
    """Four nodes update rows that all of them had, and some of those again. The tablets come back at once, or one by one."""
    chance = random.Random(f.opts.seed)
    depot = old_depot(f)
    depot.run(["CREATE TABLE defects (id int PRIMARY KEY, note text)", "INSERT INTO defects SELECT generate_series(1, 200), 'new'"])
    tablets = [old_node(f, f"tablet-{n}", [depot], (1,)) for n in range(3)]
    last = {}

    def update(node, stage):
        for row in chance.sample(range(1, 201), chance.randrange(20, 100)):
            last.setdefault(row, {})[node.name] = note = f"{node.name} {stage} {row}"
            node.rows("UPDATE defects SET note = %s WHERE id = %s", [note, row])

    for node in f.nodes:
        f.settle()
        update(node, "seen")
    f.settle()
    last.clear()
    for tablet in tablets:
        tablet.cut()
    for stage in "first", "second":
        for node in chance.sample(f.nodes, 4):
            update(node, stage)
    upgrade(f)
    for node in chance.sample(f.nodes, chance.randrange(3)):
        update(node, "upgraded")
    for tablet in chance.sample(tablets, 3):
        tablet.heal()
        if chance.random() < 0.3:
            tablet.sync()
    f.settle()
    for node in f.nodes:
        unshown = {note for notes in last.values() for note in notes.values()} - {note for note, in node.rows("SELECT note FROM defects")}
        listed = {note for note, _ in node.rows(LOST)}
        f.expect(unshown <= listed, f"kept-or-listed: {node.name} lacks {sorted(unshown - listed)}")
        f.expect(listed <= unshown, f"listed-rightly: {node.name} has {sorted(listed - unshown)}")
