# OPS-2: tablets that were imaged from a seed were one node

**Found by** an independent model-run test of the operator's tools.

**How it shows.** All copies of a restored seed joined with one key, and revoking one shut all out.

**Cause.** `siding restore` opens the store, which draws a key and saves it.

**Fix.** The restore of a seed ends by removing the key, so each copy draws one at its first start.

That alone broke the saved seeds of earlier releases, as their upgrade cases showed. A load is a merge, which can write under the node's key, and peers refused those heads once the key was gone. Such a seed is now only checked and left in the folder, and the first start loads it.

**Test.** `tablets_from_an_image_of_a_seed_are_one_node`.

**Cost.** A restore needs room for a copy of the seed, and some seeds are loaded twice. An image that an earlier release has made still has its key, and must be made again.

**A backup that is loaded with `--as-seed`** first kept its key if it had written, since the file has its node's key and logins, and may have its large values apart. The restore now writes a seed from the records as it loads them,
in the file's own version, and adds the large values if that seed is needed. `depots_from_an_image_of_an_upgraded_fleets_backup_are_one_node` shows it.

Which rows cause those writes was not traced. Moved rows were the guess, but moves, deletes, a first scope rule and a change of type in a new fleet cause none, while every seed of the saved fleet of 0.3.0 does.
