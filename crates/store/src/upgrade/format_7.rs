//! From format 7, which 0.3.0 wrote, to format 8. The types here describe old bytes, so they never change.

use serde::Deserialize;
use siding_crdt::{Dependency, Head, Horizon, Origin, ScopeId, Seq, Signature, WriterId};
use siding_disk::Result;

use crate::upgrade::Locals;

/// How the keys begin of the local records that nothing reads any more.
const OBSOLETE_LOCALS: &[&[u8]] = &[];

pub(super) type StoredDependency = (ScopeId, WriterId, Seq);

#[derive(Deserialize)]
pub(super) struct StoredHead {
    pub position: Seq,
    pub needs: Vec<StoredDependency>,
    pub redoable: Vec<StoredDependency>,
    pub tail: Seq,
    pub _written_at: u64,
    pub latest: u64,
    pub undecided: Vec<u64>,
    pub horizon: Horizon,
    pub origin: Origin,
    pub signature: Option<Signature>,
}

impl From<StoredHead> for Head {
    fn from(old: StoredHead) -> Self {
        let dependency = |(scope, writer, position)| Dependency {
            scope,
            writer,
            position,
        };
        Self {
            position: old.position,
            needs: old.needs.into_iter().map(dependency).collect(),
            redoable: old.redoable.into_iter().map(dependency).collect(),
            tail: old.tail,
            moves: Default::default(),
            traceable_from: None,
            latest: old.latest,
            undecided: old.undecided,
            horizon: old.horizon,
            origin: old.origin,
            signature: old.signature,
        }
    }
}

pub(super) fn upgrade_locals(locals: &mut Locals) -> Result<()> {
    locals.retain(|key, _| !OBSOLETE_LOCALS.iter().any(|it| key.starts_with(it)));
    Ok(())
}
