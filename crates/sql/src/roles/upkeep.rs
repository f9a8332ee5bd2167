//! What a node does when the fleet's roles or its list of nodes have changed.

use std::collections::BTreeSet;
use std::sync::Arc;

use parking_lot::Mutex;
use siding_members::Roster;
use siding_store::Snapshot;
use siding_tables::Database;
use siding_tables::rights::{Rights, RoleId, is_fleets_role};

use crate::Engine;

#[derive(Default)]
struct Seen {
    sequence: u64,
    version: u64,
    /// The fleet's roles that one of the node's own hides.
    hidden: BTreeSet<RoleId>,
    /// Whether a thread is completing the secrets and the echoes, and whether it has to once more.
    is_completing: bool,
    is_due: bool,
}

pub fn start(engine: &Arc<Engine>) {
    let (weak, seen) = (
        Arc::downgrade(engine),
        Arc::new(Mutex::new(Seen::default())),
    );
    let store = engine.database.store();
    let listener = move |snapshot: &Snapshot| {
        let rights = Database::rights_of(snapshot);
        let (are_new, has_work) = {
            let seen = &mut *seen.lock();
            let are_new = rights.version() > seen.version;
            let may_have_work = !rights.wrapped_keys().is_empty() || rights.needs_echoes();
            let has_work = may_have_work
                && (are_new || Roster::new(snapshot).has_changed_since(seen.sequence));
            seen.version = seen.version.max(rights.version());
            seen.sequence = seen.sequence.max(snapshot.sequence());
            (are_new, has_work)
        };
        let Some(engine) = (are_new || has_work).then(|| weak.upgrade()).flatten() else {
            return;
        };
        if are_new {
            let rights = engine.logins.with_own(rights);
            engine.end_sessions(|role| rights.is_dropped(role));
            warn_of_hidden_roles(&rights, &mut seen.lock().hidden);
        }
        if has_work {
            complete_rights(engine, Arc::clone(&seen));
        }
    };
    listener(&store.snapshot());
    store.listen(listener);
}

fn warn_of_hidden_roles(rights: &Rights, known: &mut BTreeSet<RoleId>) {
    for (role, name) in rights.roles().filter(|it| is_fleets_role(it.0)) {
        if rights.role_named(name) != Some(role) && known.insert(role) {
            tracing::warn!(
                role = name,
                hint = "DROP ROLE on this node drops its own",
                "one of this node's own roles hides the fleet's role of the same name"
            );
        }
    }
}

/// On a thread of its own, since a listener must not commit.
fn complete_rights(engine: Arc<Engine>, seen: Arc<Mutex<Seen>>) {
    let shared = Arc::clone(&seen);
    let work = move || {
        loop {
            {
                let seen = &mut *shared.lock();
                seen.is_completing = std::mem::take(&mut seen.is_due);
                if !seen.is_completing {
                    return;
                }
            }
            if let Err(error) = engine.logins.complete_secrets() {
                tracing::warn!("some nodes cannot check the fleet's passwords yet: {error}");
            }
            if let Err(error) = engine.logins.echo_revocations() {
                tracing::warn!("nodes of 0.7.0 cannot be told of a revoked grant yet: {error}");
            }
        }
    };
    let mut seen = seen.lock();
    seen.is_due = true;
    if !seen.is_completing {
        let thread = std::thread::Builder::new().name("passwords".into());
        seen.is_completing = thread.spawn(work).is_ok();
    }
}
