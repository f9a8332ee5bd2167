//! Members whose software has been altered. They speak the real protocol, with frames that were made for an accomplice,
//! stores that were tampered with, or bytes that were changed at random.

use std::time::Duration;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use siding_store::{Dot, Head, Origin, Publication, ScopeSet, VersionVector, WriterId};
use siding_sync::{Error, Rights};

use crate::fleet::{Fleet, Tuning, holdings, scope};
use crate::link::Step;
use crate::membership::{RELEASES, release};

/// Has `node` believe that `of` may do everything.
fn delude(fleet: &Fleet, node: usize, of: usize) {
    let rights = Rights {
        read: ScopeSet::Everything,
        write: ScopeSet::Everything,
    };
    fleet.nodes[&node]
        .membership
        .roll
        .lock()
        .insert(fleet.id(of), rights);
    fleet.store(node).set_writable(ScopeSet::Everything);
}

/// A depot (0), and a tablet (1) of scope a that takes itself for a depot, as does its accomplice (2).
fn with_impostor() -> Fleet {
    let mut fleet = Fleet::new(Tuning::REAL, &["all", "all", "all"]);
    fleet.roll.insert(
        fleet.id(1),
        Rights {
            read: holdings("a"),
            write: holdings("a"),
        },
    );
    fleet.inform(0);
    delude(&fleet, 1, 1);
    fleet
}

/// Gives a frame that was altered a good checksum.
fn reseal(mut frame: Vec<u8>) -> bytes::Bytes {
    frame.truncate(frame.len() - 4);
    let checksum = blake3::hash(&frame);
    frame.extend(&checksum.as_bytes()[..4]);
    frame.into()
}

#[test]
fn a_tablet_that_asks_for_everything_learns_nothing_of_other_scopes() {
    let mut fleet = with_impostor();
    fleet.insert(0, "ab", 1);
    fleet.insert(0, "c", 40);
    let (link, now, mut heard) = (fleet.connect(1, 0), fleet.now, Vec::new());
    while fleet.link(link).exhaust(&Step::SENDING, now).unwrap() | fleet.publish() {
        let depot = &fleet.link(link).ends[1];
        depot
            .control
            .iter()
            .chain(&depot.bulk)
            .for_each(|frame| heard.extend_from_slice(frame));
        fleet
            .link(link)
            .exhaust(&[Step::DeliverControl, Step::DeliverBulk], now)
            .unwrap();
    }
    assert_eq!(fleet.status(link, 1).rows_sent, 1);
    let mentions = |name| {
        heard
            .windows(8)
            .any(|bytes| bytes == scope(name).0.to_be_bytes())
    };
    assert!(mentions('a') && !mentions('c'));
}

#[test]
fn rows_of_another_scope_are_refused() {
    let mut fleet = with_impostor();
    let (victim, accomplice) = (fleet.connect(0, 1), fleet.connect(2, 1));
    fleet.settle();
    fleet.insert(1, "b", 1);
    let now = fleet.now;
    fleet.link(accomplice).exhaust(&Step::SENDING, now).unwrap();
    let frame = fleet.link(accomplice).ends[1].bulk.pop_front().unwrap();
    fleet.link(victim).ends[1].bulk.push_back(frame);
    assert!(matches!(fleet.try_settle(), Err(Error::Forbidden(_))));
    assert!(!fleet.publish() && fleet.rows(0) == 0);
}

#[test]
fn a_tablet_cannot_move_another_writers_head() {
    let mut fleet = with_impostor();
    fleet.insert(2, "a", 1);
    fleet.sync(1, 2);
    let (writer, head) = fleet
        .store(1)
        .snapshot()
        .heads(scope('a'), WriterId::MIN..=WriterId::MAX)
        .next()
        .unwrap()
        .unwrap();
    let heads = VersionVector::from([(
        (scope('a'), writer),
        Head {
            position: 1000,
            ..head
        },
    )]);
    fleet
        .store(1)
        .publish(Publication::new(Vec::new(), heads))
        .unwrap();
    fleet.connect(1, 0);
    assert!(matches!(fleet.try_settle(), Err(Error::Forbidden(_))));
    assert!(!fleet.publish() && fleet.store(0).snapshot().scopes().unwrap().is_empty());
}

#[test]
fn rows_that_a_relay_keeps_back_behind_true_heads_still_arrive() {
    let mut fleet = with_impostor();
    let keys = fleet.insert(2, "a", 3);
    fleet.sync(1, 2);
    fleet.store(1).lose_rows([keys[1]].into()).unwrap();
    fleet.sync(1, 0);
    assert_eq!(fleet.rows(0), 2);
    fleet.sync(0, 2);
    assert_eq!(fleet.rows(0), 3);
}

#[test]
fn a_tablet_can_neither_sign_nor_alter_the_membership_and_spoils_no_other_batch() {
    for alters in [false, true] {
        let mut fleet = with_impostor();
        release(fleet.store(if alters { 2 } else { 1 }), &[]);
        if alters {
            fleet.sync(1, 2);
            let store = fleet.store(1);
            let mut item = store
                .snapshot()
                .items(scope('*'), Dot::MIN..=Dot::MAX)
                .next()
                .unwrap()
                .unwrap();
            item.cells
                .iter_mut()
                .for_each(|cell| cell.version.time.micros += 1);
            let mut batch = store.batch();
            batch.add(item).unwrap();
            store
                .publish(Publication::new(vec![batch], VersionVector::new()))
                .unwrap();
            fleet
                .store(2)
                .lose_rows(
                    fleet
                        .store(2)
                        .snapshot()
                        .rows(RELEASES)
                        .documents()
                        .map(|row| row.unwrap().0)
                        .collect(),
                )
                .unwrap();
        }
        fleet.insert(2, "b", 1);
        let (link, _) = (fleet.connect(1, 0), fleet.connect(2, 0));
        assert!(matches!(fleet.try_settle(), Err(Error::Forbidden(_))));
        fleet.links.remove(&link);
        fleet.settle();
        assert_eq!(
            (fleet.store(0).snapshot().row_count(RELEASES), fleet.rows(0)),
            (0, 1)
        );
    }
}

#[test]
fn a_head_that_is_far_beyond_its_rows_does_not_hold_a_hand_over_up() {
    let mut fleet = Fleet::new(Tuning::REAL, &["all", "ab", "b"]);
    let origin = Origin {
        node: fleet.id(2),
        nonce: 1,
    };
    let head = Head {
        position: 1 << 50,
        ..Head::new(origin)
    };
    for node in [0, 1] {
        let heads = VersionVector::from([((scope('b'), origin.writer()), head.clone())]);
        fleet
            .store(node)
            .publish(Publication::new(Vec::new(), heads))
            .unwrap();
    }
    fleet.insert(1, "b", 1);
    fleet.set_scopes(1, "a");
    (0..2).for_each(|node| fleet.inform(node));
    fleet.sync(1, 0);
    assert_eq!((fleet.rows(0), fleet.rows(1)), (1, 0));
}

/// The tablet begins the same batch again whenever the depot gives up on the last, and never gets past its manifest.
#[test]
fn a_peer_that_promises_rows_and_never_sends_them_holds_the_others_up_only_once() {
    let mut fleet = Fleet::new(Tuning::SMALL, &["all", "a", "all"]);
    fleet.insert(2, "a", 500);
    fleet.sync(1, 2);
    let promise = |fleet: &mut Fleet| {
        let (link, now) = (fleet.connect(1, 0), fleet.now);
        while fleet
            .link(link)
            .exhaust(&[Step::SendControl, Step::DeliverControl], now)
            .unwrap()
        {}
        for step in [Step::TakeJob, Step::RunJob, Step::DeliverBulk] {
            assert!(fleet.link(link).step(0, step, now).unwrap());
        }
        fleet.link(link).is_silent = true;
        link
    };
    let first = promise(&mut fleet);
    fleet.connect(0, 2);
    fleet.settle();
    assert_eq!(fleet.rows(0), 0);
    fleet.links.remove(&first);
    promise(&mut fleet);
    fleet.publish();
    fleet.settle();
    assert_eq!(fleet.rows(0), 500);
}

#[test]
fn a_revoked_peer_is_sent_nothing_more() {
    let mut fleet = Fleet::new(Tuning::REAL, &["all", "a"]);
    fleet.connect(1, 0);
    fleet.settle();
    fleet.nodes[&0].membership.roll.lock().remove(&fleet.id(1));
    fleet.insert(0, "a", 1);
    assert!(matches!(fleet.try_settle(), Err(Error::Forbidden(_))));
    assert_eq!(fleet.rows(1), 0);
}

/// The bytes in the node's staging files.
fn staged_bytes(fleet: &Fleet, node: usize) -> u64 {
    let files = fleet.staging_files(node).into_iter();
    files.map(|path| path.metadata().unwrap().len()).sum()
}

/// The second case is a first copy. A debt takes longer to pay off than a transfer is otherwise kept.
#[test]
fn a_peer_fills_the_disk_no_faster_than_its_quota_and_its_backlog_arrives() {
    const SPACE: u64 = 200_000;
    const DAILY: u64 = 10_000;
    for scopes in ["all", "b"] {
        let tuning = Tuning {
            staging_bytes_per_peer: SPACE,
            daily_bytes_per_scope: DAILY,
            chunk_positions: 64,
            ..Tuning::REAL
        };
        let mut fleet = Fleet::new(tuning, &[scopes, "a"]);
        if scopes == "b" {
            fleet.set_scopes(0, "ab");
            fleet.inform(0);
            fleet.inform(1);
        }
        fleet.insert(1, "a", 20_000);
        let link = fleet.connect(1, 0);
        fleet.settle();
        assert!(fleet.rows(0) == 0 && staged_bytes(&fleet, 0) < SPACE);
        assert!(fleet.status(link, 0).over_peers_quota && fleet.status(link, 1).over_quota);

        let mut days = 0;
        while fleet.rows(0) == 0 {
            // A row counts as more than 50 bytes, and a first copy has the space for nothing.
            let allowed = 2 * SPACE + (days + 2) * DAILY;
            assert!(fleet.status(link, 1).rows_received * 50 < allowed);
            assert!(staged_bytes(&fleet, 0) < allowed);
            assert!(days < 200, "the backlog never arrives at {scopes}");
            days += 1;
            fleet.pass(Duration::from_secs(24 * 3600));
            fleet.settle();
        }
        assert!(fleet.rows(0) == 20_000 && fleet.staging_files(0).is_empty());
    }
}

/// A transfer counts as 64 kB however little it holds, and the quota is not charged for that.
#[test]
fn what_the_quota_does_not_count_cannot_outgrow_the_staging_space() {
    let tuning = Tuning {
        staging_bytes_per_peer: 10_000,
        ..Tuning::SMALL
    };
    let mut fleet = Fleet::new(tuning, &["all", "a"]);
    fleet.insert(1, "a", 1);
    fleet.connect(1, 0);
    assert!(matches!(fleet.try_settle(), Err(Error::StagingFull(_))));
    assert!(fleet.rows(0) == 0 && fleet.staging_files(0).is_empty());
}

#[test]
fn a_tablet_that_is_over_its_quota_waits_and_loses_nothing() {
    let mut fleet = Fleet::new(
        Tuning {
            daily_bytes_per_scope: 100_000,
            ..Tuning::REAL
        },
        &["all", "a", "a", "all"],
    );
    fleet.insert(1, "a", 2000);
    fleet.sync(1, 0);
    fleet.insert(1, "a", 1);
    let link = fleet.connect(1, 0);
    fleet.settle();
    let debt = fleet.nodes[&0].replica.debt(&fleet.id(1), fleet.now);
    assert!(matches!(debt, Some(Error::OverQuota(100_000))));
    assert!(fleet.status(link, 0).over_peers_quota && fleet.status(link, 1).over_quota);
    assert!(!fleet.status(link, 0).in_sync && !fleet.status(link, 1).in_sync);
    assert_eq!(fleet.rows(0), 2000);
    fleet.links.clear();
    // Another tablet has an allowance of its own, and a depot needs none.
    for node in [2, 3, 3] {
        fleet.insert(node, "a", 500 * node);
        fleet.sync(node, 0);
    }
    assert_eq!(fleet.rows(0), 6000);
    fleet.pass(Duration::from_secs(24 * 3600));
    fleet.sync(1, 0);
    assert_eq!(fleet.rows(0), 6001);
}

#[test]
fn a_tablet_that_is_over_its_quota_receives_and_goes_on_by_itself() {
    let tuning = Tuning {
        daily_bytes_per_scope: 100_000,
        ..Tuning::REAL
    };
    let mut fleet = Fleet::new(tuning, &["all", "a"]);
    let link = fleet.connect(1, 0);
    for (node, count) in [(1, 2000), (1, 1), (0, 5000)] {
        fleet.insert(node, "a", count);
        fleet.settle();
    }
    assert_eq!((fleet.rows(0), fleet.rows(1)), (7000, 7001));
    fleet.pass(Duration::from_secs(24 * 3600));
    fleet.settle();
    assert!(fleet.rows(0) == 7001 && fleet.status(link, 0).in_sync);
}

#[test]
fn a_tablet_that_is_over_its_quota_is_in_sync_once_its_rows_have_come_another_way() {
    let tuning = Tuning {
        daily_bytes_per_scope: 100_000,
        ..Tuning::REAL
    };
    let mut fleet = Fleet::new(tuning, &["all", "a", "all"]);
    let link = fleet.connect(1, 0);
    for count in [2000, 1] {
        fleet.insert(1, "a", count);
        fleet.settle();
    }
    fleet.sync(2, 0);
    for rows in [2001, 2002] {
        let ticket = fleet.link(link).ends[0].session.ask();
        for has_come in [false, true] {
            fleet.pass(Duration::from_secs(10));
            fleet.settle();
            let session = &fleet.link(link).ends[0].session;
            assert_eq!(session.is_answered(ticket), has_come);
            assert_eq!(session.status().in_sync, has_come);
            assert_eq!(session.status().over_peers_quota, !has_come);
            assert_eq!(fleet.rows(0), rows - u64::from(!has_come));
            fleet.sync(1, 2);
            fleet.sync(2, 0);
        }
        // The debt is still there.
        fleet.insert(1, "a", 1);
        fleet.settle();
    }
}

#[test]
fn another_version_of_the_protocol_is_named_as_such() {
    let mut fleet = Fleet::new(Tuning::REAL, &["all", "a"]);
    let (link, now) = (fleet.connect(1, 0), fleet.now);
    let mut frame = fleet.link(link).ends[0]
        .session
        .next_control(now)
        .unwrap()
        .unwrap()
        .to_vec();
    let version = frame.len() - 5;
    frame[version] = 200;
    let error = fleet.link(link).ends[1]
        .session
        .receive_control(&reseal(frame), now)
        .unwrap_err();
    assert!(
        matches!(error, Error::Version { theirs: 200, .. }),
        "{error}"
    );
}

/// One frame of each connection is altered, and has a good checksum. `SIDING_FUZZ_RUNS` sets how many connections.
#[test]
fn no_frame_panics_a_node() {
    let runs = std::env::var("SIDING_FUZZ_RUNS").map_or(300, |runs| runs.parse().unwrap());
    let mut fleet = Fleet::new(
        Tuning {
            chunk_positions: 16,
            ..Tuning::REAL
        },
        &["ab", "all"],
    );
    let (mut random, mut refusals) = (StdRng::seed_from_u64(1), 0);
    for run in 0..runs {
        if run % 50 == 49 {
            fleet = Fleet::seeded(
                run,
                Tuning {
                    chunk_positions: 16,
                    ..Tuning::REAL
                },
                &["ab", "all"],
            );
        }
        fleet.insert(random.random_range(0..2), "ab", random.random_range(1..12));
        let (link, now, mut countdown) =
            (fleet.connect(0, 1), fleet.now, random.random_range(0..12));
        fleet.link(link).ends[0].session.ask();
        let mut exchange = || {
            for _ in 0..30 {
                fleet.link(link).exhaust(&Step::SENDING, now)?;
                for frame in fleet
                    .link(link)
                    .ends
                    .iter_mut()
                    .flat_map(|end| end.control.iter_mut().chain(&mut end.bulk))
                {
                    if countdown == 0 {
                        let mut bytes = frame.to_vec();
                        let at = random.random_range(0..bytes.len() - 5);
                        match random.random_range(0..3) {
                            0 => bytes[at] = random.random(),
                            1 => _ = bytes.remove(at),
                            _ => _ = bytes.splice(at..at, [0xff; 9]),
                        }
                        *frame = reseal(bytes);
                    }
                    countdown -= 1;
                }
                fleet
                    .link(link)
                    .exhaust(&[Step::DeliverControl, Step::DeliverBulk], now)?;
                fleet.publish();
            }
            Ok::<_, Error>(())
        };
        refusals += u64::from(exchange().is_err());
        fleet.links.clear();
    }
    assert!(refusals > runs / 3, "{refusals}");
}
