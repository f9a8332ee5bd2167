"""A tablet dies after it has sent a row, but not its photograph. Another tablet saves that row with the same bytes."""
from rig import case, until
from steps_photos import ATTACH, SCOPE, TABLE, delivered, digest, jpeg, read, set_mode, take
from steps_sync import founder


def save_again(f, columns):
    depot = founder(f, TABLE, SCOPE, ATTACH)
    author, mate = f.add("author", [depot], (1,)), f.add("mate", [depot], (1,))
    f.settle()
    set_mode(author, "rows")
    take(author, [1])
    f.sync()
    author.kill()
    mate.rows(f"UPDATE photos SET {columns} WHERE id = 1", [jpeg(1)])
    assert until(lambda: delivered(mate), 60)
    f.expect((found := read(depot, 1)) == digest(1), f"reached_depot: it is true, and the depot gives {found}")
    f.expect((found := read(mate, 1)) == digest(1), f"kept: the tablet that wrote it gives {found}")


@case("loss", "TOOLS-433")
def only_copy_of_a_photograph_is_saved_with_another_column(f):
    """The tablet must not take it for granted that another node has the bytes."""
    save_again(f, "note = 'sent again', jpeg = %s")


@case("held", "TOOLS-433")
def only_copy_of_a_photograph_is_saved_alone(f):
    save_again(f, "jpeg = %s")
