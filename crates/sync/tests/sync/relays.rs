//! A crew returns together, and its depot passes each tablet's batch on before merging it.

use siding_sync::ApplyTask;

use crate::fleet::{Fleet, Tuning};
use crate::link::Step;

const ROWS: u64 = 600;

/// Lets everything happen but the large publications of the `slow` nodes, which are returned.
fn settle_but_for(fleet: &mut Fleet, slow: &[usize]) -> Vec<ApplyTask> {
    settle_without(fleet, slow, |task| !task.is_small())
}

/// The same for those of their publications that `must_wait`.
pub fn settle_without(
    fleet: &mut Fleet,
    slow: &[usize],
    must_wait: fn(&ApplyTask) -> bool,
) -> Vec<ApplyTask> {
    let (now, mut waiting, mut idle_turns) = (fleet.now, Vec::new(), 0);
    // Looking for a publication can give a session something to send, so one idle turn is not the end.
    while idle_turns < 2 {
        let mut has_moved = false;
        for link in fleet.links.values_mut() {
            has_moved |= link.exhaust(&Step::SYNC, now).unwrap();
        }
        for (index, node) in &fleet.nodes {
            let Some(publication) = node.replica.next_apply_task(now) else {
                continue;
            };
            has_moved = true;
            match slow.contains(index) && must_wait(&publication) {
                true => waiting.push(publication),
                false => publication.run().unwrap(),
            }
        }
        idle_turns = if has_moved { 0 } else { idle_turns + 1 };
    }
    waiting
}

/// A depot (0) and three tablets with one peer each, which have work in scope a, are connected, and have sent it.
fn crew_at_a_slow_depot(others: &[&str]) -> (Fleet, [usize; 3], Vec<ApplyTask>) {
    let mut fleet = Fleet::new(Tuning::SMALL, &[&["all", "a", "a", "a"], others].concat());
    fleet.insert(0, "a", 1);
    let links = [1, 2, 3].map(|tablet| {
        fleet.nodes[&tablet].replica.set_alone(true);
        fleet.insert(tablet, "a", ROWS as usize);
        fleet.connect(tablet, 0)
    });
    let merging = settle_but_for(&mut fleet, &[0]);
    (fleet, links, merging)
}

#[test]
fn mates_have_each_others_work_before_their_depot_and_nothing_is_sent_twice() {
    let (mut fleet, links, merging) = crew_at_a_slow_depot(&[]);
    assert_eq!(
        [0, 1, 2, 3].map(|node| fleet.rows(node)),
        [1, 3 * ROWS + 1, 3 * ROWS + 1, 3 * ROWS + 1]
    );
    assert!(
        links
            .iter()
            .all(|link| !fleet.status(*link, 0).in_sync && !fleet.status(*link, 0).peer_holds_back)
    );
    merging
        .into_iter()
        .for_each(|publication| publication.run().unwrap());
    fleet.settle();
    for (link, tablet) in links.into_iter().zip(1..) {
        assert!(fleet.agree(0, tablet, "a") && fleet.status(link, 0).in_sync);
        assert_eq!(
            [0, 1].map(|end| fleet.status(link, end).rows_sent),
            [ROWS, 2 * ROWS + 1]
        );
    }
}

/// A depot (0) has all of one tablet's week (1), and only the first frames of another's (2), whose
/// link has then fallen silent. Returns the links.
fn crew_with_an_upload_under_way() -> (Fleet, [usize; 2], Vec<ApplyTask>) {
    let mut fleet = Fleet::new(Tuning::SMALL, &["all", "a", "a"]);
    let links = [1, 2].map(|tablet| {
        fleet.nodes[&tablet].replica.set_alone(true);
        fleet.insert(tablet, "a", ROWS as usize);
        fleet.connect(tablet, 0)
    });
    let now = fleet.now;
    let uploading = fleet.link(links[1]);
    let control = [Step::SendControl, Step::DeliverControl];
    while uploading.ends[0].bulk_bytes < 1000 {
        while uploading.exhaust(&control, now).unwrap() {}
        for step in [Step::TakeJob, Step::RunJob, Step::DeliverBulk] {
            uploading.step(0, step, now).unwrap();
        }
    }
    uploading.is_silent = true;
    let merging = settle_but_for(&mut fleet, &[0]);
    (fleet, links, merging)
}

#[test]
fn an_upload_that_stalls_holds_up_none_of_its_mates() {
    let (mut fleet, links, merging) = crew_with_an_upload_under_way();
    for task in merging {
        task.run().unwrap();
    }
    fleet.insert(0, "a", 1);
    settle_but_for(&mut fleet, &[]);
    assert_eq!(fleet.rows(1), ROWS + 1);

    fleet.link(links[1]).is_silent = false;
    fleet.settle();
    assert_eq!(fleet.rows(1), 2 * ROWS + 1);
    assert!(fleet.agree(0, 1, "a") && fleet.agree(0, 2, "a"));
}

#[test]
fn a_tablet_that_brought_little_is_not_relayed_to_and_so_its_commits_do_not_wait() {
    let (mut fleet, _, _merging) = crew_at_a_slow_depot(&["a"]);
    fleet.connect(4, 0);
    for rows in [2, 3] {
        fleet.insert(4, "a", 1);
        settle_but_for(&mut fleet, &[0]);
        assert_eq!((fleet.rows(0), fleet.rows(4)), (rows, rows));
    }
}

#[test]
fn a_depot_that_loses_what_it_relayed_gets_it_back_from_a_mate() {
    let (mut fleet, _, merging) = crew_at_a_slow_depot(&[]);
    drop(merging);
    let files = fleet.staging_files(0);
    fleet.stop(0);
    files
        .iter()
        .for_each(|file| std::fs::remove_file(file).unwrap());
    fleet.start(0);
    fleet.sync(1, 0);
    assert_eq!(fleet.rows(0), 3 * ROWS + 1);
}

#[test]
fn half_a_transaction_is_not_relayed() {
    let mut fleet = Fleet::new(Tuning::SMALL, &["all", "a", "a", "all"]);
    fleet.insert(3, "ab", 1);
    fleet.sync(1, 3);
    for tablet in [1, 2] {
        fleet.insert(tablet, "a", ROWS as usize);
        fleet.connect(tablet, 0);
    }
    settle_but_for(&mut fleet, &[0]);
    assert_eq!(fleet.rows(2), ROWS);
}

#[test]
fn a_tablet_with_two_depots_takes_each_relay_once() {
    let mut fleet = Fleet::new(Tuning::SMALL, &["all", "all", "a", "a"]);
    let links = [2, 3].map(|tablet| {
        fleet.insert(tablet, "a", ROWS as usize);
        [0, 1].map(|depot| fleet.connect(tablet, depot))
    });
    let merging = settle_but_for(&mut fleet, &[0, 1]);
    assert_eq!(
        [0, 1, 2, 3].map(|node| fleet.rows(node)),
        [0, 0, 2 * ROWS, 2 * ROWS]
    );
    merging
        .into_iter()
        .for_each(|publication| publication.run().unwrap());
    fleet.settle();
    for links in links {
        assert_eq!(
            links
                .iter()
                .map(|link| fleet.status(*link, 1).rows_sent)
                .sum::<u64>(),
            ROWS
        );
        assert_eq!(links.map(|link| fleet.status(link, 0).rows_sent), [ROWS; 2]);
    }
}

/// Two depots (0 and 1) that are slow to merge. Two tablets have sent their work to the first, and have gone.
fn crew_at_one_of_two_depots() -> (Fleet, usize, Vec<ApplyTask>) {
    let mut fleet = Fleet::new(Tuning::SMALL, &["all", "all", "a", "a"]);
    let (backbone, mut merging) = (fleet.connect(1, 0), Vec::new());
    for tablet in [2, 3] {
        fleet.insert(tablet, "a", ROWS as usize);
        let link = fleet.connect(tablet, 0);
        merging.extend(settle_but_for(&mut fleet, &[0, 1]));
        fleet.links.remove(&link);
    }
    assert_eq!([0, 1, 2].map(|node| fleet.rows(node)), [0, 0, ROWS]);
    (fleet, backbone, merging)
}

#[test]
fn a_depot_that_dies_before_its_merge_costs_no_second_upload() {
    let (mut fleet, _, mut merging) = crew_at_one_of_two_depots();
    drop(merging.remove(0));
    fleet.stop(0);
    let links = [2, 3].map(|tablet| fleet.connect(tablet, 1));
    merging.extend(settle_but_for(&mut fleet, &[1]));
    assert_eq!(
        [1, 2, 3].map(|node| fleet.rows(node)),
        [0, 2 * ROWS, 2 * ROWS]
    );
    for task in merging {
        task.run().unwrap();
    }
    fleet.settle();
    assert!(fleet.agree(1, 2, "a") && fleet.agree(1, 3, "a"));
    assert_eq!(links.map(|link| fleet.status(link, 0).rows_sent), [0, 0]);
    assert_eq!(fleet.nodes[&1].replica.rows_encoded(), 0);
}

#[test]
fn what_a_depot_has_passed_on_early_crosses_to_the_other_only_once() {
    let (mut fleet, backbone, merging) = crew_at_one_of_two_depots();
    for task in merging {
        task.run().unwrap();
        fleet.settle();
    }
    assert!(fleet.agree(0, 1, "a") && fleet.status(backbone, 0).in_sync);
    let sent = [0, 1].map(|end| fleet.status(backbone, end).rows_sent);
    assert_eq!(sent, [0, 2 * ROWS]);
}
