"""Fetching attachments before a crew goes offline."""
from rig import answer, case, until
from steps_photos import ATTACH, SCOPE, TABLE, digest, go_offline, local, read, take

PHOTOS = range(20)  # 4 MB


def fetch_and_leave(f, limit_mb):
    depot = f.add("depot")
    depot.run([TABLE, SCOPE, ATTACH])
    take(depot, PHOTOS)
    tablet = f.add("tablet", [depot], (1,), ["--attachments-mb", limit_mb])
    said = answer(tablet, "SELECT siding.fetch_attachments('photos')")
    if isinstance(said, str):
        return False
    go_offline(tablet)
    until(lambda: local(tablet) < len(PHOTOS), 5)
    lacking = [key for key in PHOTOS if read(tablet, key) != digest(key)]
    return f.expect(not lacking, f"fetch_attachments: it returned {said}, and {len(lacking)} of them cannot be read offline")


@case("wrong", "TOOLS-200")
def fetch_attachments_counts_what_it_has_evicted_again(f):
    """The photographs exceed --attachments-mb. The call should fail, or keep them."""
    fetch_and_leave(f, 2)


@case("held")
def fetched_attachments_within_the_limit_can_be_read_offline(f):
    f.expect(fetch_and_leave(f, 8), "fetch_attachments: it failed")
