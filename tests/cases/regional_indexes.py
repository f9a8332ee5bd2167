"""The part of regional.py that merges into inverted indexes and a collated key whose duplicates are set aside. Each snapshot can be judged by itself."""

WORDS = ["rail", "bolt", "crack", "weld", "sleeper"]
SCHEMA = [
    "CREATE EXTENSION pg_trgm",
    "CREATE COLLATION caseless (provider = icu, locale = 'und-u-ks-level2', deterministic = false)",
    "CREATE TABLE labels (region int NOT NULL, name text COLLATE caseless, note text, tags text[], CONSTRAINT label_key UNIQUE (region, name))",
    "CREATE INDEX ON labels USING gin (note gin_trgm_ops)",
    "CREATE INDEX ON labels USING gin (to_tsvector('english', note))",
    "CREATE INDEX ON labels USING gin (tags)",
    "SELECT siding.set_scope_column('labels', 'region'), siding.set_duplicates('label_key', 'set_aside')",
]
SEARCHES = {"note LIKE '%{}%'": "note", "to_tsvector('english', note) @@ to_tsquery('english', '{}')": "note", "tags @> ARRAY['{}']": "tags"}


def any_key(t):
    return f"{t.rng.choice(t.regions)}, '{t.rng.choice(['gate', 'GATE', 'Gate'])}{t.rng.randrange(6)}'"


def words(t):
    return t.rng.sample(WORDS, 2)


def put_a_label(t):
    t.sql(f"INSERT INTO labels VALUES ({any_key(t)}, '{' '.join(words(t))}', ARRAY{words(t)}) ON CONFLICT (region, name) DO UPDATE SET note = excluded.note")


def tag_a_label(t):
    t.sql(f"UPDATE labels SET tags = ARRAY{words(t)} WHERE (region, name) = ({any_key(t)})")


def remove_a_label(t):
    t.sql(f"DELETE FROM labels WHERE (region, name) = ({any_key(t)})")


WRITES = {put_a_label: 5, tag_a_label: 2, remove_a_label: 2}


def look(sql):
    found = [(search, word, [row_id for row_id, in sql(f"SELECT _row_id::text FROM labels WHERE {search.format(word)}")])
             for search, word in zip(SEARCHES, WORDS, strict=False)]
    return {"labels": sql("SELECT _row_id::text, region, name, note, tags FROM labels"), "searches": found}


def check(checker):
    for s in checker.of["snapshot"]:
        node, labels = s["node"], s["labels"]
        at = f"{node} at {s['t0']:.2f}"
        checker.figures["labels"] += len(labels)
        if len({(region, name.lower()) for _, region, name, _, _ in labels}) < len(labels):
            checker.broke("D83", f"{at}: a key is shown twice, in {sorted(label[1:3] for label in labels)}", (node, "set aside"))
        for search, word, found in s["searches"]:
            matching = [row_id for row_id, _, _, note, tags in labels if word in (note if SEARCHES[search] == "note" else tags)]
            if sorted(found) != sorted(matching):
                checker.broke("B7", f"{at}: {search.format(word)} found {found}, and a scan {matching}", (node, search))
