# STRICT-1 and STRICT-20: records of enrolments shut honest tablets out

**How it showed.** A tablet met a member that it had not heard of, whose inviter's rights had lapsed. From then on every depot refused all its
batches (STRICT-1). So did they those of a tablet whose depot had enrolled it, or a mate, and was lost before telling anybody, even when the tablet had a new
invite (STRICT-20). The only remedy was to trust the lapsed depot again.

**Cause.** Any cell that rests on a lapsed right, and that the depot lacks, had the whole batch refused. That included a second record of a certificate
which the depot already had, and the lost depot's records of its own crew.

**Fix.** A certificate or a booking that the depot already has is no news, under either kind. Nor is a lapsed depot's record of a good depot's invitee.
A tablet's certificate or a booking that really is news is *disowned* just before the batch is applied (`members/src/disowning.rs`): it is stored, revoked
and lapsed from the start, and gives no scope.

**Tests.** The cases `tablet_is_refused_for_greeting_the_new_depot`, `tablet_is_refused_for_greeting_a_mate`, `crew_of_a_distrusted_depot_delivers`,
`crew_of_a_lapsed_depot_delivers` and `control_schema_of_a_distrusted_depot_is_refused`.

**Cost.** Two new kinds of statement in the membership. If a depot is distrusted while two others are apart, one of them may disown a tablet that the other had
accepted; it then needs a new invite. A thief with a depot's key and a tablet that is not revoked can have slots set aside, so that later nodes borrow.

**What is left.** A tablet that carries any other change of the lapsed depot's that no depot has (of the schema, of scopes, a revocation, a `setval`, or the
enrolment of a node with rights) was still refused with all its work. That is [STRICT-22](strict-22-late-change-shuts-a-tablet-out.md).
