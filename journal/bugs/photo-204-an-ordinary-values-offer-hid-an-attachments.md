# PHOTO-204: the offer of an ordinary value hid that of an attachment with the same bytes

**How it showed.** Seed 41500798 of the simulation's `two_releases`, also before 0.7.0's changes to sync. A tablet still owed a file after a long contact with its keeper. It kept the file, so nothing was lost.

**Cause.** The tablet wrote an ordinary value. A keeper asked for it, so the tablet noted it as *missed* (PHOTO-29), and had no receipt by the time that it was overwritten.
The tablet later wrote the same bytes to the same row as an attachment, which was overwritten too. A node makes one offer for a file, and the missed value's came first.
That offer does not say where the write was, so a keeper with no reference cannot tell that it has ended, and never answers. The note went only with a restart, or when somebody asked what was undelivered.

**Fix.** The note goes when the file comes into custody, since that asks for a receipt too.

**Test.** `an_attachment_is_offered_although_a_keeper_once_asked_for_it_as_an_ordinary_value`.
