"""A tablet that is offline saves a whole row, with the bytes of a photograph that it has not cached."""
from rig import answer, case
from steps_photos import ATTACH, SCOPE, TABLE, digest, go_offline, jpeg, take


def save(f, key):
    depot, tablet = f.pair(TABLE, SCOPE, ATTACH)
    take(depot, [1])
    f.sync()
    go_offline(tablet)
    found = answer(tablet, f"UPDATE photos SET note = 'cracked', jpeg = '\\x{jpeg(key).hex()}' RETURNING md5(jpeg)")
    f.expect(found == digest(key), f"writes offline: it gave {found}")


@case("promise", "TOOLS-438")
def offline_save_returns_the_photograph_that_it_repeats(f):
    """The statement's bytes are replaced by the stored value, which is not on the tablet."""
    save(f, 1)


@case("held", "TOOLS-438")
def offline_save_returns_a_new_photograph(f):
    save(f, 2)
