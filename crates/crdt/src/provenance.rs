//! Which scopes a row has really lived in, judged from the row alone.
//!
//! Sync lets a tablet write only in its own scopes. But forwarding carries cells between a row's
//! fragments, so a stolen tablet could try to reach a row elsewhere by inventing a fragment for it:
//!
//! ```text
//! Row R is inserted in scope B. A thief who holds only A sends cells of R in A, before or after R
//! arrives. If they counted, they would be forwarded to R as late edits, or their location would
//! fetch R for the thief to read.
//! ```
//!
//! A fragment therefore counts only if it is *proven*, in one of two ways:
//!
//! - the row's id says that it [was born](crate::RowId::is_born_in) in that scope; or
//! - the row has a [`Link`] to that scope with a chain of signed moves, which starts where the row
//!   was born or with a depot's word. Whoever signs a move must have the right to both its scopes.
//!
//! Nothing depends on who sent the cells, on the order of their arrival or on the scopes that this
//! node holds. Unproven cells are not refused, because they may be an honest edit to a row that
//! this node has lost. They are stored and synced like any others, but no query sees them, and
//! nothing is copied from or to them. They count once repair brings their proof back. If instead the
//! row enters their scope only now, they were written too early to be honest, and are discarded.
//!
//! Sync checks the signatures and the signers' rights as links arrive, so every stored link is good.
//!
//! 0.1.0 signed no moves. For its rows, the proof of a move is a link in the fragment that the row came
//! from, where only a node with that scope can have written it. See [`follow_unsigned_links`].

use std::collections::BTreeSet;

use smallvec::SmallVec;

use crate::bytes::Reader;
use crate::departure::Departure;
use crate::document::location::Location;
use crate::document::signature::{NodeKey, Signature};
use crate::document::{Cell, CellValue, Document};
use crate::ids::{ColumnId, FleetId, NodeId, RowKey, ScopeId, ScopeSet, TableId, WriterId, digest};
use crate::stamp::{Dot, HybridTimestamp, Version};

const SCOPE_LEN: usize = 8;
const MOVE_LEN: usize = 32 + 64 + SCOPE_LEN;
const CARRY_LEN: usize = 2 * SCOPE_LEN;
/// A birthmark is short. So a thief gets no more tries at passing a foreign row for one of its region than it has periods anyway.
const CARRIED_WEEKS_MAX: u16 = 104;

/// Whether the row `key` may go to `to` with no signature, if it was born in `from`.
fn is_carry(key: RowKey, from: ScopeId, to: ScopeId) -> bool {
    let weeks = to.week().0.wrapping_sub(from.week().0);
    key.row.is_born_in(from)
        && from.shares_region_with(to)
        && (1..=CARRIED_WEEKS_MAX).contains(&weeks)
}

/// The value of a [link cell](ColumnId::link): a scope that the row was moved to, and the proof.
///
/// ```text
/// | scope: 8 | (signer: 32 | signature: 64 | scope: 8)* |
/// ```
///
/// Each signer vouches for the step from the scope before it to the scope after it, and the last
/// scope is the link's target. A link without signatures proves nothing, and only records that the
/// row has moved.
///
/// A row that is carried to a later [period](crate::Week) of the region where it was born needs no signature, since whoever may
/// write there may write where it was born too. Its link is `| the period of its birth: 8 | target: 8 |`.
#[derive(Clone, Copy)]
pub struct Link<'a>(&'a [u8]);

/// One step of a [`Link`].
#[derive(Clone, Copy)]
pub struct SignedMove {
    /// [`ScopeId::DEPOTS`] if the signer is a depot, which vouches for all that came before.
    pub from: ScopeId,
    /// The scope that the row entered.
    pub to: ScopeId,
    /// The move counts only if this node may write in both scopes.
    pub signer: NodeId,
    signature: Signature,
}

impl SignedMove {
    /// Whether the signature is good for the row `key`.
    pub fn is_authentic(&self, fleet: FleetId, key: RowKey) -> bool {
        let message = signed_message(fleet, key, self.from, self.to);
        self.signature.is_by(self.signer, &message)
    }
}

fn signed_message(fleet: FleetId, key: RowKey, from: ScopeId, to: ScopeId) -> [u8; 32] {
    let (from, to) = (from.0.to_be_bytes(), to.0.to_be_bytes());
    digest("move", &[&fleet.0, &key.to_bytes(), &from, &to])
}

impl<'a> Link<'a> {
    /// The link that `cell` holds, if it is one and has a link's length.
    #[inline]
    pub fn of(cell: &'a Cell) -> Option<Self> {
        let length = cell.value.len();
        let is_link =
            cell.column.is_link() && (length % MOVE_LEN == SCOPE_LEN || length == CARRY_LEN);
        is_link.then_some(Self(&cell.value))
    }

    /// The steps, from the first to the one that reaches the target.
    pub fn moves(self) -> impl Iterator<Item = SignedMove> + use<'a> {
        let mut from = self.start();
        let mut reader = Reader(&self.0[SCOPE_LEN..]);
        std::iter::from_fn(move || {
            let step = SignedMove {
                from,
                signer: NodeId(reader.array()?),
                signature: Signature::from_bytes(reader.array()?),
                to: ScopeId(reader.u64()?),
            };
            from = step.to;
            Some(step)
        })
    }

    /// The node on whose word alone the chain begins: a depot, or one that says that it found the row
    /// in the global scope. Each later signer needed the right to a scope that the row had reached.
    pub fn sponsor(self) -> Option<NodeId> {
        let is_opening =
            |step: &SignedMove| [ScopeId::DEPOTS, ScopeId::GLOBAL].contains(&step.from);
        self.moves()
            .filter(is_opening)
            .last()
            .map(|step| step.signer)
    }

    /// The scope that the row was moved to.
    #[inline]
    pub fn target(self) -> ScopeId {
        let bytes = self.0.last_chunk().expect("a link ends with a scope");
        ScopeId(u64::from_be_bytes(*bytes))
    }

    fn start(self) -> ScopeId {
        let bytes = self.0.first_chunk().expect("a link begins with a scope");
        ScopeId(u64::from_be_bytes(*bytes))
    }

    #[inline]
    fn is_proof(self) -> bool {
        self.0.len() > SCOPE_LEN
    }

    /// Links have only two versions, so that nobody can overwrite a proof with anything but another.
    fn version(self) -> Version {
        Version {
            time: HybridTimestamp::at(1 + u64::from(self.is_proof())),
            author: WriterId::MIN,
        }
    }

    /// This link as a new cell of the fragment `scope`.
    pub fn to_cell(self, scope: ScopeId) -> Cell {
        Cell {
            scope,
            column: ColumnId::link(self.target()),
            version: self.version(),
            place: Dot::PENDING,
            erased: false,
            value: CellValue::from_slice(self.0),
            seal: None,
            edit: None,
        }
    }
}

/// A cell of the fragment `scope` that records, without proof, that the row has lived in `target`.
#[inline]
pub fn unsigned_link(scope: ScopeId, target: ScopeId) -> Cell {
    Link(&target.0.to_be_bytes()).to_cell(scope)
}

/// Whether no honest node can have written this cell of the row `key`, whatever else it had.
#[inline]
pub fn is_forged(key: RowKey, cell: &Cell) -> bool {
    if cell.edit.is_some() {
        return key.table < TableId::FIRST_USER || !cell.column.is_user();
    }
    if key.table < TableId::FIRST_USER {
        return false;
    }
    if cell.column == ColumnId::LOCATION {
        return Location::decode(&cell.value).is_none_or(|root| !key.row.is_born_in(root.scope));
    }
    if !cell.column.is_link() {
        return false;
    }
    let Some(link) = Link::of(cell) else {
        return true;
    };
    let is_well_formed = cell.column == ColumnId::link(link.target())
        && cell.version == link.version()
        && !cell.erased;
    let is_anchored = link.start() == ScopeId::DEPOTS || key.row.is_born_in(link.start());
    if link.0.len() == CARRY_LEN {
        return !is_well_formed || !is_carry(key, link.start(), link.target());
    }
    !is_well_formed || (link.is_proof() && !is_anchored)
}

/// Whether the row's id alone proves a fragment in `scope`.
///
/// A row that was born in the global scope has been on every node of that time. Sync keeps later
/// ones out (`sync/src/staging/late_edits.rs`).
/// The node's own tables have ids that say nothing, and their rows are never forwarded.
#[inline]
pub fn needs_no_link(key: RowKey, scope: ScopeId) -> bool {
    key.table < TableId::FIRST_USER
        || key.row.is_born_in(scope)
        || key.row.is_born_in(ScopeId::GLOBAL)
}

/// Adds to `proven` each scope that links lead to from there or from the birthplace, among the `cells` of a row of 0.1.0.
///
/// If they lead to a scope where the row is not known here, it may have gone on from there to any other. Each
/// fragment with a location is then believed, as 0.1.0 did. A node that holds everything is in that position only if
/// 0.1.0 forgot the row's first fragment. A root that was written in its stead has no author, and knows too little of the past.
fn follow_unsigned_links(key: RowKey, cells: &[&Cell], proven: &mut SmallVec<[ScopeId; 8]>) {
    let located = cells.iter().filter(|cell| cell.column.is_location());
    let located = BTreeSet::from_iter(located.map(|cell| cell.scope));
    let links = cells
        .iter()
        .filter_map(|cell| Some((cell.scope, Link::of(cell)?.target())));
    let links = BTreeSet::from_iter(links);

    let is_root = |it: &&&Cell| it.column == ColumnId::LOCATION && key.row.is_born_in(it.scope);
    let root = cells.iter().find(is_root);
    let root = root.filter(|root| root.version.author != WriterId::MIN);
    let birthplace = root.map(|root| &root.scope);
    let mut reached = BTreeSet::from_iter(proven.iter().chain(birthplace).copied());
    let mut waiting = Vec::from_iter(reached.iter().copied());
    while let Some(from) = waiting.pop() {
        for (_, to) in links.range((from, ScopeId(0))..=(from, ScopeId(u64::MAX))) {
            if reached.insert(*to) {
                waiting.push(*to);
            }
        }
    }
    if birthplace.is_none() || !reached.is_subset(&located) {
        reached.extend(located);
    }
    proven.extend(reached);
}

impl Document {
    /// A link to `scope` from any fragment, which proves that the row was moved there.
    #[inline]
    pub fn proof_of(&self, scope: ScopeId) -> Option<Link<'_>> {
        self.proofs().find(|link| link.target() == scope)
    }

    /// How this row left the global scope, if it has since lived in none of
    /// `scopes`, as far as is known here.
    pub fn departure_from(&self, scopes: &ScopeSet) -> Option<Departure> {
        let departure = Departure::of(self)?;
        let is_theirs = |scope: ScopeId| scope != ScopeId::GLOBAL && scopes.contains(scope);
        let has_been_theirs = self.scopes_visited().any(is_theirs);
        (!has_been_theirs && self.scope() != Some(ScopeId::GLOBAL)).then_some(departure)
    }

    /// The scopes where this row is known to have lived, with repeats.
    #[inline]
    pub fn scopes_visited(&self) -> impl Iterator<Item = ScopeId> {
        let links = self.cells().iter().filter_map(Link::of);
        let fragments = self.fragments().map(|fragment| fragment[0].scope);
        fragments.chain(links.map(Link::target))
    }

    /// Whether `cell` is a write that this row's fragment lacks.
    #[inline]
    pub fn lacks(&self, cell: &Cell) -> bool {
        !self.has_fragment(cell.scope) || self.is_news_in(cell.scope, cell)
    }

    #[inline]
    fn proofs(&self) -> impl Iterator<Item = Link<'_>> {
        self.all_cells()
            .filter_map(Link::of)
            .filter(|link| link.is_proof())
    }

    /// Sets the unproven fragments aside, and takes back those that have been proven since. It must
    /// be called after the row's cells have changed, and before anything is concluded from them.
    #[inline]
    pub fn review_fragments(&mut self, key: RowKey) {
        self.review_fragments_with(key, Self::EMPTY);
    }

    /// The same for a change that is to be merged into `stored`, whose links count too.
    pub fn review_fragments_with(&mut self, key: RowKey, stored: &Self) {
        let is_plain = !self.has_fragments()
            && !self.has_unproven_cells()
            && self
                .cells()
                .first()
                .is_none_or(|cell| needs_no_link(key, cell.scope));
        if is_plain {
            return;
        }
        let links = self.proofs().chain(stored.proofs());
        let mut linked = SmallVec::<[ScopeId; 8]>::from_iter(links.map(Link::target));
        if key.row.is_of_format_2() {
            let cells = Vec::from_iter(self.all_cells().chain(stored.all_cells()));
            follow_unsigned_links(key, &cells, &mut linked);
        }
        linked.sort_unstable();
        self.partition(|scope| linked.binary_search(&scope).is_ok() || needs_no_link(key, scope));
    }

    /// Removes the unproven cells in each scope that `change` is the first to move the row to. They
    /// would otherwise start to count, perhaps long after their thief was revoked. `is_new` tells
    /// the change's cells that this node has never had from those that it has lost.
    ///
    /// If some node gets such cells only after the move, repair brings them back to all. They then
    /// do no more than their thief could have done at that time.
    pub fn discard_premature_cells<E>(
        &mut self,
        change: &Self,
        mut is_new: impl FnMut(&Cell) -> Result<bool, E>,
    ) -> Result<(), E> {
        if !self.has_unproven_cells() && self.scopes().all(|scope| self.has_fragment(scope)) {
            return Ok(());
        }
        for cell in change.cells() {
            let Some(link) = Link::of(cell).filter(|link| link.is_proof()) else {
                continue;
            };
            let scope = link.target();
            if self.has_fragment(scope) || !is_new(cell)? {
                continue;
            }
            // A row that was lost here may be coming back to a scope where it had honest edits. It
            // then has no root, and only its first entry would bring a copy of that.
            let is_first_entry = self.has_root()
                || match change.cell_in(scope, ColumnId::LOCATION) {
                    Some(root) => is_new(root)?,
                    None => false,
                };
            if is_first_entry {
                self.retain(|cell| cell.scope != scope);
            }
        }
        Ok(())
    }

    /// Joins two versions of a row that have both come from `base`. A plain join would bring back
    /// the premature cells that only one of them has discarded.
    #[inline]
    pub fn join_since(&mut self, mut other: Self, base: &Self) {
        for old in base.unproven_part().all_cells() {
            let is_kept = |row: &Self| row.all_cells().any(|cell| cell == old);
            if !is_kept(self) || !is_kept(&other) {
                self.retain(|cell| cell != old);
                other.retain(|cell| cell != old);
            }
        }
        self.join(other);
    }

    /// Whether the row's cells may be copied into `scope`. Otherwise a tablet could put its rows
    /// into any scope by saying that they have gone there.
    #[inline]
    pub fn may_enter(&self, scope: ScopeId) -> bool {
        // The location there may have been collected.
        let has_died_there = self.cell_in(scope, ColumnId::DELETED).is_some();
        self.location_cell_in(scope).is_some() || has_died_there || self.proof_of(scope).is_some()
    }
}

/// This node, as the signer of the moves that it makes.
#[derive(Clone, Copy)]
pub struct Mover<'a> {
    pub key: &'a NodeKey,
    pub fleet: FleetId,
    pub holdings: &'a ScopeSet,
}

impl Mover<'_> {
    /// The link for the fragment `to` of a row that this node moves there from a scope that it holds.
    pub fn link(self, key: RowKey, row: &Document, to: ScopeId) -> Cell {
        if let Some(link) = row.proof_of(to) {
            return link.to_cell(to);
        }
        let root = row.value(ColumnId::LOCATION).and_then(Location::decode);
        if let Some(from) = root.map(|it| it.scope).filter(|it| is_carry(key, *it, to)) {
            return Link([from, to].map(|it| it.0.to_be_bytes()).as_flattened()).to_cell(to);
        }
        // Only a move that is made outside this node's scopes has no chain, and that is refused.
        let Some(mut chain) = self.shortest_chain(key, row, to) else {
            return unsigned_link(to, to);
        };
        let message = signed_message(self.fleet, key, Link(&chain).target(), to);
        chain.extend_from_slice(&self.key.id().0);
        chain.extend_from_slice(self.key.sign(&message).as_bytes());
        chain.extend_from_slice(&to.0.to_be_bytes());
        Link(&chain).to_cell(to)
    }

    /// The shortest proof that the row has lived in some scope that this node holds. A chain
    /// therefore grows only while the row is handed on by nodes that hold nothing earlier in it.
    fn shortest_chain(self, key: RowKey, row: &Document, to: ScopeId) -> Option<Vec<u8>> {
        if *self.holdings == ScopeSet::Everything {
            return Some(ScopeId::DEPOTS.0.to_be_bytes().to_vec());
        }
        let root = row.value(ColumnId::LOCATION).and_then(Location::decode);
        let birthplace = root.map_or(to, |root| root.scope);
        let link = row
            .proofs()
            .filter(|link| self.holdings.contains(link.target()))
            .min_by_key(|link| link.0.len());
        // Any tablet can say that it found a row in the global scope, so a latecomer is not believed.
        let has_better_proof = birthplace == ScopeId::GLOBAL && link.is_some();
        if self.holdings.contains(birthplace) && key.row.is_born_in(birthplace) && !has_better_proof
        {
            return Some(birthplace.0.to_be_bytes().to_vec());
        }
        // The right to a period is the right to all of its region's.
        let is_carried = |link: &Link| link.0.len() == CARRY_LEN;
        link.map(|it| {
            if is_carried(&it) {
                &it.0[..SCOPE_LEN]
            } else {
                it.0
            }
            .to_vec()
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ids::RowId;

    /// The fragments that count of a row that was born in scope 1. Each pair is a fragment, and where its unsigned link leads.
    fn proven(counter: u32, links: &[(u64, u64)]) -> Vec<u64> {
        let key = RowKey::new(TableId::FIRST_USER, RowId::new(1, 1, counter, ScopeId(1)));
        let mut cells = Vec::new();
        for &(from, to) in links {
            let link = unsigned_link(ScopeId(from), ScopeId(to));
            cells.push(Cell {
                column: ColumnId::LOCATION,
                value: Location::of(ScopeId(1)).encode(),
                version: Version {
                    author: WriterId(7),
                    ..link.version
                },
                ..link.clone()
            });
            cells.push(link);
        }
        let mut row = Document::from_cells(cells);
        row.review_fragments(key);
        row.scopes().map(|scope| scope.0).collect()
    }

    #[test]
    fn a_row_goes_unsigned_only_to_the_next_periods_of_the_region_of_its_birth() {
        let period = |region, week| ScopeId::named(region).period(crate::Week(week));
        let key = RowKey::new(TableId::FIRST_USER, RowId::new(1, 1, 0, period("3", 3000)));
        let is_believed = |from: ScopeId, to: ScopeId| {
            let link = [from, to].map(|it| it.0.to_be_bytes());
            !is_forged(key, &Link(link.as_flattened()).to_cell(to))
        };
        assert!(is_believed(period("3", 3000), period("3", 3013)));
        assert!(!is_believed(period("3", 3000), period("4", 3013)));
        assert!(!is_believed(period("4", 3000), period("4", 3013)));
        assert!(!is_believed(period("3", 3000), period("3", 3200)));
        assert!(!is_believed(ScopeId::DEPOTS, period("3", 3013)));
    }

    #[test]
    fn a_move_of_format_2_is_proven_by_the_scope_that_it_left() {
        let moves = [(1, 2), (2, 3), (3, 2)];
        assert_eq!(proven(RowId::OF_FORMAT_2, &moves), [1, 2, 3]);
        assert_eq!(proven(0, &moves), [1]);
    }

    #[test]
    fn a_thief_cannot_link_a_row_of_format_2_to_its_own_scope() {
        assert_eq!(
            proven(RowId::OF_FORMAT_2, &[(1, 2), (2, 1), (9, 1), (9, 9)]),
            [1, 2]
        );
    }

    #[test]
    fn a_row_of_format_2_may_come_through_a_scope_that_is_not_here() {
        assert_eq!(proven(RowId::OF_FORMAT_2, &[(3, 2)]), [3]);
        assert_eq!(proven(RowId::OF_FORMAT_2, &[(1, 2), (3, 2)]), [1, 3]);
    }
}
