//! The layout and the count, without stores: for every slot, and in a model of a fleet.

mod fleet_life;

use std::collections::{HashMap, HashSet};

use rand::prelude::*;
use siding_members::{SLOTS, TERRITORY};
use siding_values::Type;

use super::count::{Count, Position, Terms};
use crate::schema::catalog::Sequence;
use crate::schema::shares::address_set::AddressSet;
use crate::schema::shares::layout::{Lane, Layout, RANK_LIMIT};

const SERIAL_MAX: i64 = i32::MAX as i64;
const FIRST_DEPOT: u16 = SLOTS - TERRITORY;

fn sequence(start: i64, increment: i64, limit: i64) -> Sequence {
    Sequence {
        oid: 0,
        schema: 0,
        name: "s".into(),
        data_type: Type::INT8,
        start,
        increment,
        minimum: start.min(limit),
        maximum: start.max(limit),
        cache: 1,
        cycle: false,
        owner: None,
    }
}

fn terms(sequence: &Sequence, column_max: i64, slot: u16) -> Terms {
    let layout = Layout::new(sequence, column_max, -RANK_LIMIT);
    Terms {
        layout,
        layout_id: layout.id(),
        seat: slot.into(),
        slot: Some(slot),
        floor: -RANK_LIMIT,
        plain_floor: -RANK_LIMIT,
    }
}

fn next(count: &mut Count, terms: &Terms) -> Option<i64> {
    let mut stretch = count.next_stretch(terms)?;
    count.take(terms, &mut stretch, 1);
    Some(count.position.last)
}

#[test]
fn no_two_slots_or_banks_ever_share_a_value() {
    for sequence in [
        sequence(1, 1, 2),
        sequence(1, 1, 500),
        sequence(1, 1, 32767),
        sequence(1, 1, 600_000),
        sequence(100, 7, 4_000_000),
        sequence(-1, -2, -200_000),
    ] {
        let mut seen = HashSet::new();
        for slot in 0..SLOTS {
            let (terms, mut count) = (terms(&sequence, i64::MAX, slot), Count::new(&sequence));
            for generation in [0, 1] {
                while let loan = count.lend(&terms, generation, u64::MAX, &Default::default())
                    && loan != AddressSet::default()
                {
                    count.share_mut(&terms).borrowed.insert_all(&loan);
                }
            }
            let (left, before) = (count.left(&terms), seen.len());
            while let Some(value) = next(&mut count, &terms) {
                assert!(seen.insert(value), "{value} is handed out twice");
                assert!((sequence.minimum..=sequence.maximum).contains(&value));
                assert_eq!((value - sequence.start) % sequence.increment, 0);
            }
            assert_eq!((seen.len() - before) as u64, left);
        }
        let all = (sequence.maximum - sequence.minimum) / sequence.increment.abs() + 1;
        assert!(seen.len() as i64 > all * 98 / 100, "few belong to nobody");
    }
}

#[test]
fn every_slot_has_over_a_week_of_values_that_fit_an_integer() {
    for sequence in [sequence(1, 1, SERIAL_MAX), sequence(1, 1, i64::MAX)] {
        for slot in 0..SLOTS {
            let (terms, mut count) = (terms(&sequence, SERIAL_MAX, slot), Count::new(&sequence));
            assert!(count.left(&terms) > 260_000);
            count.skip(&terms, 260_000);
            assert!(count.position.last <= SERIAL_MAX);
        }
    }
}

#[test]
fn leaps_stay_within_the_lane_and_between_two_to_the_31_and_the_53() {
    let sequence = sequence(1, 1, i64::MAX);
    for slot in [0, 1, 3040, SLOTS - 1] {
        let (terms, mut count) = (terms(&sequence, i64::MAX, slot), Count::new(&sequence));
        for _run in 0..5000 {
            count.move_away(&terms);
            count.leap(&terms);
            let value = next(&mut count, &terms).unwrap();
            assert!((1 << 31..1 << 53).contains(&value));
            let (lane, _) = terms.layout.address_at(value.into()).unwrap();
            assert_eq!(lane, Lane::of_slot(slot));
        }
    }
}

/// A data directory in the model.
#[derive(Clone)]
struct Directory {
    terms: Terms,
    count: Count,
    generation: u32,
}

/// Nodes take, borrow, call `setval`, and are restored with no word from their peers.
/// A value may come twice only from one node, and only if it has not caught up in between.
fn run_model(sequence: &Sequence, seed: u64) {
    let mut random = StdRng::seed_from_u64(seed);
    let slots = [0, FIRST_DEPOT, 1, 2, 500, 501];
    let mut directories = Vec::from_iter(slots.map(|slot| Directory {
        terms: terms(sequence, i64::MAX, slot),
        count: Count::new(sequence),
        generation: 0,
    }));
    let mut backups: Vec<Option<Directory>> = vec![None; slots.len()];
    // For each node, what its peers know that it has used and lent, and every value that it took.
    let mut marks = vec![Vec::<Count>::new(); slots.len()];
    let mut heard = vec![HashSet::new(); slots.len()];
    let mut has_caught_up = vec![true; slots.len()];
    let mut takers = HashMap::new();

    for _ in 0..400 {
        let node = random.random_range(0..slots.len());
        let Directory { terms, .. } = directories[node];
        match random.random_range(0..100) {
            0..50 => {
                for _ in 0..random.random_range(1..60) {
                    let Some(value) = next(&mut directories[node].count, &terms) else {
                        break;
                    };
                    let taker = *takers.entry(value).or_insert(node);
                    assert_eq!(taker, node, "seed {seed}: two nodes took {value}");
                    let is_new = heard[node].insert(value);
                    assert!(is_new || !has_caught_up[node], "seed {seed}: {value} again");
                }
                marks[node].push(directories[node].count.clone());
            }
            50..70 => {
                let lender = &mut directories[random.random_range(0..2)];
                let wanted = random.random_range(1..300);
                let loan = lender.count.lend(
                    &lender.terms,
                    lender.generation,
                    wanted,
                    &Default::default(),
                );
                let lender = slots
                    .iter()
                    .position(|slot| Some(*slot) == lender.terms.slot);
                let lender = lender.unwrap();
                marks[lender].push(directories[lender].count.clone());
                let share = directories[node].count.share_mut(&terms);
                share.borrowed.insert_all(&loan);
            }
            70..80 => {
                if let Some(value) = takers.keys().choose(&mut random) {
                    directories[node].count.position = Position {
                        last: *value,
                        is_called: true,
                    };
                }
            }
            80..86 if has_caught_up[node] => backups[node] = Some(directories[node].clone()),
            86..92 if has_caught_up[node] => {
                if let Some(mut copy) = backups[node].take() {
                    copy.generation += 1;
                    copy.count.move_away(&terms);
                    directories[node] = copy;
                    has_caught_up[node] = false;
                }
            }
            _ => {
                let count = &mut directories[node].count;
                for mark in &marks[node] {
                    let share = mark.share(&terms).cloned().unwrap_or_default();
                    count.absorb(&terms, Some(&mark.plain), &share.used);
                    count.share_mut(&terms).lent.insert_all(&share.lent);
                }
                has_caught_up[node] = true;
            }
        }
    }
}

#[test]
fn a_restored_node_repeats_only_its_own_values_and_only_until_it_has_caught_up() {
    let sequences = [
        sequence(1, 1, 900),
        sequence(1, 1, 32767),
        sequence(-1, -3, -3_000_000),
        sequence(1, 1, SERIAL_MAX),
    ];
    for seed in 0..200 {
        run_model(&sequences[seed as usize % sequences.len()], seed);
    }
}
