//! The ways in which a node comes to hold less: hiding scopes, giving them up, and losing rows on purpose to test repair.

use std::borrow::Cow;
use std::collections::BTreeSet;

use crate::bytes::Reader;
use crate::gc::live_set::Sieve;
use crate::rocks::collected_places::CollectedPlaces;
use crate::rocks::keys::{self, Sink};
use crate::store::{Shared, Size, Terms};
use crate::write::changes::Changes;
use crate::write::merge::Publisher;
use crate::write::run::Run;
use crate::write::staged::Staged;
use crate::{
    Dependency, Document, Dot, Error, Result, RowKey, ScopeId, ScopeSet, Snapshot, Store, Version,
    WriterId,
};

/// The local key under which the last position of one of this node's own writers outlives its scope.
fn dropped_head_key(writer: WriterId, scope: ScopeId) -> Vec<u8> {
    [&dropped_heads_prefix(writer)[..], &scope.0.to_be_bytes()].concat()
}

/// The local key under which it does if a client has written in that lane.
fn own_write_key(scope: ScopeId, writer: WriterId) -> Vec<u8> {
    [OWN_WRITES, &scope.0.to_be_bytes(), &writer.0.to_be_bytes()].concat()
}

const OWN_WRITES: &[u8] = b"store/handed over/";

fn dropped_heads_prefix(writer: WriterId) -> Vec<u8> {
    [&b"store/dropped/"[..], &writer.0.to_be_bytes()].concat()
}

/// The local key with the hidden scopes. A backup has it, and not the setting that says that their rows are hidden.
const TO_HIDE: &[u8] = b"store/hidden";

/// The scopes that rows may be forwarded to.
pub fn without_hidden<'a>(holdings: &'a ScopeSet, hidden: &BTreeSet<ScopeId>) -> Cow<'a, ScopeSet> {
    match holdings {
        ScopeSet::Only(held) if !hidden.is_empty() => {
            Cow::Owned(ScopeSet::only(held.difference(hidden).copied()))
        }
        _ => Cow::Borrowed(holdings),
    }
}

/// Sifts a change as if the `hidden` scopes had been given up. The sieve would take their cells for a thief's.
pub(crate) fn sift_shown(
    sieve: &mut Sieve<'_>,
    key: RowKey,
    (stored, change): (&mut Document, &mut Document),
    hidden: &BTreeSet<ScopeId>,
) -> Result<()> {
    // Only a salvage writes there, to bring back what is still to be handed over.
    if !hidden.is_empty() && change.all_cells().any(|cell| hidden.contains(&cell.scope)) {
        stored.review_fragments(key);
        return sieve.sift(key, stored, change);
    }
    stored.apart_from(hidden, |stored| sieve.sift(key, stored, change))
}

/// Has a merge show the hidden `scopes` again. Returns an empty change for each of their rows, so that the merge
/// indexes it, and forwards what it has missed.
pub(crate) fn show_again(
    shared: &Shared,
    staged: &mut Staged,
    scopes: &BTreeSet<ScopeId>,
) -> Result<Vec<Run>> {
    let mut changes = Changes::new(shared);
    for &scope in scopes {
        staged.plan.hidden.remove(&scope);
        for item in staged.basis.item_keys(scope, Dot::MIN..=Dot::MAX) {
            changes.add(item?.1, Document::default())?;
        }
    }
    changes.into_runs()
}

pub(crate) fn record_hidden(scopes: &BTreeSet<ScopeId>, sink: &mut impl Sink) {
    let encoded = postcard::to_stdvec(scopes).expect("scopes serialise");
    sink.put(keys::HIDDEN, &encoded);
    sink.put(&keys::prefixed(keys::LOCAL, TO_HIDE), &encoded);
}

impl Snapshot {
    /// The scopes that are held only until they can be handed over. See [`Store::hide_scopes`].
    pub fn hidden_scopes(&self) -> &BTreeSet<ScopeId> {
        &self.facts().hidden
    }

    /// The holdings, less the hidden scopes.
    pub fn shown_scopes(&self) -> ScopeSet {
        without_hidden(self.holdings(), self.hidden_scopes()).into_owned()
    }

    /// How far one of this node's own writers had got in each scope that was then given up.
    pub fn dropped_heads(&self, writer: WriterId) -> Result<Vec<Dependency>> {
        let mut heads = Vec::new();
        let mut cursor = self.locals(&dropped_heads_prefix(writer));
        while let Some((key, value)) = cursor.advance()? {
            let (Some(scope), Some(position)) = (key.last_chunk(), value.first_chunk()) else {
                return Err(Error::damaged("the head of a scope that was given up"));
            };
            heads.push(Dependency {
                scope: ScopeId(u64::from_be_bytes(*scope)),
                writer,
                position: u64::from_be_bytes(*position),
            });
        }
        Ok(heads)
    }

    /// How far this node's clients had written in the scopes that it has given up, when it last did so.
    pub fn handed_over_writes(&self) -> Result<Vec<Dependency>> {
        let mut writes = Vec::new();
        let mut cursor = self.locals(OWN_WRITES);
        while let Some((key, value)) = cursor.advance()? {
            let mut lane = Reader(key.last_chunk::<16>().map_or(&[], |lane| &lane[..]));
            let (Some(scope), Some(writer), Some(position)) =
                (lane.u64(), lane.u64(), Reader(value).u64())
            else {
                return Err(Error::damaged("the head of a scope that was given up"));
            };
            writes.push(Dependency {
                scope: ScopeId(scope),
                writer: WriterId(writer),
                position,
            });
        }
        Ok(writes)
    }
}

impl Store {
    /// Has queries see these scopes as given up, in one step. Their items, heads and large values stay, to be handed over.
    ///
    /// Their fragments are stored like unproven ones, which only storage and sync look at. They fall behind the other
    /// scopes, so nothing is forwarded to or from them, and one is shown again only by a merge that [catches it up](crate::Publication::shown_again).
    /// A node that holds everything hides nothing.
    pub fn hide_scopes(&self, scopes: &BTreeSet<ScopeId>) -> Result<()> {
        let mut publisher = Publisher::begin(&self.shared, Size::Large);
        let basis = publisher.staged.basis.clone();
        let ScopeSet::Only(shown) = basis.shown_scopes() else {
            return Ok(());
        };
        let mut changes = Changes::new(&self.shared);
        for &scope in scopes.intersection(&shown) {
            publisher.staged.plan.hidden.insert(scope);
            for item in basis.item_keys(scope, Dot::MIN..=Dot::MAX) {
                changes.add(item?.1, Document::default())?;
            }
        }
        publisher.merge(&changes.into_runs()?, Version::PENDING)?;
        publisher.finish(Terms::default(), |_, _| Ok(())).map(drop)
    }

    /// Hides what was hidden when the backup was made that this store was restored from.
    pub fn hide_restored_scopes(&self) -> Result<()> {
        let snapshot = self.snapshot();
        let Some(encoded) = snapshot.local(TO_HIDE)? else {
            return Ok(());
        };
        let mut scopes: BTreeSet<ScopeId> = postcard::from_bytes(&encoded)
            .map_err(|_| Error::damaged("the list of hidden scopes"))?;
        let shown = snapshot.shown_scopes();
        scopes.retain(|scope| shown.contains(*scope));
        if scopes.is_empty() {
            return Ok(());
        }
        self.hide_scopes(&scopes)
    }

    /// Gives up every scope outside `keep`, with its rows and heads, in one step.
    ///
    /// The caller has made sure that another node has all that `delivered` shows of those scopes. If they hold more by
    /// now, nothing is dropped and the error is [`Error::ScopeChanged`].
    pub fn drop_scopes(&self, keep: &ScopeSet, delivered: &Snapshot) -> Result<()> {
        self.close_trails(keep)?;
        let mut publisher = Publisher::begin(&self.shared, Size::Large);
        let basis = publisher.staged.basis.clone();
        let mut changes = Changes::new(&self.shared);
        for scope in basis
            .scopes()?
            .into_iter()
            .filter(|scope| !keep.contains(*scope))
        {
            for item in basis.item_keys(scope, Dot::MIN..=Dot::MAX) {
                changes.add(item?.1, Document::default())?;
            }
        }
        publisher.staged.plan.holdings = basis.holdings().intersection(keep);
        publisher
            .staged
            .plan
            .hidden
            .retain(|scope| keep.contains(*scope));
        publisher.merge(&changes.into_runs()?, Version::PENDING)?;
        publisher.finish(Terms::default(), |now, out| {
            let writers = WriterId::MIN..=WriterId::MAX;
            for scope in now
                .scopes()?
                .into_iter()
                .filter(|scope| !keep.contains(*scope))
            {
                let summary = |snapshot: &Snapshot| snapshot.head_summary(scope, writers.clone());
                if summary(now)? != summary(delivered)? || summary(now)? != summary(&basis)? {
                    return Err(Error::ScopeChanged);
                }
                for head in now.heads(scope, writers.clone()) {
                    let (writer, head) = head?;
                    out.head((scope, writer), Some(&head), None, 0);
                    if head.origin.node == self.node() {
                        let key = keys::prefixed(keys::LOCAL, &dropped_head_key(writer, scope));
                        out.sink.put(&key, &head.position.to_be_bytes());
                        // Only a transaction gives a head a time. Its tail counts too, since that may be a client's move.
                        if head.latest > 0 {
                            let key = keys::prefixed(keys::LOCAL, &own_write_key(scope, writer));
                            out.sink.put(&key, &head.position.to_be_bytes());
                        }
                    }
                }
            }
            // With their heads gone, our writers would count from 1 again if a scope ever came back.
            self.shared.writers.write().renew();
            Ok(())
        })?;
        let engine = &self.shared.engine;
        engine.own_heads.lock().forget_scopes(keep);
        let voided = CollectedPlaces::void_surveys(&engine.folder.rows(), keep);
        engine.collection_note.lock().add(&engine.folder, voided);
        Ok(())
    }

    /// Removes `rows` and leaves the heads as they are, as a bug or a damaged disk might. Only repair brings them back.
    pub fn lose_rows(&self, rows: BTreeSet<RowKey>) -> Result<()> {
        let mut changes = Changes::new(&self.shared);
        rows.iter()
            .try_for_each(|key| changes.add(*key, Document::default()))?;
        let mut publisher = Publisher::begin(&self.shared, Size::Large);
        publisher.staged.plan.lost = rows;
        publisher.merge(&changes.into_runs()?, Version::PENDING)?;
        publisher.finish(Terms::default(), |_, _| Ok(())).map(drop)
    }
}
