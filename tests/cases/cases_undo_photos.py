"""An undo brings back an attachment whose bytes its depot lacks."""
from rig import answer, case, listed, until
from steps_photos import (
    ATTACH,
    PROMPT,
    SCOPE,
    TABLE,
    back_up,
    count,
    delivered,
    digest,
    files,
    read,
    set_mode,
    take,
)

UNDO = "SELECT siding.undo(max(transaction_id)) FROM siding.history WHERE operation <> 'insert'"


def await_collection(f, node):
    """A file that no row has ever referred to shows when the collector has been round."""
    photo = next(path for path in files(node) if not path.suffix)  # The collector passes over a name that it cannot read.
    for _ in range(2):
        stray = photo.with_name(photo.name + "1")
        stray.touch()
        f.require(until(lambda stray=stray: not stray.exists(), 120), "set-up: nothing is collected")


def undo_before_the_bytes_come(f, mistake, on_tablet=False):
    depot, tablet = f.pair(TABLE, SCOPE, ATTACH, flags=PROMPT)
    set_mode(tablet, "rows")
    take(tablet, [1])
    f.sync()
    (tablet if on_tablet else depot).run([mistake])
    f.sync()
    await_collection(f, tablet)
    tablet.stop()
    depot.run([UNDO])
    f.expect(until(lambda: "incomplete" in str(listed(depot)), 120), f"listed-meanwhile: {listed(depot)}")
    f.expect((done := back_up(f, depot)).returncode == 0, f"backs-up: {done.stderr}")
    tablet.start()
    f.sync()
    set_mode(tablet, "all")
    f.require(until(lambda: delivered(tablet), 120), "delivered: the tablet still has something to send")
    tablet.kill()
    f.expect((found := read(depot, 1)) == digest(1), f"undone: the depot gives {found}")
    f.expect(until(lambda: not listed(depot), 120), f"unlisted: {listed(depot)}")


@case("loss", "FIELD-3")
def tablet_that_has_heard_of_the_delete_supplies_the_photograph(f):
    undo_before_the_bytes_come(f, "DELETE FROM photos")


@case("loss", "FIELD-3")
def tablet_that_made_the_delete_supplies_the_photograph(f):
    undo_before_the_bytes_come(f, "DELETE FROM photos", on_tablet=True)


@case("loss", "FIELD-3")
def tablet_supplies_an_overwritten_photograph(f):
    undo_before_the_bytes_come(f, "UPDATE photos SET jpeg = NULL")


@case("loss", "FIELD-3")
def keeper_supplies_the_photographs_of_another_depots_undo(f):
    office = f.add("office", flags=["--attachments-mb", "0"])
    office.run([TABLE, SCOPE, ATTACH])
    keeper = f.add("keeper", [office])
    f.settle()
    take(keeper, [1, 2])
    f.sync()
    office.run(["DELETE FROM photos", UNDO])
    f.sync()
    f.expect(count(keeper) == 2, f"undone: {count(keeper)} rows")
    for row in 1, 2:
        f.expect(until(lambda row=row: read(office, row) == digest(row), 120), f"undone: {answer(office, 'TABLE siding.attachments')}")


@case("promise", "FIELD-3")
def strict_depot_undoes_a_mass_delete_without_some_bytes(f):
    depot, tablet = f.pair(TABLE, SCOPE, ATTACH)
    strict = f.add("strict", [depot], flags=["--strict"])
    f.settle()
    set_mode(tablet, "rows")
    take(tablet, [1, 2])
    f.sync()
    strict.run(["DELETE FROM photos"])
    f.expect((done := answer(strict, UNDO)) == [("2",)], f"undone: {done}")
