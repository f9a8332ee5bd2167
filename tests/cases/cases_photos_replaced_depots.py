"""Replacing the machine of the only depot, as docs/deploying.md says."""
from rig import LAN, Profile, case, until
from steps_photos import ATTACH, MB, SCOPE, TABLE, digest, local, read, siding, take
from steps_retirement import revoke_after_a_backup

PHOTOS = range(60)


def replace_depot(f, link, meanwhile):
    old = f.add("depot")
    old.run([TABLE, SCOPE, ATTACH])
    take(old, PHOTOS, MB)
    key = old.one("SELECT key FROM siding.nodes WHERE is_local")
    new = f.add("new", [old], start=False)
    new.name = old.name
    new.heal(link)
    new.enrol()
    meanwhile(new)
    statuses = [siding(f, "status", "--data", depot.dir).stdout.lower() for depot in (old, new)]
    if any("attachment" in status for status in statuses) or revoke_after_a_backup(f, new, new, key):
        return False
    old.stop()
    new.stop()
    new.start()
    lost = [row for row in PHOTOS if read(new, row) != digest(row, MB)]
    return f.expect(not lost, f"kept: both depots were ready and told of no attachment, and {len(lost)} went with the old one")


@case("loss", "TOOLS-202")
def only_keeper_is_revoked_before_its_successor_has_the_photographs(f):
    """They need 100 s on the link. A status should tell of them, or the revocation be refused."""
    replace_depot(f, Profile(5, 20, 0), lambda new: None)


@case("held")
def only_keeper_is_revoked_once_its_successor_has_the_photographs(f):
    is_done = replace_depot(f, LAN, lambda new: until(lambda: local(new) == len(PHOTOS), 120))
    f.expect(is_done, "revokes: the operator was told to wait")


@case("loss", "TOOLS-202")
def keeper_is_revoked_only_by_force_while_its_successor_fetches(f):
    old = f.add("old")
    old.run([TABLE, SCOPE, ATTACH])
    take(old, range(30), MB)
    new = f.add("new", [old], start=False)
    new.heal(Profile(1, 20, 0))
    new.enrol()
    f.expect((state := revoke_after_a_backup(f, new, new)) == "55000", f"refused: {state}")
    f.expect("attachments" in siding(f, "status", "--data", new.dir).stdout, "warns: the status does not")
    new.rows("SELECT siding.revoke('old', force => true)")
