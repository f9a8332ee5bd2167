"""A citext ignores case under an ICU collation too, whether it is compared or hashed."""
from rig import case
from steps_queries import same_as_postgresql

ICU = 'COLLATE "und-x-icu"'


def purge_strangers(f, collation):
    same_as_postgresql(
        f, "CREATE EXTENSION citext", f"CREATE TABLE staff (name text {collation})", "CREATE TABLE permits (holder citext)",
        "INSERT INTO staff VALUES ('Ann'), ('bo')", "INSERT INTO permits VALUES ('ANN'), ('Bo')",
        "SELECT count(*) FROM staff JOIN permits ON name::citext = holder",
        "DELETE FROM permits WHERE holder NOT IN (SELECT name::citext FROM staff)")


@case("loss", "DRIVER-230")
def delete_spares_rows_that_match_a_collated_citext(f):
    purge_strangers(f, ICU)


@case("held", "DRIVER-230")
def delete_spares_rows_that_match_a_plain_citext(f):
    purge_strangers(f, "")


@case("wrong", "DRIVER-230")
def collated_citext_is_grouped_without_its_case(f):
    same_as_postgresql(f, "CREATE EXTENSION citext", f"CREATE TABLE staff (name citext {ICU})", "INSERT INTO staff VALUES ('Ann'), ('ANN')",
                       "SELECT count(*) FROM staff GROUP BY name")
