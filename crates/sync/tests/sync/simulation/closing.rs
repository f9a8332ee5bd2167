//! Runs in which a table that every node edits is given scopes: its rows are closed, all answer, and they are inserted anew.
//!
//! The rule and the answers stand in for those of `tables/src/derive/closing.rs`. What is tested is what that relies on: an
//! answer never arrives before a write of its node, whatever is held back, relayed or overtaken.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};
use siding_store::{
    Document, Location, RowId, RowKey, ScopeId, Snapshot, Successor, TableId, Version,
};

use super::{NODES, Simulation, run_seeds_with};
use crate::fleet::{TABLE, VALUE, scope};
use crate::ledger::cell_versions;

const EVENTS: usize = 300;
const DEFECTS: TableId = TableId(TABLE.0 + 10);
const RECEIPTS: TableId = TableId(TABLE.0 + 11);
/// It has a row for each node that has answered, and the rule.
const ROLL: TableId = TableId(24);
const RULE: usize = NODES.len();

/// For each transaction's receipt, the defects that it wrote.
type Edits = BTreeMap<RowKey, Vec<(RowKey, Version)>>;

fn roll_row(number: usize) -> RowKey {
    RowKey::new(ROLL, RowId(number as u128))
}

fn has(snapshot: &Snapshot, number: usize) -> bool {
    !snapshot.document(roll_row(number)).unwrap().is_empty()
}

fn defects(snapshot: &Snapshot) -> Vec<(RowKey, Document)> {
    Vec::from_iter(snapshot.rows(DEFECTS).documents().map(Result::unwrap))
}

fn region_of(defect: RowKey) -> ScopeId {
    scope(['a', 'b', 'c'][defect.row.counter() as usize % 3])
}

impl Simulation {
    pub(super) fn closing(seed: u64, is_traced: bool) -> Self {
        let mut simulation = if seed.is_multiple_of(3) {
            Self::collecting(seed, is_traced)
        } else {
            Self::new(seed, is_traced)
        };
        simulation.troubles.lost_rows = false;
        simulation
    }

    pub(super) fn run_closing(&mut self) {
        self.trace(|| format!("{:?}", self.troubles));
        let mut edits = Edits::new();
        for _ in 0..4 {
            self.edit_defects(0, &mut edits);
        }
        self.work_together(2);
        let rule_at = self.random.random_range(0..EVENTS / 2);
        for event in 0..EVENTS {
            let pause = *[20, 20, 2500].choose(&mut self.random).unwrap();
            self.fleet.pass(Duration::from_millis(pause));
            let node = self.random.random_range(0..NODES.len());
            match self.random.random_range(0..100) {
                _ if event == rule_at => self.write_in_roll(0, RULE),
                0..15 => self.edit_defects(node, &mut edits),
                15..25 => _ = self.commit(node),
                25..33 => self.connect(node),
                33..38 => self.disturb_link(),
                38..42 => self.disturb_node(node),
                42..45 => self.fleet.inform(node),
                45..55 => self.publish(node),
                55..65 => {
                    let peers = (0..NODES.len()).choose_multiple(&mut self.random, 2);
                    self.meet(node, &peers);
                }
                _ => self.work_link(),
            }
            if self.troubles.salvages {
                self.trouble_databases();
            }
            self.tend_closed_rows(node);
            self.check_defects(&edits);
        }
        self.heal();
        for _ in 0..2 {
            (0..NODES.len()).for_each(|node| self.tend_closed_rows(node));
            self.heal();
        }
        self.check_defects(&edits);
        let depot = self.fleet.store(0).snapshot();
        for (key, row) in defects(&depot) {
            assert_eq!(row.scope(), Some(region_of(key)), "a row has not moved");
        }
        drop(depot);
        self.finish();
    }

    /// A node that knows the rule leaves closed rows alone.
    fn edit_defects(&mut self, node: usize, edits: &mut Edits) {
        let store = self.fleet.store(node);
        let snapshot = store.snapshot();
        let rights = self.fleet.nodes[&node].membership.roll.lock()[&self.fleet.id(node)].clone();
        let scopes = snapshot.shown_scopes().intersection(&rights.read);
        let (knows_rule, mut rows) = (has(&snapshot, RULE), defects(&snapshot));
        rows.retain(|(_, row)| match row.scope().unwrap() {
            ScopeId::GLOBAL => !knows_rule,
            region => scopes.contains(region),
        });
        let (mut draft, value) = (store.draft(&snapshot), [(VALUE, edits.len().to_be_bytes())]);
        for (key, row) in rows.choose_multiple(&mut self.random, 2) {
            draft
                .update(*key, row, row.location().unwrap(), value)
                .unwrap();
        }
        if !knows_rule {
            let key = RowKey::new(DEFECTS, store.new_row_id(DEFECTS, ScopeId::GLOBAL));
            draft.insert(key, Location::GLOBAL, value).unwrap();
        }
        let home = *self
            .ledger
            .scopes(&scopes)
            .choose(&mut self.random)
            .unwrap();
        let receipt = RowKey::new(RECEIPTS, store.new_row_id(RECEIPTS, home));
        draft.insert(receipt, Location::of(home), value).unwrap();
        let proposal = store.propose(draft).unwrap();
        let mut written = cell_versions(&proposal);
        written.retain(|(key, column), _| key.table == DEFECTS && *column == VALUE);
        edits.insert(
            receipt,
            written
                .into_iter()
                .map(|((key, _), it)| (key, it))
                .collect(),
        );
        store.decide(proposal).unwrap();
    }

    fn write_in_roll(&self, node: usize, number: usize) {
        let store = self.fleet.store(node);
        let mut draft = store.draft(&store.snapshot());
        draft.depend_on_everything();
        draft
            .insert(roll_row(number), Location::GLOBAL, [(VALUE, [1])])
            .unwrap();
        store.commit(draft).unwrap();
    }

    fn tend_closed_rows(&mut self, node: usize) {
        let store = self.fleet.store(node);
        if has(&store.snapshot(), RULE) && !has(&store.snapshot(), node) {
            self.write_in_roll(node, node);
        }
        let snapshot = store.snapshot();
        if node != 0 || !(0..NODES.len()).all(|member| has(&snapshot, member)) {
            return;
        }
        let mut draft = store.draft(&snapshot);
        for (key, row) in defects(&snapshot) {
            if row.scope() == Some(ScopeId::GLOBAL) {
                self.trace(|| format!("{key:?} moves"));
                let successor = Successor {
                    key: snapshot.successors_key(key, region_of(key)).unwrap(),
                    location: Location::of(region_of(key)),
                };
                draft.insert_anew(key, &row, successor, |_| true).unwrap();
            }
        }
        store.commit(draft).unwrap();
    }

    /// Whoever shows a receipt shows each of its defects once, with that write or a later one, if it holds its region.
    fn check_defects(&self, edits: &Edits) {
        for node in (0..NODES.len()).filter(|_| !self.has_released) {
            let snapshot = self.fleet.store(node).snapshot();
            let shown = defects(&snapshot);
            for receipt in snapshot.rows(RECEIPTS).documents() {
                for &(key, version) in &edits[&receipt.unwrap().0] {
                    let mut found = shown.iter().filter(|(it, _)| it.row.is_same_row(key.row));
                    let is_whole = match found.next() {
                        Some((_, row)) => row.cell(VALUE).unwrap().version >= version,
                        None => !snapshot.shown_scopes().contains(region_of(key)),
                    };
                    assert!(found.next().is_none(), "node {node} shows {key:?} twice");
                    // An old disk has forgotten its answer. What it then writes is kept in the deleted row.
                    let is_listed = || {
                        let grave = snapshot.document(key).unwrap();
                        let kept = grave.cell(VALUE).filter(|it| !it.erased);
                        self.troubles.restores && kept.is_some_and(|it| it.version >= version)
                    };
                    assert!(
                        is_whole || is_listed(),
                        "node {node} lacks {version:?} of {key:?}: {:?}",
                        snapshot.document(key)
                    );
                }
            }
        }
    }
}

#[test]
fn a_table_that_is_given_scopes_loses_no_edit_and_tears_nothing() {
    run_seeds_with(Simulation::closing, Simulation::run_closing);
}
