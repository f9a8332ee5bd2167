# BOUND-8: a restored body called another overload

Found by a model-run review of the code, while its neighbours were fixed.

**How it showed.** `RETURN kind(n)` called `kind(numeric)`. Restored, it called a later `kind(int)`.

**Cause.** The dump spells out overloads and operators after binding the text, and bound a body without its parameters. That failed, and the failure was ignored.

**Fix.** It binds with them.

**Tests.** `dumped_body_with_parameters_goes_on_calling_the_same_overload`.
