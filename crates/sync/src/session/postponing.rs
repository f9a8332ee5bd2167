//! Keeping new scopes from waiting with one that comes back.
//!
//! A scope that comes back must have this node's own earlier writes, and the peer may lack those for days. An offer is
//! gained whole or not at all, so the other scopes in it would wait as long. Such an offer is therefore turned away
//! when its manifest arrives:
//!
//! ```text
//! round 1   asks for a and c    the offer lacks our writes in a, and is not taken in
//! round 2   asks for c          its offer is applied, or is held back for reasons of its own
//! round 3   asks for a and c    its offer is held back until those writes come
//! ```

use std::collections::BTreeSet;

use siding_store::{ScopeId, ScopeSet, Snapshot};

use crate::error::Result;
use crate::proto::manifest::Manifest;

/// Which of those three a round is. It starts again with each connection, and when the rights change.
#[derive(Clone, PartialEq)]
pub(crate) enum Postponement {
    Possible,
    /// The round leaves these scopes out.
    Of(BTreeSet<ScopeId>),
    Over,
}

impl Postponement {
    pub(crate) fn scopes(&self) -> &BTreeSet<ScopeId> {
        static NONE: BTreeSet<ScopeId> = BTreeSet::new();
        match self {
            Self::Of(scopes) => scopes,
            _ => &NONE,
        }
    }
}

/// The scopes that `manifest` offers without this node's own earlier writes, if it also offers some that need no such wait.
pub(super) fn scopes_to_postpone(
    manifest: &Manifest,
    snapshot: &Snapshot,
) -> Result<BTreeSet<ScopeId>> {
    let mut waiting = BTreeSet::new();
    // No round can ask for "all but these".
    let Some(ScopeSet::Only(offered)) = &manifest.whole_in else {
        return Ok(waiting);
    };
    for write in snapshot.handed_over_writes()? {
        let span = manifest.find((write.scope, write.writer));
        let is_brought = span.is_some_and(|index| manifest.spans[index].to >= write.position);
        let is_new = offered.contains(&write.scope) && !snapshot.holdings().contains(write.scope);
        if is_new && !is_brought {
            waiting.insert(write.scope);
        }
    }
    let shown = snapshot.shown_scopes();
    if offered.difference(&waiting).all(|it| shown.contains(*it)) {
        waiting.clear();
    }
    Ok(waiting)
}
