"""Archiving lost updates."""


from rig import case, skewed, until
from steps_merges import pause, resume


# ---------------------------------------------------------------- two values of one transaction lose at different times

def second_loss_after_archiving(f, *updates):
    depot, finder = f.pair("CREATE TABLE defects (id int PRIMARY KEY, note text, speed text)", "CREATE TABLE ticks (n int)", "INSERT INTO defects VALUES (1, 'open', 'any')")
    other = f.add("other", [depot], (1,))
    f.settle()
    pause(finder)
    finder.run(updates)
    for node in f.nodes:
        node.stop()
        node.env = skewed(31 * 86400)
    for node in f.nodes:
        node.start()

    def lost(node):
        return sorted(value for (data,) in node.rows("SELECT row_data - 'id' FROM siding.lost_updates") for value in data.values())

    def is_archived():
        depot.rows("INSERT INTO ticks VALUES (1)")
        return not lost(finder)
    other.rows("UPDATE defects SET note = 'ok'")
    f.sync(other)
    pause(other)
    resume(finder)
    f.sync(finder)
    f.require(until(is_archived, 40, 0.5) and lost(depot) == ["cracked"], f"set-up: the note was not archived: {lost(depot)}")
    other.rows("UPDATE defects SET speed = '125 mph'")
    resume(other)
    f.sync()
    f.require(until(is_archived, 40, 0.5), "set-up: the speed was not archived")
    f.expect(lost(depot) == ["20 mph", "cracked"], f"listed: 'cracked' and '20 mph' have lost unseen, and the depot lists {lost(depot)}")


@case("loss", "LEDGER-10")
def archive_takes_a_second_lost_value_of_one_transaction(f):
    second_loss_after_archiving(f, "UPDATE defects SET note = 'cracked', speed = '20 mph'")


@case("held")
def control_archive_takes_lost_values_of_two_transactions(f):
    second_loss_after_archiving(f, "UPDATE defects SET note = 'cracked'", "UPDATE defects SET speed = '20 mph'")
