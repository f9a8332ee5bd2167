# VAULT-4: the second try of a restore deleted whatever was in its folder

**Found by** an independent model-run test of the operator's tools.

**How it showed.** After an interrupted restore, the next deleted the backup itself, or an old folder with an unsynced commit, if the operator had moved it in there.

**Cause.** The marker of an unfinished restore excused any contents.

**Fix.** A restore knows the names of what it makes. It removes only those, and refuses a folder with anything else, which it names. A folder in which a node has run has other files too, so one that is copied over the marker is refused as well.

**Tests.** `--case VAULT-4`.

**Cost.** None.
