# PHOTO-25: the import did not report the server's date order

**How it showed.** With `datestyle = 'ISO, DMY'` in the server's configuration, the report showed no difference, and the application's dates were then
read month first.

**Cause.** Only the database's own settings and the time zone were looked at.

**Fix.** The report names each setting that changes what statements mean and is not at its default, wherever it was set, and the settings of roles.

**Tests.** `import_is_silent_about_the_servers_date_order`.

**Cost, and what is left.** They are reported and not copied, like a database's own.
