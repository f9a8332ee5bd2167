# BOUND-12: the import advised giving one role's settings to all

Found by an independent model-run test that began from other projects' bug reports, as a lead.

**How it showed.** `ALTER ROLE ann SET app.tenant` was not copied. The report named it with no role, and advised `ALTER DATABASE`.

**Cause.** The query for the database's settings did not look at the role.

**Fix.** A role that the import creates gets its settings. One that the node refuses, or whose role the node has already, is reported with the role's name.

**Tests.** `import_keeps_a_roles_settings_to_that_role`.
