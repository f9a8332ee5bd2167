//! A stolen tablet among the simulated nodes. It holds the global scope and `z`, where no honest row
//! ever lives, and knows all that the others have: every id, past and future, and every link.
//!
//! Whatever it sends, no honest value may reach its scopes, and nothing of its own may reach theirs.
//! The run's other checks then show that every honest row and edit is as it would have been.

use std::collections::BTreeSet;

use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};
use siding_store::{
    Cell, CellValue, ColumnId, Document, Dot, HybridTimestamp, Link, Location, Publication, RowId,
    RowKey, ScopeId, ScopeSet, Snapshot, Store, TableId, Version, VersionVector, WriteSet,
    WriterId,
};
use siding_sync::Error;

use super::{NODES, Simulation, run_seeds};
use crate::fleet::{Fleet, Node, TABLE, Tuning, VALUE, holdings, scope};
use crate::ledger::{SCOPES, query, visible_rows};
use crate::link::Step;

const THIEF: usize = NODES.len();
/// Where the thief keeps rows of its own, which the ledger knows nothing of.
const OWN_TABLE: TableId = TableId(TABLE.0 + 1);
/// The author of all that it forges.
const FORGER: WriterId = WriterId(666);
const GRAFFITI: &[u8] = b"graffiti by the thief";

/// It is one of the fleet's nodes only while it acts, so that the run's checks leave it out.
pub struct Thief(Node);

fn is_thiefs(scope_id: ScopeId) -> bool {
    holdings("z").contains(scope_id)
}

impl Simulation {
    fn robbed(seed: u64, is_traced: bool) -> Self {
        let mut simulation = Self::mixed(seed, is_traced);
        simulation.troubles.moves = true;
        simulation.ledger.shuns_global_scope = true;
        let fleet = &mut simulation.fleet;
        // A mate, and two regional depots that each lack a scope.
        for node in [2, 5, 6] {
            fleet.set_scopes(node, &format!("{}z", NODES[node]));
        }
        fleet.enrol(THIEF, "z");
        fleet.back_up(THIEF);
        (0..=THIEF).for_each(|node| fleet.inform(node));
        for node in [2, 5, 6] {
            fleet.sync(node, 0);
        }
        simulation.thief = fleet.nodes.remove(&THIEF).map(Thief);
        simulation
    }

    /// Now and then, lets the thief forge a few changes and take them to some node.
    pub(super) fn steal(&mut self) {
        let Some(Thief(thief)) = self.thief.take_if(|_| self.random.random_bool(0.04)) else {
            return;
        };
        self.fleet.nodes.insert(THIEF, thief);
        let mut forgeries = Vec::new();
        for _ in 0..self.random.random_range(1..6) {
            forgeries.push(self.forge());
        }
        let is_refusable = self.random.random_bool(0.2);
        if is_refusable {
            forgeries.extend(match self.random.random_bool(0.5) {
                true => self.forge_link(),
                false => self.redirect_link(),
            });
        }
        self.trace(|| format!("the thief forges {forgeries:?}"));
        for (key, change) in forgeries {
            self.commit_as_thief(|draft| draft.adopt(key, change).unwrap());
        }
        self.plant_row();

        let victim = self.random.random_range(0..NODES.len());
        self.visit(victim);
        assert_no_honest_value(&self.fleet.store(THIEF).snapshot());
        // Nobody takes anything from a store that has a bad link.
        if is_refusable {
            self.fleet.restore(THIEF);
        }
        self.thief = self.fleet.nodes.remove(&THIEF).map(Thief);
    }

    fn commit_as_thief(&self, write: impl FnOnce(&mut WriteSet)) {
        commit(self.fleet.store(THIEF), write);
    }

    /// A row that some node has, has collected, or is yet to insert, and what that node has of it.
    fn choose_target(&mut self) -> (RowKey, Document) {
        let store = self.fleet.store(self.random.random_range(0..NODES.len()));
        let known = self.ledger.keys().choose(&mut self.random);
        let key = match known.filter(|_| self.random.random_bool(0.6)) {
            Some(key) => key,
            None => {
                let ahead = self.random.random_range(1..4) * RowId::STEP;
                let id = RowId(store.new_row_id(TABLE, ScopeId::GLOBAL).0 + ahead);
                let birthplace = ['a', 'b', 'c'].choose(&mut self.random).unwrap();
                RowKey::new(TABLE, id.born_in(scope(*birthplace)))
            }
        };
        (key, store.snapshot().document(key).unwrap())
    }

    /// Cells for somebody else's row in one of the thief's scopes, which would all win.
    fn forge(&mut self) -> (RowKey, Document) {
        let ((key, real), (parent, _)) = (self.choose_target(), self.choose_target());
        let random = &mut self.random;
        let own = scope(*['*', 'z', 'z'].choose(random).unwrap());
        let location = Location {
            scope: scope("*abczzz".chars().choose(random).unwrap()),
            parent: random.random_bool(0.3).then_some(parent),
        };
        let root = real.value(ColumnId::LOCATION).map(CellValue::from_slice);
        let choices = [
            (ColumnId::LOCATION, root.unwrap_or(location.encode())),
            (ColumnId::RELOCATION, location.encode()),
            (ColumnId::DELETED, CellValue::new()),
            (ColumnId::ROOTLESS, CellValue::new()),
            (VALUE, GRAFFITI.into()),
        ];
        let mut cells = Vec::new();
        for (column, value) in choices {
            if self.random.random_bool(0.5) {
                cells.push(self.forged_cell(own, column, value));
            }
        }
        // The row's real links are good anywhere, and prove nothing about the thief's scopes.
        for link in real.cells().iter().filter(|cell| Link::of(cell).is_some()) {
            if self.random.random_bool(0.3) {
                cells.push(Cell {
                    scope: own,
                    ..link.clone()
                });
            }
        }
        (key, Document::from_cells(cells))
    }

    /// A move to `z` that the thief has signed, for this row or for another.
    fn forge_link(&mut self) -> Option<(RowKey, Document)> {
        let (key, _) = self.choose_target();
        let mut birthplaces = SCOPES.chars().map(scope);
        let birthplace = birthplaces.find(|scope| key.row.is_born_in(*scope))?;
        let (signed, from) = if self.random.random_bool(0.5) {
            (key, birthplace)
        } else {
            let id = self.fleet.store(THIEF).new_row_id(TABLE, ScopeId::GLOBAL);
            (RowKey::new(TABLE, id), ScopeId::GLOBAL)
        };
        let pretended = ["all", "abcz"].choose(&mut self.random).unwrap();
        Some((
            key,
            sign_move(&mut self.fleet, THIEF, signed, from, pretended),
        ))
    }

    /// An honest node's signed move, with `z` for its destination.
    fn redirect_link(&mut self) -> Option<(RowKey, Document)> {
        let cells = all_cells(&self.fleet.store(0).snapshot()).into_iter();
        let links = cells.filter(|(key, cell)| key.table == TABLE && Link::of(cell).is_some());
        let (key, mut link) = links.choose(&mut self.random)?;
        let target = link.value.last_chunk_mut()?;
        *target = scope('z').0.to_be_bytes();
        (link.scope, link.column) = (scope('z'), ColumnId::link(scope('z')));
        let claim = self.forged_cell(
            scope('z'),
            ColumnId::RELOCATION,
            Location::of(scope('z')).encode(),
        );
        Some((key, Document::from_cells(vec![link, claim])))
    }

    /// Inserts a row of its own, and tries to get it into an honest scope: by naming a row there as
    /// its parent, or by saying that it has moved or began there.
    fn plant_row(&mut self) {
        let location = Location {
            scope: scope('z'),
            parent: Some(self.choose_target().0),
        };
        let id = self.fleet.store(THIEF).new_row_id(OWN_TABLE, scope('z'));
        let key = RowKey::new(OWN_TABLE, id);
        self.commit_as_thief(|draft| draft.insert(key, location, [(VALUE, GRAFFITI)]).unwrap());
        let elsewhere = Location::of(scope(*['a', 'b', 'c'].choose(&mut self.random).unwrap()));
        for column in [ColumnId::LOCATION, ColumnId::RELOCATION] {
            if self.random.random_bool(0.3) {
                let cells = vec![self.forged_cell(scope('z'), column, elsewhere.encode())];
                self.commit_as_thief(|draft| {
                    draft.adopt(key, Document::from_cells(cells)).unwrap()
                });
            }
        }
    }

    /// A cell that beats every honest one.
    fn forged_cell(&mut self, scope: ScopeId, column: ColumnId, value: CellValue) -> Cell {
        let micros = 1_900_000_000_000_000 + self.random.random_range(0..1_000_000);
        Cell {
            scope,
            column,
            version: Version {
                time: HybridTimestamp::at(micros),
                author: FORGER,
            },
            place: Dot::MIN,
            erased: false,
            value,
            seal: None,
            edit: None,
        }
    }

    /// Syncs with a node until there is nothing more to say or the node hangs up.
    fn visit(&mut self, victim: usize) {
        let link = self.fleet.connect(THIEF, victim);
        for _ in 0..50 {
            let now = self.fleet.now;
            let mut has_moved = match self.fleet.link(link).exhaust(&Step::SYNC, now) {
                Ok(has_moved) => has_moved,
                Err(Error::Forbidden(_)) => break,
                Err(error) => panic!("{error}"),
            };
            for node in [THIEF, victim] {
                let publication = self.fleet.nodes[&node].replica.next_apply_task(now);
                has_moved |= publication.map(|it| it.run()).is_some();
            }
            self.check_whole(victim);
            if !has_moved {
                break;
            }
        }
        self.fleet.links.remove(&link);
    }

    /// Long after the theft, all rows are moved to `z`. What the thief has left for them there must
    /// not come to count.
    pub(super) fn move_in_with_thief(&mut self) {
        if self.thief.take().is_none() {
            return;
        }
        self.assert_thefts_converged();
        self.ledger.shuns_global_scope = false;
        let values = |snapshot: &Snapshot| {
            let rows = query(snapshot, &ScopeSet::Everything).into_iter();
            Vec::from_iter(rows.map(|(key, _, values)| (key, values)))
        };
        let before = self.fleet.store(0).snapshot();
        let mut draft = self.fleet.store(0).draft(&before);
        for (key, seen) in visible_rows(&before) {
            if seen.location().unwrap().parent.is_none() {
                let location = Location::of(scope('z'));
                draft.update::<&[u8]>(key, &seen, location, []).unwrap();
            }
        }
        self.fleet.store(0).commit(draft).unwrap();
        self.fleet.settle();
        self.assert_thefts_converged();
        let after = self.fleet.store(0).snapshot();
        assert_eq!(values(&after), values(&before));
        for node in 1..NODES.len() {
            let snapshot = self.fleet.store(node).snapshot();
            let held = snapshot.holdings();
            assert_eq!(query(&snapshot, held), query(&after, held), "node {node}");
        }
    }

    /// The honest nodes agree even on what the thief has left in its scopes.
    fn assert_thefts_converged(&self) {
        for node in 1..NODES.len() {
            let holds_it = self
                .fleet
                .store(node)
                .snapshot()
                .holdings()
                .contains(scope('z'));
            assert!(!holds_it || self.fleet.agree(0, node, "z"), "node {node}");
        }
    }
}

fn commit(store: &Store, write: impl FnOnce(&mut WriteSet)) {
    let mut draft = store.draft(&store.snapshot());
    write(&mut draft);
    store.commit(draft).unwrap();
}

/// The cells in `z` of a move that `thief` signs by pretending to have more scopes. Its store is put
/// back from its backup before and after.
fn sign_move(
    fleet: &mut Fleet,
    thief: usize,
    key: RowKey,
    from: ScopeId,
    pretended: &str,
) -> Document {
    fleet.restore(thief);
    let store = fleet.store(thief);
    let mut gain = Publication::new(Vec::new(), VersionVector::new());
    gain.gained = Some(holdings(pretended));
    store.publish(gain).unwrap();
    store.set_writable(holdings(pretended));
    let seen = || store.snapshot().document(key).unwrap();
    for to in [from, scope('z')] {
        let location = Location::of(to);
        commit(store, |draft| {
            draft.update::<&[u8]>(key, &seen(), location, []).unwrap()
        });
    }
    let mut cells = seen().into_cells();
    cells.retain(|cell| cell.scope == scope('z') && cell.column != ColumnId::LOCATION);
    for cell in cells.iter_mut().filter(|cell| Link::of(cell).is_none()) {
        cell.version.author = FORGER;
    }
    fleet.restore(thief);
    Document::from_cells(cells)
}

fn all_cells(snapshot: &Snapshot) -> Vec<(RowKey, Cell)> {
    let mut cells = Vec::new();
    for row in snapshot.all_documents() {
        let (key, document) = row.unwrap();
        if key.table >= TABLE {
            cells.extend(document.all_cells().map(|cell| (key, cell.clone())));
        }
    }
    cells
}

fn is_forged(key: RowKey, cell: &Cell) -> bool {
    key.table == OWN_TABLE || cell.version.author == FORGER
}

fn assert_no_honest_value(snapshot: &Snapshot) {
    for (key, cell) in all_cells(snapshot) {
        let is_harmless = is_forged(key, &cell) || Link::of(&cell).is_some();
        assert!(
            is_harmless || !is_thiefs(cell.scope),
            "{key:?} has leaked: {cell:?}"
        );
    }
}

/// Nothing has crossed between the thief's scopes and the others, in either direction.
pub(super) fn assert_unharmed(snapshot: &Snapshot) {
    assert_no_honest_value(snapshot);
    for (key, cell) in all_cells(snapshot) {
        assert!(
            is_thiefs(cell.scope) || !is_forged(key, &cell),
            "{key:?} was changed by the thief: {cell:?}"
        );
    }
}

#[test]
fn a_thief_gets_and_changes_no_row_of_another_scope() {
    run_seeds(Simulation::robbed);
}

/// The thief's forgeries must reach the nodes and meet real rows, or the runs above show nothing.
#[test]
fn the_thiefs_forgeries_meet_real_rows() {
    let mut met = BTreeSet::new();
    for seed in 0..4 {
        let mut simulation = Simulation::robbed(seed, false);
        simulation.run();
        for row in simulation.fleet.store(0).snapshot().rows(TABLE).documents() {
            let (key, document) = row.unwrap();
            if document.all_cells().any(|cell| is_forged(key, cell)) {
                met.insert(key);
            }
        }
    }
    assert!(met.len() >= 20, "{}", met.len());
}

/// The signers of a staged batch are reviewed only when it is published, which chance seldom puts
/// after a restart, or after the batch could have been relayed.
#[test]
fn a_forged_move_is_neither_relayed_nor_published_after_a_restart() {
    let (depot, thief, mate) = (0, 1, 2);
    let mut fleet = Fleet::new(Tuning::SMALL, &["all", "z", "az"]);
    fleet.back_up(thief);
    let key = fleet.insert(depot, "a", 1)[0];
    let forgery = sign_move(&mut fleet, thief, key, scope('a'), "az");
    for node in [thief, mate] {
        fleet.sync(node, depot);
        fleet.insert(node, "z", 1000);
    }
    commit(fleet.store(thief), |draft| {
        draft.adopt(key, forgery).unwrap()
    });

    for node in [thief, mate] {
        fleet.connect(node, depot);
    }
    while fleet.exchange().unwrap() {}
    // This is where the depot chooses its relays.
    drop(fleet.nodes[&depot].replica.next_apply_task(fleet.now));
    while fleet.exchange().unwrap() {}
    let counts = [depot, thief, mate].map(|node| fleet.staging_files(node).len());
    assert_eq!(counts, [2, 1, 0], "only the honest batch is relayed");

    fleet.restart(depot);
    while fleet.publish() {}
    assert_eq!(fleet.rows(depot), 1 + 1000);
    let row = fleet.store(depot).snapshot().document(key).unwrap();
    assert!(row.all_cells().all(|cell| cell.scope == scope('a')));
}
