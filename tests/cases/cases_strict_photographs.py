"""A strict commit with a photograph, and more peers than its quorum."""
from rig import Profile, case
from steps_photos import ATTACH, MB, SCOPE, TABLE, local, take
from steps_sync import founder


@case("promise", "LEAD-4")
def strict_commit_is_confirmed_by_a_peer_that_lacks_its_photograph(f):
    """The distant peer stores the photograph first, and the near one shows the row first."""
    distant = founder(f, TABLE, SCOPE, ATTACH)
    near = f.add("near", [distant])
    writer = f.add("writer", [distant, near], (1,), ["--strict", "--strict-quorum", "1", "--strict-timeout-ms", "120000"])
    f.settle()
    near.cut()
    writer.links[distant.name].heal(Profile(100, 1500, 0))
    writer.links[near.name].heal(Profile(0.2, 2, 0))
    take(writer, [1], MB)
    f.expect(local(distant) or local(near), "visible: no peer shows the row with its photograph")
