//! A tablet's depot dies while it sends a mate's week, and the other depot goes on from the last whole frame.

use std::time::Duration;

use siding_sync::{ApplyTask, Wait};

use crate::fleet::{Fleet, Tuning};
use crate::link::Step;
use crate::relays::settle_without;

const DEPOTS: [usize; 2] = [0, 1];
const AUTHOR: usize = 2;
const TABLET: usize = 3;
const ROWS: u64 = 2000;
const OWN_ROWS: u64 = 600;

/// Both depots have the author's rows as a relay, and have merged them or not. The tablet has half of them from the first.
struct Site {
    fleet: Fleet,
    links: [usize; 2],
    _merging: Vec<ApplyTask>,
}

impl Site {
    fn new(is_merged: bool, is_first_level: bool) -> Self {
        let mut fleet = Fleet::new(Tuning::SMALL, &["all", "all", "a", "a"]);
        if is_first_level {
            fleet.run_first_level();
        }
        let settle = |fleet: &mut Fleet| settle_without(fleet, &DEPOTS, |task| !task.is_small());
        fleet.connect(1, 0);
        fleet.insert(TABLET, "a", OWN_ROWS as usize);
        let links = DEPOTS.map(|depot| fleet.connect(TABLET, depot));
        let mut merging = settle(&mut fleet);
        for link in links {
            fleet.link(link).is_silent = true;
        }
        fleet.insert(AUTHOR, "a", ROWS as usize);
        fleet.connect(AUTHOR, 0);
        merging.extend(settle(&mut fleet));
        while is_merged && let Some(task) = merging.pop() {
            task.run().unwrap();
            merging.extend(settle(&mut fleet));
        }

        let (now, dying) = (fleet.now, fleet.link(links[0]));
        dying.is_silent = false;
        while dying.ends[0].session.status().rows_received < ROWS / 2 {
            let steps =
                Step::SYNC.map(|step| [0, 1].map(|end| dying.step(end, step, now).unwrap()));
            assert!(steps.as_flattened().contains(&true));
        }
        dying.is_silent = true;
        fleet.link(links[1]).is_silent = false;
        (fleet.link(links[1]).ends[0].session).set_round_trip(Duration::from_millis(400));
        merging.extend(settle(&mut fleet));
        Self {
            fleet,
            links,
            _merging: merging,
        }
    }

    fn settle(&mut self) {
        let waiting = settle_without(&mut self.fleet, &DEPOTS, |task| !task.is_small());
        self._merging.extend(waiting);
    }

    fn give_up_the_first(&mut self) {
        let session = &self.fleet.links[&self.links[0]].ends[0].session;
        session.set_silent(true, self.fleet.now);
        session.note_lone_silence();
        // Its new round begins, and waits for the link.
        let end = &mut self.fleet.links.get_mut(&self.links[0]).unwrap().ends[0];
        let next = || end.session.next_control(self.fleet.now).unwrap();
        end.control.extend(std::iter::from_fn(next));
        self.settle();
    }

    fn received(&self) -> u64 {
        let links = self.links.iter();
        links
            .map(|it| self.fleet.status(*it, 0).rows_received)
            .sum()
    }
}

#[test]
fn the_survivor_goes_on_at_once_and_neither_sends_a_row_twice_nor_encodes_one() {
    for is_merged in [false, true] {
        let mut site = Site::new(is_merged, false);
        assert_eq!(site.fleet.status(site.links[1], 0).rows_received, 0);
        site.give_up_the_first();
        assert_eq!(site.fleet.rows(TABLET), ROWS + OWN_ROWS);
        assert_eq!(site.received(), ROWS);
        assert_eq!(site.fleet.nodes[&1].replica.rows_encoded(), 0);
    }
}

#[test]
fn a_survivor_of_the_first_level_sends_the_relay_whole() {
    let mut site = Site::new(false, true);
    site.give_up_the_first();
    assert_eq!(site.fleet.rows(TABLET), ROWS + OWN_ROWS);
    assert_eq!(site.fleet.status(site.links[1], 0).rows_received, ROWS);
}

#[test]
fn a_depot_that_was_only_paused_goes_on_and_the_other_sends_nothing() {
    let mut site = Site::new(true, false);
    site.fleet.pass(Duration::from_secs(3));
    site.settle();
    let second = &site.fleet.links[&site.links[1]].ends[0].session;
    assert!(!second.status().in_sync);
    assert_eq!(
        second.wait(site.fleet.now),
        Some(Wait::Source(site.fleet.id(0)))
    );
    site.fleet.link(site.links[0]).is_silent = false;
    site.fleet.settle();
    assert_eq!(site.received(), ROWS);
    assert!(
        site.links
            .iter()
            .all(|it| site.fleet.status(*it, 0).in_sync)
    );
}

#[test]
fn a_depot_that_hangs_unnoticed_is_passed_after_a_pause() {
    let mut site = Site::new(true, false);
    site.fleet.pass(Duration::from_secs(10));
    site.settle();
    assert_eq!(site.fleet.rows(TABLET), ROWS + OWN_ROWS);
    assert_eq!(site.received(), ROWS);
}

#[test]
fn a_depot_that_was_given_up_syncs_again_when_it_is_back() {
    let mut site = Site::new(true, false);
    site.give_up_the_first();
    site.fleet.links.retain(|_, it| it.has(TABLET) && it.has(0));
    site.fleet.insert(0, "a", 1);
    let (now, link) = (site.fleet.now, site.fleet.link(site.links[0]));
    link.is_silent = false;
    link.ends[0].session.set_silent(false, now);
    site.fleet.settle();
    assert!(site.fleet.agree(0, TABLET, "a") && site.fleet.status(site.links[0], 0).in_sync);
}

#[test]
fn a_lost_depot_is_given_up_only_for_one_that_offers_the_same_rows() {
    let mut fleet = Fleet::new(Tuning::SMALL, &["all", "all", "a"]);
    fleet.insert(0, "a", ROWS as usize);
    fleet.insert(1, "a", 100);
    let flapping = fleet.connect(2, 0);
    fleet.flights_until(|fleet| fleet.status(flapping, 0).rows_received >= ROWS / 2);
    let (now, link) = (fleet.now, fleet.link(flapping));
    link.exhaust(&Step::SENDING, now).unwrap();
    link.is_silent = true;
    link.ends[0].session.set_silent(true, now);
    link.ends[0].session.note_lone_silence();
    fleet.connect(2, 1);
    fleet.settle();
    assert_eq!(fleet.rows(2), 100);

    let link = fleet.link(flapping);
    link.is_silent = false;
    link.ends[0].session.set_silent(false, now);
    fleet.settle();
    assert_eq!(fleet.rows(2), ROWS + 100);
    assert_eq!(fleet.status(flapping, 1).rows_sent, ROWS);
}

#[test]
fn a_depot_takes_from_another_depot_what_a_tablet_has_begun_to_upload() {
    for scopes in ["all", "b"] {
        let mut fleet = Fleet::new(Tuning::SMALL, &["all", scopes, "a"]);
        fleet.insert(0, "a", ROWS as usize);
        fleet.sync(2, 0);
        if scopes != "all" {
            fleet.set_scopes(1, "ab");
            fleet.make_regional_depot(1);
            (0..3).for_each(|node| fleet.inform(node));
        }
        let radio = fleet.connect(2, 1);
        fleet.flights_until(|fleet| fleet.status(radio, 1).rows_received > 0);
        (fleet.link(radio).ends[1].session).set_round_trip(Duration::from_millis(200));
        fleet.link(radio).is_silent = true;
        fleet.sync(1, 0);
        assert_eq!(fleet.rows(1), ROWS);
        fleet.link(radio).is_silent = false;
        fleet.settle();
        assert!(fleet.status(radio, 0).rows_sent < ROWS / 2 && fleet.status(radio, 0).in_sync);
    }
}

#[test]
fn a_depot_is_not_blamed_for_a_frame_that_the_tablet_was_slow_to_decode() {
    let mut site = Site::new(true, false);
    let (began, [first, second]) = (site.fleet.now, site.links);
    site.fleet.link(first).is_silent = false;
    (site.fleet.link(first).exhaust(&Step::SENDING, began)).unwrap();
    site.fleet.pass(Duration::from_secs(60));
    let (now, link) = (site.fleet.now, site.fleet.link(first));
    link.ends[0].session.note_own_delay(now);
    assert!(link.step(1, Step::DeliverBulk, began).unwrap());
    link.is_silent = true;
    site.settle();
    let waiting = &site.fleet.links[&second].ends[0].session;
    assert_eq!(waiting.wait(now), Some(Wait::Source(site.fleet.id(0))));
    assert_eq!(site.fleet.status(second, 0).rows_received, 0);
}
