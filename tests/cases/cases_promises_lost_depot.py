"""A depot that writes rows which others move, and is then restored. The fault runs keep their lost depot away from such rows."""
import random

from rig import answer, case, errors, listed, until
from steps_sync import back_up, founder, listening, restore

ROWS, STEPS = 9, 30
FIRST_SEED_WITH_A_HALF = 19
ITEMS = "SELECT * FROM items WHERE region = ANY(ARRAY{0}) ORDER BY id"
TAGS = "SELECT t.* FROM tags t JOIN items i ON i.id = t.item WHERE region = ANY(ARRAY{0}) ORDER BY 1, 2"
SCHEMA = [
    f"CREATE TABLE items (id int PRIMARY KEY, region int NOT NULL, {', '.join(f'c{n} int' for n in range(STEPS))})",
    "CREATE TABLE tags (item int NOT NULL REFERENCES items, step int)",
    "SELECT siding.set_scope_column('items', 'region'), siding.set_scope_parent('tags', 'item')",
    f"INSERT INTO items SELECT n, 1 + n % 3 FROM generate_series(1, {ROWS}) n",
    f"INSERT INTO tags SELECT id, n FROM items, generate_series(0, {STEPS - 1}) n",
]


def write(node, step, dice):
    """Sets a column of its own in a region's rows, and deletes a tag of each. Returns how many writes that makes."""
    region = dice.choice(node.scopes or (1, 2, 3))
    return node.one(f"""WITH marked AS (UPDATE items SET c{step} = 1 WHERE region = {region} RETURNING id),
        ended AS (DELETE FROM tags WHERE step = {step} AND item IN (TABLE marked) RETURNING item)
        SELECT (SELECT count(*) FROM marked) + (SELECT count(*) FROM ended)""")


def shown(node, step):
    return node.one(f"SELECT count(c{step}) + {ROWS} - (SELECT count(*) FROM tags WHERE step = {step}) FROM items")


def loses_a_depot(f, seed):
    dice, office = random.Random(seed), founder(f, *SCHEMA, name="office")
    depot = listening(f, "depot", [office], None)
    tablets = [f.add(f"tablet{n}", [depot], scopes) for n, scopes in enumerate([(1,), (2,), (1, 2), (2, 3)])]
    f.settle()
    back_up(f, depot)
    for node in (depot, *tablets):
        node.cut()
    writes = {}
    for step in range(STEPS):
        tablet, mover, kind = dice.choice(tablets), dice.choice(tablets[2:]), dice.random()
        if kind < 0.45:
            author = dice.choice([depot, depot, tablet])
            writes[step] = author, write(author, step, dice)
        elif kind < 0.75:
            mover.rows(f"UPDATE items SET region = {dice.choice(mover.scopes)} WHERE id % 4 = {dice.randrange(4)}")
        else:
            tablet.heal(), f.sync(tablet), tablet.cut()
    restore(f, depot, wait=False)
    for node in (depot, *tablets):
        node.heal()
    depot.ready()

    def torn():
        return [(node.name, step) for node in (office, depot) for step, (_, count) in writes.items() if shown(node, step) not in (0, count)]

    def is_settled():
        return all(node.sync(1) for node in (*tablets, depot))

    released = []
    if not until(is_settled, 10):
        f.expect(not torn(), f"whole: nobody has released {torn()}")
        for name, in depot.rows("SELECT name FROM siding.peers WHERE held_back"):
            released += [name] * bool(depot.one("SELECT siding.release(%s)", [name]))
    f.note(f"seed {seed}: released {released}")
    f.require(until(is_settled, 60), f"ends: {[(node.name, errors(node)) for node in f.nodes]}")
    for node in (depot, *tablets):
        f.agree([office, node], [query.format(list(node.scopes or (1, 2, 3))) for query in (ITEMS, TAGS)])
    f.expect(answer(office, "SELECT count(*) FROM items") == [(str(ROWS),)], "kept: an item has gone")
    lost = [step for step, (author, count) in writes.items() if author is not depot and shown(office, step) != count]
    f.expect(not lost, f"kept: the tablets' transactions {lost}")
    f.expect(not torn() or released and "incomplete" in str(listed(office)), f"listed: {torn()} after releasing {released}")


@case("held")
def a_lost_depots_writes_of_moving_rows_are_whole_or_listed(f):
    """The tablets lose nothing, no part shows before a release, and one release of each tablet ends every wait."""
    loses_a_depot(f, FIRST_SEED_WITH_A_HALF + f.opts.seed - 1)
