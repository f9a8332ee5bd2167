# TRACE-8: a revocation succeeded and did nothing

**Found by** a model-run tracing of failed fault runs.

**How it showed.** A tablet had joined again, and no depot had recorded that ([TRACE-7](TRACE-7-an-enrolment-was-never-recorded.md)). `siding.revoke` succeeded, and the tablet went on reading and writing.

**Cause.** A revocation ended the invites that the node was known to have used. Fixing TRACE-7 makes the reported case pass, but a partition gives the same hole: a depot that is cut off lets the tablet in again, and the office revokes it meanwhile.

**Fix.** A revocation also *bars* the node's key from every invite that was made before it (`members/src/barring.rs`). Each of the two times is put past all that its depot knows of the other kind. The first fix took the cells' own times for such, and was wrong (SHUNT-11 and 12). A depot that finds a barred invite on record revokes it in the ordinary way, so 0.7.0 and the lapsing of rights need to know nothing new.

**Tests.** `--case TRACE-8`, with two forms of the partition and a depot of 0.7.0.

**Cost.** One cell for each revoked key. An unused invite from before a revocation no longer lets that node back in, which is an upgrade step.

**Not chosen.** Barring only if the node was shut out already keeps old invites usable, but misses a revocation that crosses another depot's revocation and invite. Revoking every open invite would take those of other tablets. Naming the open invites takes up to 4,096 cells.

**Wipes.** An order to wipe names an invite, and is not carried over to a barred one: the operator may have started the tablet with it in order to save its work. Such a tablet is refused, and a second `revoke` wipes it once the invite is on record.
