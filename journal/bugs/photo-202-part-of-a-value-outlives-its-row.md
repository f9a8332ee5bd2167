# PHOTO-202: part of another region's value stayed on a tablet for a week

**How it showed.** `tablet_that_joins_while_a_scoped_value_is_missing_gets_it` failed once in CI, and in 2 of 24 runs with eight side by side.
Both times the tablet of region 3 had a `.partial` file, with 62% and 98% of the value. With a slowed link 8bd4d744 does the same.

**Cause.** A closed row is on every node, and each asks for its missing value. The depot moves the row once it has the bytes, and refuses the
rest to a tablet that has begun to fetch them. The collector leaves any partial file for a week, since its row may be yet to come.
The first guesses were wrong: neither a kept cut nor a kept relay held the file.

**Fix.** A node that stops seeking an ordinary value because no row refers to it any more removes the partial file, unless it is pinned.
`Event::Abandoned` was not used: it also removes whole files, and gives up for good if an old snapshot is still in use.

**Tests.** `part_of_a_missing_value_goes_with_its_row` takes the row away during a slow transfer. The case that showed it is unchanged.

**What is left.** From reading the code: the part still stays for a week if the tablet is stopped between the row's going and the next review,
about five seconds later. So does part of an attachment, or of a value whose row never came.
