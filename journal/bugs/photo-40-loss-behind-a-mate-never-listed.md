# PHOTO-40: a lost attachment was never listed if its author reached no depot directly

**How it showed.** Found beside PHOTO-29. A tablet that syncs only through a mate loses the only copy of a photograph. The depot asked for it for ever, and listed nothing.

**Cause.** A keeper gave a value up only if the author said on a connection of its own that it lacked it. A mate's word on that cannot be trusted.

**Fix.** A question names the value's author. An author that lacks the value signs a denial of that question, which goes back the way that the question came.
A node that has read in vain on the strength of an offer that was passed on asks in the next turn, where it used to read again.

**Test.** The case `lost_attachment_of_an_author_behind_a_mate_is_never_listed`.

**Cost.** The peers' protocol has a new message, and a new field in `Ask`. A signature for each question about a lost value.
