# AGE-6: a scope that loses its last holder stops ageing

**Found by** an independent model-run test of ageing.

**How it showed.** Four months after `leaves_on` its period was open, and retiring passed over it.

**Cause.** The head office advanced the scopes that members hold, and those that none ever held.

**Fix.** It advances every scope whose progress is stated.

**Tests.** `--case AGE-6`.
