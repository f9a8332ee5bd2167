"""A new tablet gets no aged rows, also if it starts from a seed."""

from rig import answer, case
from steps_ageing import ROWS, RULES, SCHEMA, Calendar, having, work
from steps_sync import comes_to, siding


def join_weeks_after_a_seed(f, uses_seed):
    clock = Calendar(f)
    office = clock.office(*SCHEMA, *RULES)
    crew = clock.add("crew", [office], (3,))
    siding(f, "seed", "--data", office.dir, "--scopes", "3", f.dir / "seed")
    crew.rows(work(1))
    for days in 35, 7, 7:
        clock.pass_days(days)
        clock.age(office, crew)
    office.rows("UPDATE visits SET note = 'reviewed'")
    comes_to(f, "set-up", crew, ROWS, having())
    if uses_seed:
        siding(f, "restore", "--data", f.dir / "new", f.dir / "seed")
    new = clock.add("new", [office], (3,))
    f.expect((first := answer(new, ROWS)) == having(), f"aged: its first answer is {first}")
    comes_to(f, "identical", new, ROWS, having(), 20)


@case("wrong", "YARD-10")
def seeded_tablet_downloads_and_shows_rows_that_aged_before_it_joined(f):
    join_weeks_after_a_seed(f, uses_seed=True)


@case("held")
def tablet_without_a_seed_gets_no_aged_rows(f):
    join_weeks_after_a_seed(f, uses_seed=False)
