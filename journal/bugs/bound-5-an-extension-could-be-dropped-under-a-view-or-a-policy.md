# BOUND-5: an extension could be dropped under a view or a policy

Found by an independent model-run test that began from other projects' bug reports, as a lead.

**How it showed.** `DROP EXTENSION` passed, and the view and the policy then failed.

**Cause.** An extension's functions are built in, and so in no list of dependencies.

**Fix.** The drop looks for their names, and for its type, in views, bodies and policies.

**Tests.** `views_and_policies_depend_on_the_extension_whose_function_they_call`.
