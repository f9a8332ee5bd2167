//! A crew uploads to one depot. The other gets its work over the backbone, and serves it at no more cost.

use std::collections::BTreeSet;

use siding_members::Level;
use siding_store::RowKey;
use siding_sync::ApplyTask;

use crate::fleet::Fleet;
use crate::link::Step;
use crate::relays::settle_without;
use crate::steps::{QUICK, ROWS, after_work, carry_one_frame, work};

const FIRST: usize = 0;
const SECOND: usize = 1;
const AUTHOR: usize = 2;
const TABLET: usize = 3;
const COMMITS: u64 = 200;
const WEEK: u64 = COMMITS * ROWS;

/// The author has a week's work, and the depots are connected by the link that is returned.
fn after_a_week() -> (Fleet, RowKey, usize) {
    let (mut fleet, counter) = after_work(&["all", "all", "a", "a"], AUTHOR, COMMITS);
    let backbone = fleet.connect(SECOND, FIRST);
    fleet.settle();
    (fleet, counter, backbone)
}

fn upload(fleet: &mut Fleet, tablet: usize) {
    let link = fleet.connect(tablet, FIRST);
    while carry_one_frame(fleet, QUICK) {}
    fleet.links.remove(&link);
}

/// Connects the tablet to the second depot, to which it uploads nothing, and has that link pause once it has had its first batch.
fn wait_at_the_second(fleet: &mut Fleet) -> usize {
    let link = fleet.connect(TABLET, SECOND);
    fleet.link(link).ends[0].awaits_turn = true;
    fleet.settle();
    fleet.link(link).is_silent = true;
    link
}

/// The numbers of rows that the tablet shows once `link` goes on, and how many the second depot encodes for that.
fn fetch(fleet: &mut Fleet, link: usize) -> (BTreeSet<u64>, u64) {
    let encoded = |fleet: &Fleet| fleet.nodes[&SECOND].replica.rows_encoded();
    let (before, mut shown) = (encoded(fleet), BTreeSet::from([fleet.rows(TABLET)]));
    fleet.link(link).is_silent = false;
    while carry_one_frame(fleet, QUICK) {
        shown.insert(fleet.rows(TABLET));
    }
    assert!(fleet.agree(SECOND, TABLET, "a"));
    (shown, encoded(fleet) - before)
}

#[test]
fn the_second_depot_keeps_its_relays_for_a_tablet_whose_writes_it_has_from_the_first() {
    let (mut fleet, ..) = after_a_week();
    fleet.insert(TABLET, "a", 500);
    let link = wait_at_the_second(&mut fleet);
    upload(&mut fleet, TABLET);
    upload(&mut fleet, AUTHOR);
    let (shown, encoded) = fetch(&mut fleet, link);
    assert!(
        shown.len() > 5 && encoded < WEEK / 50,
        "{shown:?}, {encoded}"
    );
    assert_eq!(fleet.status(link, 0).returns_own_writes, Some(false));
}

#[test]
fn so_it_does_if_they_come_while_the_two_compare() {
    let (mut fleet, ..) = after_a_week();
    fleet.insert(TABLET, "a", 500);
    let (link, now) = (fleet.connect(TABLET, SECOND), fleet.now);
    fleet.link(link).ends[0].awaits_turn = true;
    let control = [Step::SendControl, Step::DeliverControl];
    while fleet.link(link).exhaust(&control, now).unwrap() {}
    fleet.link(link).is_silent = true;
    upload(&mut fleet, TABLET);
    upload(&mut fleet, AUTHOR);
    let (shown, encoded) = fetch(&mut fleet, link);
    assert!(
        shown.len() > 5 && encoded < WEEK / 50,
        "{shown:?}, {encoded}"
    );
}

#[test]
fn a_restored_tablet_gets_its_own_writes_in_one_piece() {
    for is_first_batch in [true, false] {
        let (mut fleet, counter, backbone) = after_a_week();
        fleet.links.remove(&backbone);
        upload(&mut fleet, AUTHOR);
        fleet.back_up(TABLET);
        fleet.sync(TABLET, FIRST);
        work(&mut fleet, TABLET, counter, COMMITS);
        upload(&mut fleet, TABLET);
        fleet.restore(TABLET);

        let early = (!is_first_batch).then(|| wait_at_the_second(&mut fleet));
        fleet.connect(SECOND, FIRST);
        while carry_one_frame(&mut fleet, QUICK) {}
        let link = early.unwrap_or_else(|| fleet.connect(TABLET, SECOND));
        let (shown, _) = fetch(&mut fleet, link);
        assert_eq!(shown, [1, 1 + 2 * WEEK].into());
        let told = fleet.status(link, 0).returns_own_writes;
        assert_eq!(told, Some(is_first_batch));
    }
}

#[test]
fn a_relay_is_used_although_what_it_rests_on_came_from_the_other_depot() {
    let (mut fleet, counter, _) = after_a_week();
    let link = wait_at_the_second(&mut fleet);
    upload(&mut fleet, AUTHOR);
    // The author's next week rests on its first, and on this.
    work(&mut fleet, FIRST, counter, 20);
    for tablet in [AUTHOR, TABLET] {
        upload(&mut fleet, tablet);
    }
    work(&mut fleet, AUTHOR, counter, COMMITS);
    upload(&mut fleet, AUTHOR);
    let (shown, encoded) = fetch(&mut fleet, link);
    assert!(
        shown.len() > 5 && encoded < WEEK / 50,
        "{shown:?}, {encoded}"
    );
}

#[test]
fn what_the_first_depot_has_merged_before_the_backbone_was_free_is_still_passed_on() {
    let (mut fleet, _, backbone) = after_a_week();
    let link = wait_at_the_second(&mut fleet);
    fleet.link(backbone).is_silent = true;
    upload(&mut fleet, AUTHOR);
    fleet.link(backbone).is_silent = false;
    while carry_one_frame(&mut fleet, QUICK) {}
    let (_, encoded) = fetch(&mut fleet, link);
    assert!(encoded < WEEK / 50, "{encoded}");
    assert!(fleet.status(backbone, 1).rows_sent < WEEK + WEEK / 10);
}

#[test]
fn batches_that_wait_for_a_decoder_are_not_uploaded_again_and_may_be_staged_in_any_order() {
    let (mut fleet, _, backbone) = after_a_week();
    fleet.link(backbone).is_silent = true;
    fleet.connect(AUTHOR, FIRST);
    let merging = settle_without(&mut fleet, &[FIRST], |_| true);
    let (now, link) = (fleet.now, fleet.link(backbone));
    (link.is_silent, link.ends[0].diverted) = (false, Some(Vec::new()));
    let sending = [Step::TakeJob, Step::RunJob];
    while link.exhaust(&sending, now).unwrap() {
        while !link.ends[1].bulk.is_empty() {
            link.step(1, Step::DeliverBulk, now).unwrap();
        }
    }
    assert!(link.ends[0].diverted.as_ref().unwrap().len() > 5);
    link.is_silent = true;

    let again = fleet.connect(AUTHOR, SECOND);
    for _ in 0..2 {
        settle_without(&mut fleet, &[], |_| false);
        fleet.pass(std::time::Duration::from_secs(60));
    }
    while fleet.link(backbone).ends[0].stage_diverted(now).unwrap() {
        fleet.publish();
        assert!(fleet.nodes[&SECOND].replica.held_heads().is_empty());
    }
    drop(merging);
    fleet.stop(FIRST);
    fleet.settle();
    assert!(fleet.agree(SECOND, AUTHOR, "a") && fleet.status(again, 0).in_sync);
    assert_eq!(fleet.status(again, 0).rows_sent, 0);
}

#[test]
fn a_relay_is_used_although_no_cut_lies_between_its_arrival_and_its_merge() {
    for has_small_commit in [true, false] {
        let (mut fleet, counter) = after_work(&["all", "all", "a", "a"], SECOND, 20);
        fleet.connect(SECOND, FIRST);
        fleet.insert(SECOND, "a", 1);
        fleet.sync(AUTHOR, SECOND);
        if has_small_commit {
            fleet.sync(TABLET, SECOND);
        }
        fleet.update(AUTHOR, &[counter], b"after the small commit");
        fleet.insert(AUTHOR, "a", WEEK as usize);
        upload(&mut fleet, AUTHOR);
        let link = fleet.connect(TABLET, SECOND);
        let (shown, encoded) = fetch(&mut fleet, link);
        // The small commit must go first, and only the cut of the relay's own merge has it.
        assert_eq!(encoded < WEEK / 50, has_small_commit, "{encoded}");
        assert!(!shown.contains(&(1 + 20 * ROWS + WEEK)), "{shown:?}");
    }
}

/// Both depots have the author's week as relays, and have yet to merge it. The tablet is in their crowds, and its links have paused.
fn before_the_merges(level: Level) -> (Fleet, [usize; 2], Vec<ApplyTask>) {
    let (mut fleet, _) = after_work(&["all", "all", "a", "a"], AUTHOR, COMMITS);
    fleet.run_level(level);
    let settle = |fleet: &mut Fleet| settle_without(fleet, &[FIRST, SECOND], |it| !it.is_small());
    fleet.connect(SECOND, FIRST);
    fleet.insert(TABLET, "a", 600);
    let links = [FIRST, SECOND].map(|depot| fleet.connect(TABLET, depot));
    let mut merging = settle(&mut fleet);
    for link in links {
        (fleet.link(link).ends[1].session).set_rate(1 << 20, false);
        fleet.link(link).is_silent = true;
    }
    fleet.connect(AUTHOR, FIRST);
    merging.extend(settle_without(&mut fleet, &[FIRST, SECOND], |_| true));
    (fleet, links, merging)
}

/// Lets everything cross `link` that needs no answer from the tablet, and then the answers.
fn round_trip(fleet: &mut Fleet, link: usize) {
    let (now, link) = (fleet.now, fleet.link(link));
    let rows = [Step::TakeJob, Step::RunJob, Step::DeliverBulk];
    while link.exhaust(&rows, now).unwrap() {}
    let control = [Step::SendControl, Step::DeliverControl];
    while link.exhaust(&control, now).unwrap() {}
}

#[test]
fn early_relays_take_one_round_trip_together_unless_the_tablet_is_of_an_earlier_level() {
    for level in [Level::THIRD, Level::SECOND] {
        let (mut fleet, [_, link], _merging) = before_the_merges(level);
        fleet.link(link).is_silent = false;
        let mut round_trips = 0;
        while fleet.status(link, 0).rows_received < WEEK {
            round_trip(&mut fleet, link);
            round_trips += 1;
            assert!(round_trips < 100);
        }
        assert_eq!(round_trips == 2, level == Level::THIRD, "{round_trips}");
        settle_without(&mut fleet, &[FIRST, SECOND], |_| true);
        assert_eq!(fleet.rows(TABLET), 601 + WEEK);
    }
}

#[test]
fn a_convoy_goes_on_from_that_of_a_depot_that_has_died() {
    let (mut fleet, [dying, other], merging) = before_the_merges(Level::THIRD);
    let (now, link) = (fleet.now, fleet.link(dying));
    link.is_silent = false;
    while link.ends[0].session.status().rows_received < WEEK / 2 {
        let steps = Step::SYNC.map(|step| [0, 1].map(|end| link.step(end, step, now).unwrap()));
        assert!(steps.as_flattened().contains(&true));
    }
    link.is_silent = true;
    link.ends[0].session.set_silent(true, now);
    link.ends[0].session.note_lone_silence();
    fleet.link(other).is_silent = false;
    let waiting = settle_without(&mut fleet, &[FIRST, SECOND], |_| true);
    assert_eq!(fleet.rows(TABLET), 601 + WEEK);
    let received = [dying, other].map(|it| fleet.status(it, 0).rows_received);
    assert!(received[0] + received[1] < WEEK + WEEK / 20, "{received:?}");
    assert_eq!(fleet.nodes[&SECOND].replica.rows_encoded(), 0);

    for task in merging.into_iter().chain(waiting) {
        task.run().unwrap();
    }
    fleet.settle();
    assert!(fleet.agree(SECOND, TABLET, "a") && fleet.status(other, 0).in_sync);
}

#[test]
fn a_relay_that_is_lost_after_its_promise_costs_only_a_new_round() {
    let (mut fleet, [_, link], merging) = before_the_merges(Level::THIRD);
    fleet.link(link).is_silent = false;
    round_trip(&mut fleet, link);
    std::fs::remove_dir_all(fleet.folder(SECOND).join("relays")).unwrap();
    for task in merging {
        task.run().unwrap();
    }
    fleet.settle();
    assert_eq!(fleet.rows(TABLET), 601 + WEEK);
    assert!(fleet.status(link, 0).in_sync);
}

#[test]
fn a_link_that_has_rested_goes_on_without_waiting_for_a_merge() {
    let (mut fleet, ..) = after_a_week();
    let link = fleet.connect(TABLET, SECOND);
    fleet.link(link).ends[0].session.follow(false);
    let settle = |fleet: &mut Fleet| settle_without(fleet, &[TABLET], |_| true);
    fleet.insert(SECOND, "a", 600);
    let mut merging = settle(&mut fleet);
    fleet.insert(SECOND, "a", 600);
    fleet.link(link).ends[0].session.follow(true);
    merging.extend(settle(&mut fleet));
    assert_eq!(fleet.rows(TABLET), 1);
    assert_eq!(fleet.status(link, 0).rows_received, 1200);
}

#[test]
fn the_backbone_does_not_challenge_a_tablet_for_steps_that_have_arrived() {
    let (mut fleet, _, backbone) = after_a_week();
    let (radio, now) = (fleet.connect(AUTHOR, FIRST), fleet.now);
    let link = fleet.link(radio);
    while link.ends[1].session.status().rows_received < 100 {
        let steps = Step::SYNC.map(|step| [0, 1].map(|end| link.step(end, step, now).unwrap()));
        assert!(steps.as_flattened().contains(&true));
    }
    link.is_silent = true;
    let mut merging = settle_without(&mut fleet, &[FIRST], |_| true);
    assert!(fleet.rows(SECOND) > 1 && fleet.rows(FIRST) == 1);
    let sent = |fleet: &Fleet| [0, 1].map(|end| fleet.status(backbone, end).rows_sent);
    let before = sent(&fleet);
    fleet.pass(std::time::Duration::from_secs(5));
    merging.extend(settle_without(&mut fleet, &[FIRST], |_| true));
    assert_eq!(sent(&fleet), before);
}
