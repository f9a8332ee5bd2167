"""A migration cuts a text that it can see, although that was late for an earlier migration."""
from rig import case
from steps_merges import pause, resume


def cut_a_late_text(f, earlier):
    depot, tablet = f.pair("CREATE TABLE parts (code text)", "INSERT INTO parts VALUES ('')")
    pause(tablet)
    tablet.run(["UPDATE parts SET code = 'AB-12'"])
    depot.run([f"ALTER TABLE parts ALTER code TYPE text USING {earlier}"])
    resume(tablet)
    f.settle()
    depot.run(["ALTER TABLE parts ALTER code TYPE varchar(2) USING code::varchar(2)"])
    f.expect((code := depot.one("TABLE parts")) == "AB", f"converted: the code reads {code}")


@case("wrong", "CORE-132")
def cast_cuts_a_late_text_that_has_lost_a_part(f):
    cut_a_late_text(f, "replace(code, '-', '')")


@case("held", "CORE-132")
def cast_cuts_a_late_text_that_is_still_whole(f):
    cut_a_late_text(f, "upper(code)")
