# CORE-144: an inherited default keeps old default arguments

**Found by** an independent model-run test of the fixes of SQL.

**How it shows.** A domain inherits its default from one whose check calls a function. After that function's default argument is replaced, the default still fails by the old one.

**Cause.** A domain's bound default or check held a copy of each domain that it casts to. So it missed a dropped or an added constraint too.

**Fix.** The catalog brings those copies up to date, as it did for enums. Only a domain that mentions itself keeps its copy, since its description would never end.

**Tests.** `--case CORE-144`.

**Cost.** Not measured.
