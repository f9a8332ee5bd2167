//! Asking whether every member of a scope has what this node has, and has delivered all that it wrote before it had that.
//!
//! The layer above asks, and sync answers by GC epochs, which can take weeks. A scope has one question at a time.
//!
//! ```text
//! l | "store/asked/" | scope           the time of the question that is open
//! l | "store/acknowledged/" | scope    that of the last one that all have answered
//! ```

use siding_crdt::ScopeId;
use siding_disk::Result;

use crate::read::snapshot::Snapshot;
use crate::store::Store;

const ASKED: &[u8] = b"store/asked/";
const ACKNOWLEDGED: &[u8] = b"store/acknowledged/";

fn key(prefix: &[u8], scope: ScopeId) -> Vec<u8> {
    [prefix, &scope.0.to_be_bytes()].concat()
}

fn read(snapshot: &Snapshot, key: &[u8]) -> Result<Option<u64>> {
    let stored = snapshot.local(key)?;
    Ok(stored.and_then(|bytes| Some(u64::from_be_bytes(*bytes.first_chunk()?))))
}

impl Snapshot {
    /// The time of the question that is open in `scope`.
    pub fn asked_at(&self, scope: ScopeId) -> Result<Option<u64>> {
        read(self, &key(ASKED, scope))
    }

    /// The scopes in which one is.
    pub fn scopes_with_questions(&self) -> Result<Vec<ScopeId>> {
        let scope = |key: &[u8]| Some(ScopeId(u64::from_be_bytes(*key.last_chunk()?)));
        let scopes = self.locals(ASKED).decoded(move |key, _| Ok(scope(key)));
        scopes.filter_map(Result::transpose).collect()
    }

    /// Every member of `scope` has acknowledged what this node had at this time.
    pub fn acknowledged_until(&self, scope: ScopeId) -> Result<u64> {
        Ok(read(self, &key(ACKNOWLEDGED, scope))?.unwrap_or(0))
    }
}

impl Store {
    /// Asks the members of `scope` to acknowledge what this node has `now`, unless a question is open.
    pub fn ask_for_acknowledgements(&self, scope: ScopeId, now: u64) -> Result<()> {
        let snapshot = self.snapshot();
        if snapshot.asked_at(scope)?.is_some() {
            return Ok(());
        }
        let mut draft = self.draft(&snapshot);
        draft.skip_gate();
        draft.put_local(&key(ASKED, scope), &now.to_be_bytes());
        self.commit(draft).map(drop)
    }

    /// Takes in that all have answered the question of the time `asked_at`.
    pub fn note_acknowledged(&self, scope: ScopeId, asked_at: u64) -> Result<()> {
        let mut draft = self.draft(&self.snapshot());
        draft.skip_gate();
        draft.put_local(&key(ACKNOWLEDGED, scope), &asked_at.to_be_bytes());
        draft.delete_local(&key(ASKED, scope));
        self.commit(draft).map(drop)
    }
}
