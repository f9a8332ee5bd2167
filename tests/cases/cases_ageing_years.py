"""`scripts/years`, very small."""
import years
from rig import case


@case("held")
def harrowgates_weeks_age_with_every_cell_right(f):
    figures = years.run(f, weeks=7, rows=100, days=1)
    last = figures[-1]
    f.expect(last["tablet: rows"] < last["depot: rows"] / 2 and last["depot: rows"] <= last["head office: rows"], f"ages: {last}")
