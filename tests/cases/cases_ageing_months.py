"""A short run of months.py."""
import months
from rig import case


@case("held")
def rows_that_must_stay_do_among_twins_orphans_moves_and_changed_rules(f):
    months.run(f, f.opts.seed, weeks=6, opts={"moves", "ddl", "second", "unset"})
