//! Writing the records that no change calls for: for members' new scopes, and for rows that moved before there were records.

use std::collections::BTreeSet;

use crate::borders::arrivals::Arrivals;
use crate::borders::clerk::{Change, Findings};
use crate::read::snapshot::row_key;
use crate::rocks::keys;
use crate::store::Size;
use crate::{Publication, Result, ScopeSet, Store, VersionVector};

/// A local key, which says that every row here that has moved has had its arrival recorded.
const ARE_ARRIVALS_RECORDED: &[u8] = b"store/arrivals recorded";
const ROWS_AT_ONCE: usize = 1024;

impl Store {
    /// Tells a depot which scopes each member holds, and has it write the clearances that those members lack. It clears what one
    /// scope's heads name only for the scopes that somebody holds with that one, or each move would write in all that rows have gone to.
    pub fn set_scope_groups(&self, holdings: impl IntoIterator<Item = ScopeSet>) -> Result<()> {
        let mut groups = BTreeSet::new();
        for scopes in holdings {
            if let ScopeSet::Only(scopes) = scopes
                && scopes.len() > 1
            {
                groups.insert(scopes);
            }
        }
        let is_first = self.shared.borders.lock().groups.is_none();
        let unrecorded = match is_first {
            true => self.unrecorded_arrivals()?,
            false => Arrivals::default(),
        };
        // No change may be between writing its records and ending an earlier review.
        let lock = self.shared.commit_lock.lock();
        let mut borders = self.shared.borders.lock();
        if borders.groups.as_ref() == Some(&groups) {
            return Ok(());
        }
        borders.groups = Some(groups);
        let has_unrecorded = !unrecorded.0.is_empty();
        if !borders.has_moves && !has_unrecorded {
            return Ok(());
        }
        borders.review.get_or_insert_default().absorb(unrecorded);
        drop(borders);
        let now = self.snapshot();
        let trial = Change {
            shared: &self.shared,
            now: &now,
            origin: self.shared.writers.read().origin(Size::Small),
            heads: &VersionVector::new(),
            shown: &now.shown_scopes(),
        };
        if !has_unrecorded && trial.records(Findings::default())?.heads.is_empty() {
            self.shared.borders.lock().end_review();
            return Ok(());
        }
        drop(lock);
        let mut nothing = Publication::new(Vec::new(), VersionVector::new());
        nothing.put_local(ARE_ARRIVALS_RECORDED, &[]);
        self.publish(nothing)
    }

    /// Those of the rows that have moved, unless they have been gone through before. Folders of format 7 have no records.
    fn unrecorded_arrivals(&self) -> Result<Arrivals> {
        let (snapshot, mut arrivals) = (self.snapshot(), Arrivals::default());
        if snapshot.local(ARE_ARRIVALS_RECORDED)?.is_some() {
            return Ok(arrivals);
        }
        let wanderers = snapshot.scan_prefix(&[keys::WANDERER], 0);
        let mut wanderers = wanderers.decoded(|key, _| row_key(key));
        loop {
            let keys: Vec<_> = wanderers
                .by_ref()
                .take(ROWS_AT_ONCE)
                .collect::<Result<_>>()?;
            for (key, row) in keys.iter().zip(snapshot.documents(&keys)?) {
                arrivals.add(*key, &row?, false, None);
            }
            if keys.len() < ROWS_AT_ONCE {
                return Ok(arrivals);
            }
        }
    }
}
