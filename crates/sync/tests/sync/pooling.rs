//! A crew that shares a local network pools its links to the depot.

use std::time::Duration;

use siding_sync::pool::{Condition, Relation};

use crate::fleet::{Fleet, Tuning};
use crate::link::Step;
use crate::pooled_end::PooledEnd;
use crate::steps::{QUICK, STEPS, after_work, carry_one_frame};

const CREW: [usize; 4] = [1, 2, 3, 4];
const ROWS: u64 = 20_000;
/// Pieces of 2 kB, so that a backlog has a few hundred.
const TUNING: Tuning = Tuning {
    chunk_positions: 4096,
    cut_rows: 256,
    ..Tuning::REAL
};

/// A depot (0), and the tablets of [`CREW`].
struct Site {
    fleet: Fleet,
    to_depot: Vec<usize>,
    between_mates: Vec<usize>,
}

impl Site {
    /// The node `author` has a backlog in scope a. The tablets have these `scopes`, and have met.
    fn new(scopes: [&str; 4], author: usize) -> Self {
        let mut fleet = Fleet::new(TUNING, &[&["all"][..], &scopes].concat());
        fleet.pools_links = true;
        fleet.store(author).keep_cuts().unwrap();
        for _ in 0..ROWS / 250 {
            fleet.insert(author, "a", 250);
        }
        let mut between_mates = Vec::new();
        for tablet in CREW {
            between_mates.extend((1..tablet).map(|mate| fleet.connect(tablet, mate)));
        }
        fleet.settle();
        let to_depot = Vec::from(CREW.map(|tablet| fleet.connect(tablet, 0)));
        Self {
            fleet,
            to_depot,
            between_mates,
        }
    }

    /// Lets flights of a tenth of a second go until `is_done`, and says how many.
    fn run_until(&mut self, is_done: impl Fn(&Fleet) -> bool) -> usize {
        for flights in 0..3000 {
            if is_done(&self.fleet) {
                return flights;
            }
            // No two sessions measure the same.
            for (number, link) in &self.fleet.links {
                for end in &link.ends {
                    let is_pooled = end.pooled.as_ref().unwrap().channel.has_carriers();
                    end.session.set_round_trip(Duration::from_millis(200));
                    (end.session).set_rate(25_000 + *number as u64 % 4 * 3000, is_pooled);
                }
            }
            self.fleet.flight().unwrap();
            self.fleet.pass(Duration::from_millis(100));
        }
        panic!("it never ends");
    }

    fn run_until_shown(&mut self, nodes: &[usize]) -> usize {
        self.run_until(|fleet| nodes.iter().all(|node| fleet.rows(*node) == ROWS))
    }

    /// The bytes for each row that each link to the depot has carried, from the tablet (0) or to it (1).
    fn bytes_per_row(&self, from: usize) -> Vec<f64> {
        let links = self.to_depot.iter().map(|link| &self.fleet.links[link]);
        let ends = links.map(|link| link.ends[from].pooled.as_ref().unwrap());
        Vec::from_iter(ends.map(|end| (end.pool_bytes + end.whole_bytes) as f64 / ROWS as f64))
    }

    /// Changes each end that `node` has towards a peer of this `relation`.
    fn change(&mut self, node: usize, relation: Relation, change: impl Fn(&mut PooledEnd)) {
        let ends = self.fleet.links.values_mut().flat_map(|it| &mut it.ends);
        for end in ends.filter(|end| end.node == node) {
            let pooled = end.pooled.as_mut().unwrap();
            if pooled.condition.relation == relation {
                change(pooled);
            }
        }
    }
}

/// What a row takes on the link of a tablet with no mates.
fn one_copy() -> f64 {
    let mut site = Site::new(["a"; 4], 0);
    site.to_depot.truncate(1);
    site.fleet.links.retain(|it, _| *it == site.to_depot[0]);
    site.run_until_shown(&[1]);
    site.bytes_per_row(1)[0]
}

#[track_caller]
fn assert_shared_out(bytes: &[f64]) {
    let (copy, total) = (one_copy(), bytes.iter().sum::<f64>());
    assert!(total < 1.25 * copy, "{bytes:?}, where a copy is {copy}");
    assert!(bytes.iter().all(|it| *it > total / 8.0), "{bytes:?}");
}

#[test]
fn a_crew_downloads_each_byte_once_and_over_all_its_links() {
    let mut site = Site::new(["a"; 4], 0);
    site.run_until(|fleet| CREW.iter().all(|tablet| fleet.rows(*tablet) > 0));
    assert!(site.fleet.rows(1) < ROWS / 2, "it shows in steps");
    site.run_until_shown(&CREW);
    assert_shared_out(&site.bytes_per_row(1));
}

#[test]
fn a_crew_that_has_met_uploads_each_byte_once_and_over_all_its_links() {
    let mut site = Site::new(["a"; 4], 3);
    site.run_until_shown(&[0]);
    assert_shared_out(&site.bytes_per_row(0));
}

#[test]
fn tablets_of_other_scopes_carry_what_they_may_not_read() {
    let mut site = Site::new(["a", "b", "b", "b"], 0);
    site.run_until_shown(&[1]);
    assert_shared_out(&site.bytes_per_row(1));
    assert_eq!(CREW.map(|it| site.fleet.rows(it)), [ROWS, 0, 0, 0]);
}

#[test]
fn mates_that_are_no_nearer_than_the_depot_carry_nothing() {
    let mut site = Site::new(["a", "b", "b", "b"], 0);
    let now = site.fleet.now;
    for tablet in CREW {
        site.change(tablet, Relation::Depot, |end| {
            let round_trip = Duration::from_millis(20);
            let condition = Condition {
                round_trip,
                ..end.condition
            };
            end.channel.observe(condition, now);
        });
    }
    site.run_until_shown(&[1]);
    assert!(site.bytes_per_row(1)[1..].iter().all(|bytes| *bytes < 0.01));
}

/// Has `mishap` befall the last tablet half way through a download, and through an upload. That may cost the others some seconds.
fn assert_others_go_on(mishap: fn(&mut Site)) {
    for (author, receiver) in [(0, 1), (1, 0)] {
        let flights = [|_: &mut Site| {}, mishap].map(|mishap| {
            let mut site = Site::new(["a"; 4], author);
            site.run_until(|fleet| fleet.rows(receiver) > ROWS / 10);
            mishap(&mut site);
            let flights = site.run_until_shown(&[0, 1, 2, 3]);
            assert!((1..4).all(|tablet| site.fleet.agree(0, tablet, "a")));
            flights
        });
        assert!(flights[1] < 2 * flights[0] + 60, "{flights:?}");
    }
}

#[test]
fn a_mate_that_dies_half_way_holds_nobody_up() {
    assert_others_go_on(|site| site.fleet.stop(4));
}

#[test]
fn a_mate_that_leaves_without_a_word_holds_nobody_up() {
    assert_others_go_on(|site| {
        for link in &site.between_mates {
            let link = site.fleet.link(*link);
            link.is_silent = link.has(4);
        }
    });
}

#[test]
fn a_mate_that_changes_what_it_carries_forges_nothing_and_holds_nobody_up() {
    assert_others_go_on(|site| {
        for relation in [Relation::Mate, Relation::Depot] {
            // Only a piece makes a frame this long, and it is then most of it.
            site.change(4, relation, |end| {
                end.tamper = |frame| {
                    if frame.len() > 2048 {
                        frame[1000] ^= 1;
                    }
                };
            });
        }
    });
}

#[test]
fn a_depot_takes_over_from_a_slow_mate_only_after_forty_seconds() {
    let mut fleet = Fleet::new(Tuning::SMALL, &["all", "a", "a"]);
    fleet.insert(2, "a", 8000);
    fleet.sync(2, 0);
    let (to_mate, mut to_depot) = (fleet.connect(1, 2), None);
    for second in (0..60).step_by(2) {
        let now = fleet.now;
        // The mate sends one frame at each turn, and all else goes at once.
        let mut slow = fleet.links.remove(&to_mate).unwrap();
        let control = [Step::SendControl, Step::DeliverControl];
        while slow.exhaust(&control, now).unwrap() {}
        for step in [Step::TakeJob, Step::RunJob, Step::DeliverBulk] {
            slow.step(1, step, now).unwrap();
        }
        (slow.ends[0].session).set_round_trip(Duration::from_millis(4));
        let to_depot = *to_depot.get_or_insert_with(|| fleet.connect(1, 0));
        (fleet.link(to_depot).ends[0].session).set_round_trip(Duration::from_millis(200));
        fleet.settle();
        assert_eq!(fleet.rows(1) == 8000, second >= 40, "after {second} s");
        fleet.links.insert(to_mate, slow);
        fleet.pass(Duration::from_secs(2));
    }
}

#[test]
fn a_depot_takes_over_from_a_mate_that_pauses_after_forty_seconds_and_from_a_silent_one_at_once() {
    for (falls_silent_at, taken_over_at) in [(60, 40), (6, 6)] {
        let mut fleet = Fleet::new(Tuning::SMALL, &["all", "a", "a"]);
        fleet.insert(2, "a", 8000);
        fleet.sync(2, 0);
        let to_mate = fleet.connect(1, 2);
        fleet.flights_until(|fleet| fleet.status(to_mate, 0).rows_received > 0);
        fleet.link(to_mate).is_silent = true;
        (fleet.link(to_mate).ends[0].session).set_round_trip(Duration::from_millis(4));
        let to_depot = fleet.connect(1, 0);
        (fleet.link(to_depot).ends[0].session).set_round_trip(Duration::from_millis(200));
        for second in (0..50).step_by(2) {
            let now = fleet.now;
            (fleet.link(to_mate).ends[0].session).set_silent(second >= falls_silent_at, now);
            fleet.settle();
            let has_all = fleet.rows(1) == 8000;
            assert_eq!(has_all, second >= taken_over_at, "after {second} s");
            fleet.pass(Duration::from_secs(2));
        }
    }
}

/// The second tablet has met the first, and so has its rows too.
#[test]
fn a_depot_waits_forty_seconds_for_a_pooled_tablet_that_pauses_but_not_for_another() {
    for (is_pooled, falls_silent_at, taken_over_at) in
        [(true, 60, 40), (true, 6, 6), (false, 60, 4)]
    {
        let mut fleet = Fleet::new(Tuning::SMALL, &["all", "a", "a"]);
        fleet.insert(1, "a", 8000);
        fleet.sync(2, 1);
        let pausing = fleet.connect(1, 0);
        fleet.flights_until(|fleet| fleet.status(pausing, 1).rows_received > 0);
        fleet.link(pausing).is_silent = true;
        (fleet.link(pausing).ends[1].session).set_rate(0, is_pooled);
        fleet.connect(2, 0);
        for second in (0..50).step_by(2) {
            let now = fleet.now;
            (fleet.link(pausing).ends[1].session).set_silent(second >= falls_silent_at, now);
            fleet.settle();
            let has_all = fleet.rows(0) == 8000;
            assert_eq!(has_all, second >= taken_over_at, "after {second} s");
            fleet.pass(Duration::from_secs(2));
        }
    }
}

#[test]
fn a_tablet_encodes_its_week_once_for_mates_that_take_it_at_different_speeds() {
    let (mut fleet, _) = after_work(&["all", "a", "a", "a", "a"], 1, 300);
    let before = fleet.nodes[&1].replica.rows_encoded();
    let links = [2, 3, 4].map(|mate| fleet.connect(mate, 1));
    while carry_one_frame(&mut fleet, QUICK) || fleet.rows(4) < fleet.rows(1) {
        for (link, rate) in links.into_iter().zip([1600, 2400, 4000]) {
            let session = &fleet.link(link).ends[1].session;
            session.set_round_trip(Duration::from_millis(100));
            session.set_rate(rate, false);
        }
    }
    assert!((2..5).all(|mate| fleet.agree(1, mate, "a")));
    let encoded = fleet.nodes[&1].replica.rows_encoded() - before;
    assert_eq!(encoded, fleet.status(links[0], 1).rows_sent);
}

/// The hotspot may come up before the depot answers.
#[test]
fn a_tablet_encodes_its_week_once_for_its_mates_and_its_depot() {
    for frames_ahead in [0, 6] {
        let (mut fleet, _) = after_work(&["all", "a", "a", "a"], 1, 600);
        let before = fleet.nodes[&1].replica.rows_encoded();
        let to_mates = [2, 3].map(|mate| fleet.connect(mate, 1));
        for _ in 0..frames_ahead {
            carry_one_frame(&mut fleet, QUICK);
        }
        let to_depot = fleet.connect(0, 1);
        // Its link carries two chunks a second.
        while carry_one_frame(&mut fleet, Duration::from_micros(100)) {
            let session = &fleet.link(to_depot).ends[1].session;
            session.set_round_trip(Duration::from_millis(200));
            session.set_rate(STEPS.chunk_positions * 24, true);
        }
        assert!([0, 2, 3].iter().all(|peer| fleet.agree(1, *peer, "a")));
        let encoded = fleet.nodes[&1].replica.rows_encoded() - before;
        assert_eq!(encoded, fleet.status(to_depot, 1).rows_sent);
        assert_eq!(encoded, fleet.status(to_mates[0], 1).rows_sent);
    }
}
