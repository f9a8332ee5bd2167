//! Runs in which rows move, are deleted and are collected, while old disks keep coming back and
//! moving them again.

use rand::Rng;
use rand::seq::IteratorRandom;
use siding_store::{ColumnId, Document};

use super::{EVENTS, NODES, Simulation, run_seeds_with};
use crate::fleet::TABLE;

impl Simulation {
    pub(super) fn moving(seed: u64, is_traced: bool) -> Self {
        let mut simulation = Self::collecting(seed, is_traced);
        simulation.troubles.moves = true;
        simulation.troubles.restores = true;
        simulation
    }

    pub(super) fn run_moving(&mut self) {
        self.trace(|| format!("{:?}", self.troubles));
        for _ in 0..EVENTS / 2 {
            self.fleet.pass(std::time::Duration::from_millis(20));
            let node = self.random.random_range(0..NODES.len());
            match self.random.random_range(0..100) {
                0..45 => _ = self.commit(node),
                45..60 if !self.troubles.lost_rows => self.collect_at_once(node),
                60..66 if node != 0 => self.back_up_or_restore(node),
                66..70 => self.disturb_node(node),
                70..74 => self.fleet.inform(node),
                _ => {
                    let count = self.random.random_range(1..4);
                    let peers = (0..NODES.len()).choose_multiple(&mut self.random, count);
                    self.meet(node, &peers);
                }
            }
            self.undertake();
        }
        self.finish();
        self.assert_no_value_outlives_its_row();
    }

    /// A deleted row has a value only in a column whose update is listed, or that is its key.
    fn assert_no_value_outlives_its_row(&self) {
        let snapshot = self.fleet.store(0).snapshot();
        for grave in snapshot.graves(TABLE).documents() {
            let (key, row): (_, Document) = grave.unwrap();
            if row.cell(ColumnId::DELETED).is_none() || row.location().is_none() {
                continue;
            }
            let beaten = row.rivals().iter().filter(|cell| cell.is_change());
            for cell in row
                .cells()
                .iter()
                .filter(|cell| cell.column.is_user())
                .chain(beaten)
            {
                let mut lost = row.unshown_edits().into_iter();
                let is_listed = !row.cell(cell.column).unwrap().erased
                    || lost.any(|it| (it.column, it.edit) == (cell.column, cell.edit));
                assert!(cell.erased || is_listed, "{key:?} keeps a value: {row:?}");
            }
        }
    }
}

#[test]
fn the_runs_that_once_failed_pass() {
    for seed in [
        6000100, 6000137, 6000155, 6000506, 6000914, 6100905, 6100965, 12000043, 13000111,
    ] {
        Simulation::moving(seed, false).run_moving();
    }
}

#[test]
fn rows_that_have_moved_stay_deleted_whatever_old_disks_do_to_them() {
    run_seeds_with(Simulation::moving, Simulation::run_moving);
}
