# LEAD-4: a strict commit was confirmed by a peer that lacked its photograph

**Found by** an independent model-run test of the operator's tools, as a lead.

**How it showed.** With a quorum of one in two, a commit succeeded while no peer showed the row with its attachment.

**Cause.** The two steps counted their peers apart. One peer had stored the copy with the bytes, and the other had got the row by sync, which brings no attachments.

**Fix.** For a commit with large values, only the peers that have stored it count in the second step.

**Test.** `--case LEAD-4`.

**Cost.** Such a commit gets `08007` if those peers are lost between the steps, although others may show its rows.
