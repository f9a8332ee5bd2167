# GRANT-5: the import dropped a partition's policies and grants

Found by an independent model-run test of roles and policies.

**How it showed.** After an import, a login read and deleted others' rows through a partition, and a role with a grant on it was refused.

**Cause.** A partition became a superuser's view, and its rights were never read.

**Fix.** The view gets the partition's owner and grants. A view can have no policies. So if the partition's are the table's, it gets `security_invoker`, and otherwise it is left out and reported.

**Tests.** `import_keeps_a_partitions_policies_and_grants`, `import_keeps_a_partitions_owner_and_its_grants_on_columns`, `import_names_and_leaves_out_a_partition_with_policies_of_its_own`.

**Cost, and what is left.** Under `security_invoker` a role needs its privileges on the table too. The owner is recorded as the grantor of each grant.
