# PLUG-8: `DISCARD ALL` leaves a setting private

**Found by** an independent model-run test of the clients and connectors.

**How it showed.** A session gave a setting a scoped value for one transaction, and ran `DISCARD ALL`, as a pool does. Its next client set that setting to a literal, and stored it in an unscoped table. A depot refused that with `42501`. A tablet kept the row in its own scope, so other regions never got it.

**Cause.** `Secrets::settings` (`sql/src/privacy.rs`) is never cleared, not even by `discard` (`sql/src/commands.rs`), which has reset every setting.

**Fix.** A commit forgets the secrecy of each setting that is empty by then. That covers `DISCARD ALL`, `RESET` and local values alike. Clearing it in `DISCARD ALL` alone was the first idea, and would have missed the other two.

**Tests.** `--case PLUG-8`.
