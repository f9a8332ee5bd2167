# SEC-57: a tablet's trigger kept what a move had left behind

**How it showed.** A depot's client blanked a note as it moved the row to the tablet's region. The tablet's trigger put `OLD.note` back, or into a new row
there.

**Cause.** The trigger was given the scope of the new row, and the values of the old one.

**Fix.** If a row moves into the author's scope and other columns change too, a trigger whose function names `OLD` can neither change the row nor store
anything.

**Test.** The case `trigger_of_a_tablet_keeps_nothing_that_a_move_leaves_behind`.

**Cost.** An honest trigger of that kind is refused for such an update, until a depot writes it anew. It works if the move is a statement of its own and no
earlier trigger changes the row.
