# STORE-30: a salvage listed a loss of rows that the peer had

**How it showed.** In the fault run, a tablet had delivered everything when its list of files was cut short. The power then failed while it waited for its copy. Every node listed an `incomplete` entry, although nothing was lost.

**Cause.** The notes that tell a salvage what the database had (STORE-11) are written with no sync, since each start writes them anew. No start does that for a database that has been set aside.

**Fix.** They are synced before it is set aside.

**Test.** `a_power_cut_while_a_damaged_node_waits_for_its_copy_lists_no_loss_of_delivered_rows`.

**Cost, and what is left.** Three syncs for each mending. If the power cut comes with the damage, the notes may be gone, and the salvage rightly says that it cannot tell.
