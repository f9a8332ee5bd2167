//! Loading a node's rows into an empty store, as `siding restore` does. That must put no table in doubt.

use siding_store::{Dot, Publication, ScopeSet, WriterId};

use super::Simulation;
use crate::fleet::{FLEET, Fleet};

impl Simulation {
    pub(super) fn assert_backup_loads_without_doubt(&self, node: usize) {
        let snapshot = self.fleet.store(node).snapshot();
        if *snapshot.holdings() == ScopeSet::Everything || !snapshot.tables_in_doubt().is_empty() {
            return;
        }
        let mut restored = Fleet::new(self.fleet.tuning, &[]);
        restored.start(0);
        let store = restored.store(0);
        store.enrol(FLEET, snapshot.holdings().clone()).unwrap();
        let (mut publication, mut batch) = (Publication::default(), store.batch());
        for scope in snapshot.scopes().unwrap() {
            for found in snapshot.heads(scope, WriterId::MIN..=WriterId::MAX) {
                let (writer, head) = found.unwrap();
                publication.heads.insert((scope, writer), head);
            }
            publication
                .live_sets
                .push(snapshot.death_records(scope).unwrap());
        }
        for found in snapshot.all_documents() {
            let (key, row) = found.unwrap();
            batch.add_row(key, row).unwrap();
        }
        publication.batches.push(batch);
        publication.is_backup = true;
        let locals = snapshot
            .locals(&[])
            .decoded(|key, value| Ok((key.to_vec(), value.to_vec())));
        store
            .hide_scopes_of_backup(&locals.map(Result::unwrap).collect())
            .unwrap();
        store.publish(publication).unwrap();

        let loaded = store.snapshot();
        assert_eq!(loaded.tables_in_doubt().first(), None, "on node {node}");
        assert_eq!(loaded.hidden_scopes(), snapshot.hidden_scopes());
        for &scope in snapshot.hidden_scopes() {
            let [before, after] =
                [&snapshot, &loaded].map(|it| it.summary(scope, Dot::MIN..=Dot::MAX).unwrap());
            assert_eq!(before, after, "in a hidden scope of node {node}");
        }
        store
            .check(&loaded, |found| panic!("on node {node}: {found:?}"))
            .unwrap();
    }
}

fn reloading(seed: u64, is_traced: bool) -> Simulation {
    let mut simulation = Simulation::hiding(seed, is_traced);
    simulation.troubles.reloads = true;
    simulation
}

#[test]
fn a_tablet_with_a_hidden_scope_is_restored_without_doubt() {
    if std::env::var("SIDING_SEEDS").is_ok() {
        super::run_seeds_with(reloading, Simulation::run_hiding);
    }
    reloading(61000198, false).run_hiding();
}
