"""A row is deleted while it has a late value that reads as converted and is listed whole."""
from rig import case, listed
from steps_schema import migrated_while_offline

NOTE = "safe to run: NO, the rail is broken"


def late_note(f, note):
    return migrated_while_offline(f, ["CREATE TABLE notes (id int PRIMARY KEY, body text, km int DEFAULT 12)"], [f"INSERT INTO notes VALUES (1, '{note}')"],
                                  ["ALTER TABLE notes ALTER body TYPE text USING left(body, 11)"])


def stays_listed_whole(f, sql):
    depot = late_note(f, NOTE)
    f.require(NOTE in str(listed(depot)), f"set-up: the depot lists {listed(depot)}")
    depot.run([sql])
    f.sync()
    f.expect(NOTE in str(listed(depot)), f"listed-whole: the depot lists {listed(depot)}")


@case("loss", "CORE-271")
def cut_text_stays_listed_whole_after_its_row_is_deleted(f):
    stays_listed_whole(f, "DELETE FROM notes")


@case("held", "CORE-271")
def cut_text_stays_listed_whole_after_its_row_is_renumbered(f):
    stays_listed_whole(f, "UPDATE notes SET id = 2")


@case("loss", "CORE-271")
def rounded_key_stays_listed_whole_after_its_row_is_deleted(f):
    depot = migrated_while_offline(f, ["CREATE TABLE posts (km numeric PRIMARY KEY)"], ["INSERT INTO posts VALUES (12.25)"], ["ALTER TABLE posts ALTER km TYPE int"])
    depot.run(["DELETE FROM posts"])
    f.expect("12.25" in str(listed(depot)), f"listed-whole: the depot lists {listed(depot)}")
