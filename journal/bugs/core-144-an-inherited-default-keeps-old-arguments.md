# CORE-144: an inherited default keeps old default arguments

**Found by** an independent model-run test of the fixes of SQL.

**How it shows.** A domain inherits its default from one whose check calls a function. After that function's default argument is replaced, the default still fails by the old one.

**Cause,** not proved. The bound default holds the old base domain.

**Open.** No fix has been tried. `inherited_default_of_a_domain_is_checked_with_a_new_default_argument` is expected to fail.
