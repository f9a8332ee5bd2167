# SYNC-701: a later tablet is sent rows from before their table had scopes

A table is loaded, and then given a scope rule or the mode `depots`. Its rows are deleted in the global scope and inserted anew. A tablet of another region that joined
after that, from an older seed, was sent them with all their values. Altered software needs no seed, since it can state any heads. No release had this.

**Cause.** The deleted cells were kept for the cuts, in the global scope, which every member reads. That lasted 14 days, or until the deletes were collected.

**Fix.** A change that would keep a cell of a row which gets a successor begins a new generation. Peers that are behind then get one piece, as after a change of scopes. The roll call has just shown that all were in reach.

Voiding only the cuts that have the row would keep more steps. But parcels read kept cells too, and this way the values also leave the disk.

**Limit.** What clients overwrote or deleted while a table was unscoped stays readable for 14 days, unless a recent row moves. `docs/security.md` says so.

**Test.** `no_step_has_rows_that_have_since_left_the_global_scope`.
