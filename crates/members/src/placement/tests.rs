//! The plan and the marks, in fleets that are too large for the simulation. That has the rest.

use std::time::Duration;

use siding_store::NodeKey;

use super::*;

const POLICY: CopyPolicy = CopyPolicy {
    copies: 2,
    absent_after: Duration::from_secs(60),
};

fn node(number: usize) -> NodeId {
    NodeKey::from_seed([number as u8; 32]).unwrap().id()
}

/// Depot `d` owns the scopes from `d * each` on.
fn census(depots: usize, each: usize, tablets: &[Scopes]) -> Census {
    let depot = |number: usize| Depot {
        node: node(number),
        name: format!("depot-{number}"),
        own: Scopes::only((number * each..(number + 1) * each).map(|it| it.to_string())),
        state: DepotState::default(),
        mark: None,
    };
    Census::new(
        Some(POLICY),
        (0..depots).map(depot).map(Arc::new).collect(),
        tablets,
    )
}

fn change(census: &mut Census, depot: usize) -> &mut Depot {
    Arc::make_mut(&mut census.depots[depot])
}

fn copies(census: &Census) -> BTreeSet<(NodeId, ScopeId)> {
    let plan = Plan::new(census, POLICY.copies, Depot::is_marked_absent);
    let pairs = census
        .depots
        .iter()
        .flat_map(|it| census.names.keys().map(|scope| (it.node, *scope)));
    pairs
        .filter(|(node, scope)| plan.puts(*scope, *node))
        .collect()
}

/// The fewest and the most scopes that a depot with any has.
fn loads(copies: &BTreeSet<(NodeId, ScopeId)>) -> (usize, usize) {
    let copies = Vec::from_iter(copies);
    let loads = Vec::from_iter(
        copies
            .chunk_by(|one, other| one.0 == other.0)
            .map(<[_]>::len),
    );
    (*loads.iter().min().unwrap(), *loads.iter().max().unwrap())
}

fn holders(copies: &BTreeSet<(NodeId, ScopeId)>, names: &[&str]) -> usize {
    let nodes = BTreeSet::from_iter(copies.iter().map(|it| it.0));
    let has = |node, name| copies.contains(&(node, ScopeId::named(name)));
    nodes
        .iter()
        .filter(|node| names.iter().all(|name| has(**node, name)))
        .count()
}

#[test]
fn scopes_are_spread_evenly_and_an_absence_moves_only_what_was_lost() {
    for (depots, each) in [(3, 1), (4, 1), (6, 2), (40, 1), (40, 10)] {
        let mut census = census(depots, each, &[]);
        let before = copies(&census);
        let (fewest, most) = loads(&before);
        assert_eq!(before.len(), 2 * depots * each);
        assert!(
            fewest + 1 >= 2 * each && most <= 2 * each + 1,
            "{fewest} to {most}"
        );

        change(&mut census, 1).mark = Some(0);
        let after = copies(&census);
        assert_eq!(after.len(), before.len());
        assert!(before.difference(&after).all(|it| it.0 == node(1)));
        assert!(after.iter().all(|it| it.0 != node(1)));
        assert!(loads(&after).1 <= after.len().div_ceil(depots - 1) + 1);
    }
}

#[test]
fn a_new_depot_or_scope_moves_few_copies() {
    let before = copies(&census(40, 10, &[]));
    let moved = |census: Census| before.difference(&copies(&census)).count();
    let mut with_spare = census(41, 10, &[]);
    change(&mut with_spare, 40).own = Scopes::only([""; 0]);
    let with_spare = Census::new(Some(POLICY), with_spare.depots, &[]);
    let moved = [
        with_spare,
        census(41, 10, &[]),
        census(40, 10, &[Scopes::only(["new"])]),
    ]
    .map(moved);
    println!("of 800 copies, a spare depot, a new region and a new scope move {moved:?}");
    assert!(moved.iter().all(|count| *count <= 80), "{moved:?}");
}

#[test]
fn a_tablets_scopes_and_those_that_rows_move_between_stay_together_on_two_depots() {
    let mut census = census(12, 1, &[Scopes::only(["1", "5", "9"])]);
    let mut border = ["2", "7"].map(ScopeId::named);
    border.sort();
    change(&mut census, 7).state.borders.insert(border);
    for absent in [None, Some(1), Some(7)] {
        absent.inspect(|depot| change(&mut census, *depot).mark = Some(0));
        let copies = copies(&census);
        assert!(holders(&copies, &["1", "5", "9"]) >= 2 && holders(&copies, &["2", "7"]) >= 2);
    }
}

#[test]
fn moves_between_all_scopes_do_not_make_every_depot_hold_everything() {
    let mut census = census(40, 1, &[]);
    let scopes = Vec::from_iter(census.names.keys().copied());
    let pairs = scopes
        .iter()
        .flat_map(|one| scopes.iter().map(|other| [*one, *other]));
    change(&mut census, 0).state.borders = pairs.filter(|[one, other]| one < other).collect();
    let copies = copies(&census);
    assert!(loads(&copies).1 <= 10, "{:?}", loads(&copies));
    assert!(
        census
            .names
            .values()
            .all(|name| holders(&copies, &[name]) >= 2)
    );
}

/// The first depot of six, which has had them all in sight.
struct Watcher(Lookout, Census, Instant);

impl Watcher {
    fn new() -> Self {
        Self(
            Lookout::new(node(0), (1..6).map(node)),
            census(6, 1, &[]),
            Instant::now(),
        )
    }

    /// The marks that are due after so many more seconds, with these depots in sight.
    fn after(&mut self, seconds: u64, near: &[usize]) -> Vec<(NodeId, u32)> {
        let near = BTreeSet::from_iter(near.iter().copied().map(node));
        let sight = Sight {
            contacts: near.clone(),
            near,
        };
        self.0.review(&self.1, &sight, self.2);
        self.2 += Duration::from_secs(seconds);
        self.0.review(&self.1, &sight, self.2)
    }
}

#[test]
fn a_depot_is_marked_only_after_one_unbroken_absence() {
    let mut watcher = Watcher::new();
    for _ in 0..3 {
        assert_eq!(watcher.after(59, &[1, 2, 3, 4]), []);
        assert_eq!(watcher.after(1, &[1, 2, 3, 4, 5]), []);
    }
    assert_eq!(watcher.after(60, &[1, 2, 3, 4]), [(node(5), 0)]);
}

#[test]
fn a_depot_that_is_cut_off_from_most_marks_none_and_is_patient_on_its_return() {
    let mut watcher = Watcher::new();
    assert_eq!(watcher.after(600, &[]), []);
    assert_eq!(watcher.after(600, &[1]), []);
    assert_eq!(watcher.after(59, &[1, 2]), []);
    assert_eq!(watcher.after(1, &[1, 2]).len(), 3);
}

#[test]
fn a_depot_that_answers_from_out_of_sight_is_marked_less_and_less_often() {
    let mut watcher = Watcher::new();
    for (returns, seconds) in (0..).zip([60, 240, 960]) {
        assert_eq!(watcher.after(seconds - 1, &[1, 2, 3, 4]), []);
        assert_eq!(watcher.after(1, &[1, 2, 3, 4]), [(node(5), returns)]);
        let depot = change(&mut watcher.1, 5);
        (depot.mark, depot.state.returns) = (Some(returns), returns + 1);
    }
}

#[test]
fn few_depots_of_a_large_fleet_mark_an_absent_one_unless_their_marks_fail_to_come() {
    let (census, start) = (census(40, 1, &[]), Instant::now());
    let markers_after = |seconds| {
        let marks = |own: &usize| {
            let near = BTreeSet::from_iter((0..39).filter(|it| it != own).map(node));
            let sight = Sight {
                contacts: near.clone(),
                near,
            };
            let mut lookout = Lookout::new(node(*own), (0..40).map(node));
            lookout.review(&census, &sight, start);
            !(lookout.review(&census, &sight, start + Duration::from_secs(seconds))).is_empty()
        };
        (0..39).filter(marks).count()
    };
    assert_eq!([59, 60, 65, 75].map(markers_after), [0, 5, 10, 39]);
}
