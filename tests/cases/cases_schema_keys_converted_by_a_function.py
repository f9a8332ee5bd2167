"""Both ends of a foreign key are converted with a USING that cannot be repeated, and no write is late."""
from rig import case, expected_failure, listed

PARTS = ["CREATE FUNCTION code(a int) RETURNS text LANGUAGE plpgsql IMMUTABLE AS $$BEGIN RETURN 'p' || a; END$$",
         "CREATE TABLE parts (id int PRIMARY KEY, parent int REFERENCES parts)", "INSERT INTO parts VALUES (1, NULL), (2, 1), (3, 1)"]
KEY, CHILD = (f"ALTER {column} TYPE text USING code({column})" for column in ("id", "parent"))


def convert(f, migration, *schema):
    depot, _ = f.pair(*PARTS, *schema)
    depot.run([migration])
    f.sync()
    f.expect(not listed(depot), f"only-late-rows: nobody else has written, but the depot lists {listed(depot)}")


@expected_failure
@case("wrong", "TARE-13")
def no_row_is_listed_if_a_function_converts_the_key_and_then_its_own_tables_reference(f):
    convert(f, f"ALTER TABLE parts {KEY}, {CHILD}")


@expected_failure
@case("wrong", "TARE-13")
def no_row_is_listed_if_a_function_converts_the_key_and_then_another_tables_reference(f):
    convert(f, f"""BEGIN; ALTER TABLE uses DROP CONSTRAINT of_part; ALTER TABLE parts {KEY}; ALTER TABLE uses {CHILD};
                   ALTER TABLE uses ADD FOREIGN KEY (parent) REFERENCES parts; COMMIT""",
            "ALTER TABLE parts DROP parent", "CREATE TABLE uses (parent int CONSTRAINT of_part REFERENCES parts)", "INSERT INTO uses VALUES (1)")


@case("held")
def no_row_is_listed_if_a_function_converts_the_reference_and_then_the_key(f):
    convert(f, f"ALTER TABLE parts {CHILD}, {KEY}")
