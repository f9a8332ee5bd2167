//! The ways in which a node comes to hold less: hiding scopes, giving them up, and losing rows on purpose to test repair.

use std::collections::BTreeSet;

use siding_crdt::{Document, Dot, RowKey, ScopeId, ScopeSet, TableId, Version, WriterId};
use siding_disk::{Error, Result};

use crate::gc::forget::{TO_HIDE, dropped_head_key, own_write_key};
use crate::input::changes::Changes;
use crate::input::terms::Terms;
use crate::keys::{self, Sink};
use crate::read::snapshot::Snapshot;
use crate::rocks::collected_places::CollectedPlaces;
use crate::size::Size;
use crate::store::Store;
use crate::upgrade::Locals;
use crate::write::merge::Publisher;
use crate::write::revisits::hide;

impl Store {
    /// Has queries see these scopes as given up, in one step. Their items, heads and large values stay, to be handed over.
    ///
    /// Their fragments are stored like unproven ones, which only storage and sync look at. They fall behind the other
    /// scopes, so nothing is forwarded to or from them, and one is shown again only by a merge that [catches it up](crate::Publication::shown_again).
    /// A node that holds everything hides nothing.
    pub fn hide_scopes(&self, scopes: &BTreeSet<ScopeId>) -> Result<()> {
        let mut publisher = Publisher::begin(&self.pipeline, Size::Large);
        let basis = publisher.staged.basis.clone();
        let ScopeSet::Only(shown) = basis.shown_scopes() else {
            return Ok(());
        };
        let runs = hide(&self.shared, &mut publisher.staged, &(scopes & &*shown))?;
        publisher.merge(&runs, Version::PENDING)?;
        publisher.finish(Terms::default(), |_, _| Ok(())).map(drop)
    }

    /// Hides what was hidden when the backup with these `locals` was made. Call it before that is loaded, or the load would take
    /// those scopes to be up to date.
    pub fn hide_scopes_of_backup(&self, locals: &Locals) -> Result<()> {
        self.hide_listed(locals.get(TO_HIDE))
    }

    /// The same for a folder that a release before 0.5.0 has restored, and that has not been started since.
    pub fn hide_restored_scopes(&self) -> Result<()> {
        self.hide_listed(self.snapshot().local(TO_HIDE)?.as_ref())
    }

    fn hide_listed(&self, list: Option<&Vec<u8>>) -> Result<()> {
        let Some(encoded) = list else {
            return Ok(());
        };
        let mut scopes: BTreeSet<ScopeId> = postcard::from_bytes(encoded)
            .map_err(|_| Error::damaged("the list of hidden scopes"))?;
        let shown = self.snapshot().shown_scopes();
        scopes.retain(|scope| shown.contains(*scope));
        if scopes.is_empty() {
            return Ok(());
        }
        self.hide_scopes(&scopes)
    }

    /// Says that these periods leave for good, and that all which this node has there is safe without it. To give them up then
    /// leaves no record of its own writes there, so nothing piles up over the years.
    pub fn set_aged(&self, periods: BTreeSet<ScopeId>) {
        self.pipeline.delivery.lock().aged = periods;
    }

    /// Gives up every scope outside `keep`, with its rows and heads, in one step.
    ///
    /// The caller has made sure that another node has all that `delivered` shows of those scopes. If they hold more by
    /// now, nothing is dropped and the error is [`Error::ScopeChanged`].
    pub fn drop_scopes(&self, keep: &ScopeSet, delivered: &Snapshot) -> Result<()> {
        let mut aged = self.pipeline.delivery.lock().aged.clone();
        aged.retain(|period| !keep.contains(*period));
        self.close_trails(keep, &aged)?;
        let mut publisher = Publisher::begin(&self.pipeline, Size::Large);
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
        let tables = changes.tables.clone();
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
                        if head.latest > 0 && !aged.contains(&scope) {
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
        if !aged.is_empty() {
            // The rows may have left markers.
            for table in tables.into_iter().filter(|it| *it >= TableId::FIRST_USER) {
                engine.backlog.make_due(table);
            }
        }
        engine.own_heads.lock().forget_scopes(keep);
        let voided = CollectedPlaces::void_surveys(&engine.folder.rows(), keep);
        engine.collection_note.lock().add(&engine.folder, voided);
        // They have cells of those scopes. If this fails, the next trimming does it.
        _ = self.remove_forgotten_cuts();
        // If this fails, they go with the next scope or when they expire.
        _ = self.forget_last_writes();
        // If this fails, they go with the next period.
        _ = self.remove_footprints_of(&aged);
        Ok(())
    }

    /// Removes `rows` and leaves the heads as they are, as a bug or a damaged disk might. Only repair brings them back.
    pub fn lose_rows(&self, rows: BTreeSet<RowKey>) -> Result<()> {
        let mut changes = Changes::new(&self.shared);
        rows.iter()
            .try_for_each(|key| changes.add(*key, Document::default()))?;
        let mut publisher = Publisher::begin(&self.pipeline, Size::Large);
        publisher.staged.plan.lost = rows;
        publisher.merge(&changes.into_runs()?, Version::PENDING)?;
        publisher.finish(Terms::default(), |_, _| Ok(())).map(drop)
    }
}
