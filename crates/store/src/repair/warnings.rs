//! A salvaged node's word to its peers that its snapshots lack some writes, which other nodes may have.
//!
//! A peer that took such a snapshot would show parts of transactions, and pass them on as whole. So it first gets those places
//! elsewhere (`sync/src/apply/losses.rs`). A full depot waits only for the writes of other nodes, whose authors still have them. It
//! then *accepts* the places that it lacks too, and the node warns until each place is either mended or accepted.
//!
//! ```text
//! row: named after the scope, and living in it     a column for each salvage: its `Warning`
//!                                                  ACCEPTED: the places that a full depot lacks too
//! ```
//!
//! A warning is written before the salvaged heads, so no snapshot has those without it. Anybody who holds the scope could write one in
//! another's name. The node therefore goes by a local record, and takes back any warning in its name that says something else.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use siding_crdt::{
    Cell, ColumnId, Document, DotSet, Location, NodeId, RowId, RowKey, ScopeId, ScopeSet, WriterId,
};
use siding_disk::{Error, Result};

use crate::read::snapshot::Snapshot;
use crate::repair::holes::column_of_salvage;
use crate::repair::losses::{LOSSES, shortened};
use crate::store::Store;

/// The local key of the [`Missing`] places.
const MISSING: &[u8] = b"store/missing";
/// The local key of this node's own writers, as far as any of their places have been missing.
const OWN_WRITERS: &[u8] = b"store/writers of missing places";
/// It lies between the columns of the list of losses and those of salvages.
const ACCEPTED: ColumnId = ColumnId(1 << 15);

/// The places of one scope that `node` lacks, and that no full depot is known to lack too.
#[derive(PartialEq, Serialize, Deserialize)]
pub struct Warning {
    pub node: NodeId,
    pub places: DotSet,
    /// The writers of those places that are known to be the node's own.
    pub own_writers: BTreeSet<WriterId>,
}

/// The same for this node, in all scopes.
#[derive(Default, Serialize, Deserialize)]
struct Missing {
    places: DotSet,
    /// Whether some of them may pass for sound, since the salvage could not name all of its holes.
    has_untold_holes: bool,
}

impl Warning {
    /// Whether `key` is that of the warnings of `scope`.
    pub fn is_row(key: RowKey, scope: ScopeId) -> bool {
        key.table == LOSSES && key == row_of(scope)
    }

    /// What a cell of such a row says.
    pub fn of(cell: &Cell) -> Option<Self> {
        let is_warning = cell.column.is_user() && cell.column > ACCEPTED;
        postcard::from_bytes(&cell.value)
            .ok()
            .filter(|_| is_warning)
    }
}

fn row_of(scope: ScopeId) -> RowKey {
    RowKey::new(LOSSES, RowId::named(&[b"warnings", &scope.0.to_be_bytes()]))
}

fn accepted_in(row: &Document) -> DotSet {
    let places = row.value(ACCEPTED).map(postcard::from_bytes);
    places.and_then(Result::ok).unwrap_or_default()
}

fn writers_of(places: &DotSet) -> BTreeSet<WriterId> {
    BTreeSet::from_iter(places.ranges().map(|((_, writer), ..)| writer))
}

fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("places serialise")
}

impl Snapshot {
    /// The row that has the warnings of `scope`.
    pub fn warnings(&self, scope: ScopeId) -> Result<Document> {
        self.row_in(row_of(scope), scope)
    }

    fn scopes_with_warnings(&self) -> Result<BTreeSet<ScopeId>> {
        let mut scopes = BTreeSet::new();
        for row in self.rows(LOSSES).documents() {
            let (key, row) = row?;
            scopes.extend(row.scope().filter(|it| key == row_of(*it)));
        }
        Ok(scopes)
    }

    fn own_writers(&self) -> Result<BTreeSet<WriterId>> {
        let stored = self.local(OWN_WRITERS)?;
        let writers = stored.and_then(|it| postcard::from_bytes(&it).ok());
        Ok(writers.unwrap_or_default())
    }

    fn missing(&self) -> Result<Missing> {
        let stored = self.local(MISSING)?;
        let missing = stored.and_then(|it| postcard::from_bytes(&it).ok());
        Ok(missing.unwrap_or_default())
    }
}

impl Store {
    /// For a salvage that has lost the writes at `places`, before it publishes its heads.
    pub(super) fn warn_of(
        &self,
        places: &DotSet,
        own_writers: &BTreeSet<WriterId>,
        are_holes_told: bool,
    ) -> Result<()> {
        let snapshot = self.snapshot();
        if places.is_empty() || *snapshot.holdings() == ScopeSet::Everything {
            return Ok(());
        }
        let (mut draft, mut writers) = (self.draft(&snapshot), snapshot.own_writers()?);
        writers.extend(&writers_of(places) & own_writers);
        draft.skip_gate();
        draft.put_local(OWN_WRITERS, &encode(&writers));
        self.commit(draft)?;

        let mut missing = snapshot.missing()?;
        missing.places.insert_all(places);
        missing.has_untold_holes |= !are_holes_told;
        self.state_missing(&missing)
    }

    /// Brings the warnings up to date after a merge into `before`. Unless that `may_have_mended` holes, only its heads matter.
    pub(super) fn review_warnings(&self, before: &Snapshot, may_have_mended: bool) -> Result<()> {
        let now = self.snapshot();
        if !now.has_had_losses() {
            return Ok(());
        } else if *now.holdings() == ScopeSet::Everything {
            return self.accept_losses(&now);
        }
        let mut missing = now.missing()?;
        let spans = missing.places.spans();
        if !may_have_mended && now.covered_part(&spans)? == before.covered_part(&spans)? {
            return Ok(());
        }
        let mut places = now.still_missing(missing.places, !missing.has_untold_holes)?;
        for scope in places.scopes() {
            places.remove_all(&accepted_in(&now.warnings(scope)?));
            if !now.holdings().contains(scope) && before.holdings().contains(scope) {
                places.remove_all(&places.part_in(scope, usize::MAX));
            }
        }
        missing.has_untold_holes &= !places.is_empty();
        missing.places = places;
        self.state_missing(&missing)
    }

    /// Has the local record say `missing`, and the warnings in this node's name too.
    fn state_missing(&self, missing: &Missing) -> Result<()> {
        let (snapshot, own_column) = (self.snapshot(), column_of_salvage(self)?);
        if missing.places != snapshot.missing()?.places {
            let mut draft = self.draft(&snapshot);
            draft.skip_gate();
            draft.put_local(MISSING, &encode(missing));
            self.commit(draft)?;
        }
        for scope in &snapshot.scopes_with_warnings()? | &missing.places.scopes() {
            let (row, node) = (snapshot.warnings(scope)?, self.node());
            let is_own = |cell: &&Cell| Warning::of(cell).is_some_and(|it| it.node == node);
            let own = row.cells().iter().filter(is_own);
            let mut columns = BTreeSet::from_iter(own.map(|it| it.column));
            let places = shortened(missing.places.part_in(scope, usize::MAX));
            columns.extend((!places.is_empty()).then_some(own_column));
            let mut cells = Vec::new();
            for column in columns {
                let places = (column == own_column).then(|| places.clone());
                let places = places.unwrap_or_default();
                let own_writers = &writers_of(&places) & &snapshot.own_writers()?;
                let value = encode(&Warning {
                    node,
                    places,
                    own_writers,
                });
                cells.extend((row.value(column) != Some(&value)).then_some((column, value)));
            }
            self.write_warnings(&snapshot, scope, cells)?;
        }
        Ok(())
    }

    /// A full depot's part.
    fn accept_losses(&self, snapshot: &Snapshot) -> Result<()> {
        for scope in snapshot.scopes_with_warnings()? {
            let row = snapshot.warnings(scope)?;
            let (mut accepted, mut has_news) = (accepted_in(&row), false);
            for mut warning in row.cells().iter().filter_map(Warning::of) {
                warning.places.remove_all(&accepted);
                let lacking = snapshot.vacant_part(&warning.places.part_in(scope, usize::MAX))?;
                accepted.insert_all(&lacking);
                has_news |= !lacking.is_empty();
            }
            if has_news {
                let cells = vec![(ACCEPTED, encode(&shortened(accepted)))];
                self.write_warnings(snapshot, scope, cells)?;
            }
        }
        Ok(())
    }

    fn write_warnings(
        &self,
        snapshot: &Snapshot,
        scope: ScopeId,
        cells: Vec<(ColumnId, Vec<u8>)>,
    ) -> Result<()> {
        if cells.is_empty() {
            return Ok(());
        }
        let (seen, mut draft) = (snapshot.warnings(scope)?, self.draft(snapshot));
        draft.skip_gate();
        // A warning that went ahead of its snapshot would pass for heeded.
        draft.depend_on_everything();
        let drafted = draft.update(row_of(scope), &seen, Location::of(scope), cells);
        match drafted.and_then(|()| self.commit(draft)) {
            // The node can only hand that scope over.
            Ok(_) | Err(Error::OutOfScope(_)) => Ok(()),
            Err(error) => Err(error),
        }
    }
}
