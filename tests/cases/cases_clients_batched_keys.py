"""An ORM that inserts several objects in one statement must be able to tell which key each has got."""
from rig import case

SHARE = 262_144
NOTES = 8_000
# What SQLAlchemy 2.0 sends for a flush. It sorts the returned keys, and gives them to its objects in that order.
FLUSH = f"""INSERT INTO defects (note) SELECT p0 FROM (VALUES {", ".join(f"({n}, {n})" for n in range(NOTES))})
            AS imp_sen (p0, sen_counter) ORDER BY sen_counter RETURNING id"""


def flush_after(f, earlier_keys):
    founder = f.add("founder")
    founder.run(["CREATE TABLE defects (id serial PRIMARY KEY, note int)"])
    depot = f.add("depot", [founder])
    f.settle()
    tablet = f.add("tablet", [depot], (1,))
    f.settle()
    tablet.rows(f"SELECT count(nextval('defects_id_seq')) FROM generate_series(1, {earlier_keys})")
    f.settle()
    believed = [(key, note) for note, (key,) in enumerate(sorted(tablet.rows(FLUSH)))]
    wrong = set(believed) - set(tablet.rows("SELECT id, note FROM defects"))
    f.expect(not wrong, f"keys-ascend: {len(wrong)} of {NOTES} objects get another row's key, and their children that parent")


@case("wrong", "DRIVER-200")
def keys_of_one_insert_ascend_at_the_end_of_a_share(f):
    """A share ends near 2^31, and the statement goes on with borrowed values, which are lower."""
    flush_after(f, SHARE - NOTES // 2)


@case("held", "DRIVER-200")
def keys_of_one_insert_ascend_within_a_share(f):
    flush_after(f, SHARE // 2)


@case("wrong", "DRIVER-200")
def keys_of_each_insert_ascend_while_a_tablet_lives_on_loans(f):
    _, tablet = f.pair("CREATE TABLE kinds (id smallint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, code smallserial, note int)")
    for _ in range(4):
        rows = tablet.rows(f"INSERT INTO kinds (id, note) VALUES {', '.join(f'(DEFAULT, {n})' for n in range(150))} RETURNING id, code")
        f.expect(all([*keys] == sorted(keys) for keys in zip(*rows, strict=True)), f"keys-ascend: {rows}")
