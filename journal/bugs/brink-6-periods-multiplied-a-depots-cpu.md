# BRINK-6: a retention rule multiplied what each commit cost a depot

**Found by** an independent model-run test of the limits. It is the cause of REST-27.

**How it showed.** A regional depot of 20 regions spent 59 ms on a tablet's one-row commit, where it had spent 11 without a rule. On a Monday with ageing, 220 of 3,000 tablets were late.

**Cause.** Each step of each session works out its permissions anew, by some twenty clones, unions and comparisons of sets of scopes. With ageing such a set has 30 to 300 periods for each region.

**Fix.** A set of scopes is shared, and kept as runs of weeks. [What periods cost](../period-costs.md#sets-of-scopes) has the design. Nothing is cached, so a change of rights counts as soon as it did.

**Tests.** `--case BRINK-6`, and `it_does_what_a_plain_set_does` for the sets.
