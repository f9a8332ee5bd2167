# PLUG-8 (open): `DISCARD ALL` leaves a setting private

**Found by** an independent model-run test of the clients and connectors.

**How it showed.** A session gave a setting a scoped value for one transaction, and ran `DISCARD ALL`, as a pool does. Its next client set that setting to a literal, and stored it in an unscoped table. A depot refused that with `42501`. A tablet kept the row in its own scope, so other regions never got it.

**Cause.** `Secrets::settings` (`sql/src/privacy.rs`) is never cleared, not even by `discard` (`sql/src/commands.rs`), which has reset every setting.

**Open.** The outcome depends on which connection the pool hands out.

**Tests.** `--case PLUG-8`.
