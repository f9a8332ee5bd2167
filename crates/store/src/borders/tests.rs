//! The short cuts that judge many heads at once, against the plain rules.

use rand::prelude::*;
use siding_crdt::version_vector::moves::{Clearance, Departure, Record};
use siding_crdt::{Crossing, Dependency, Head, NodeId, Origin, ScopeId, ScopeSet, Seq, WriterId};

use super::blame::DoubtsBySide;
use super::border::{Border, Doubt, namings};
use super::outgrown::without_outgrown;
use super::{Borders, Lane};

const SCOPES: [ScopeId; 3] = [ScopeId(101), ScopeId(102), ScopeId(103)];

fn head_at(position: Seq) -> Head {
    let (node, nonce) = (NodeId([1; 32]), 0);
    Head {
        position,
        ..Head::new(Origin { node, nonce })
    }
}

fn some_places(random: &mut StdRng) -> Vec<(WriterId, Seq)> {
    let places = (0..3).map(|writer| (WriterId(writer), random.random_range(0..4)));
    places.filter(|(_, position)| *position > 0).collect()
}

fn some_head(random: &mut StdRng) -> (Lane, Head) {
    let mut scopes = SCOPES;
    scopes.shuffle(random);
    let ([scope, from, to], writer) = (scopes, random.random_range(0..6));
    let mut head = head_at(random.random_range(1..6));
    let (arrivals, writes) = (some_places(random), some_places(random));
    let write = |&(writer, at): &(WriterId, Seq)| Dependency::at((from, writer), at);
    let record = match writer {
        0 | 1 => {
            head.needs = writes.iter().map(write).collect();
            for (mover, at) in arrivals {
                let exit = Dependency::at((to, mover), at);
                head.moves.name(Crossing { from, to, exit });
            }
            None
        }
        2 => Some(Record::Departure(Departure {
            to,
            arrivals,
            named: writes.iter().map(|it| (from, write(it))).collect(),
        })),
        _ => Some(Record::Clearance(Clearance {
            from,
            arrivals,
            tables: Vec::new(),
            writes,
            exits: Vec::new(),
            route: None,
        })),
    };
    head.moves.record = record.map(Box::new);
    ((scope, WriterId(writer)), head)
}

/// Calls `check` with some stored heads and some that arrive.
fn for_many_heads(mut check: impl FnMut(&Borders, &[(Lane, &Head)])) {
    for seed in 0..500 {
        let (random, mut stored) = (&mut StdRng::seed_from_u64(seed), Borders::default());
        for _ in 0..5 {
            let (lane, head) = some_head(random);
            stored.add(lane, &head);
        }
        let heads = Vec::from_iter((0..40).map(|_| some_head(random)));
        check(
            &stored,
            &Vec::from_iter(heads.iter().map(|it| (it.0, &it.1))),
        );
    }
}

fn borders_with(stored: &Borders, heads: &[(Lane, &Head)]) -> Vec<Border> {
    let previews = stored.preview(heads, false).into_values();
    previews.map(|it| it.border).collect()
}

#[test]
fn a_pair_is_in_doubt_unless_one_clearance_has_both_sides() {
    for_many_heads(|stored, heads| {
        for border in borders_with(stored, heads) {
            let named = border.named_in(&ScopeSet::Everything, None);
            for (to, destination) in &border.destinations {
                let mut expected = Vec::new();
                for &(naming, position) in &named {
                    for arrival in destination.arrivals() {
                        let all = destination.clearances.values().map(|it| &it.1);
                        let reaches = all.filter(|it| it.is_of(arrival));
                        let cleared = reaches.map(|it| it.reach(naming.lane)).fold(0, Seq::max);
                        let pair = (naming.lane, arrival.0, cleared);
                        expected.extend((cleared < position).then_some(pair));
                    }
                }
                let pair = |it: Doubt| (it.named.lane(), it.arrival.unwrap().writer, it.excused.0);
                let found = border.uncleared(*to, &named).into_iter().map(pair);
                assert_eq!(Vec::from_iter(found), expected);
            }
        }
    });
}

fn brings(doubt: &Doubt, ((scope, _), head): (Lane, &Head)) -> bool {
    let mut named = namings(scope, head.dependencies(), &head.moves.crossings);
    let names_it = named.any(|(from, it, at)| {
        (from, it.lane, it.by) == (doubt.from, doubt.named.lane(), doubt.named_in)
            && at > doubt.excused.0
    });
    names_it
        || matches!((doubt.arrival, head.moves.record.as_deref()), (Some(arrival), Some(Record::Clearance(it)))
            if (it.from, scope) == (doubt.from, doubt.to) && it.is_of((arrival.writer, doubt.excused.1 + 1)))
}

#[test]
fn a_head_is_blamed_for_either_side_and_each_side_is_taken_once() {
    let (shown, mut blamed) = (ScopeSet::only([SCOPES[0], SCOPES[1]]), 0);
    for_many_heads(|stored, heads| {
        let mut doubts = Vec::new();
        for border in borders_with(stored, heads) {
            let mut found = border.doubts(&shown, None);
            if let Some(stored) = stored.by_origin.get(&border.scope) {
                let mut singly = found.clone();
                singly.chunks_mut(1).for_each(|it| stored.excuse_stored(it));
                stored.excuse_stored(&mut found);
                assert_eq!(found, singly);
            }
            doubts.append(&mut found);
        }
        let (all, mut left) = (DoubtsBySide::new(&doubts), DoubtsBySide::new(&doubts));
        let mut takers = vec![Vec::new(); doubts.len()];
        for (number, &(lane, head)) in heads.iter().enumerate() {
            let last = doubts.iter().rposition(|it| brings(it, (lane, head)));
            assert_eq!(all.last_brought_by(lane, head), last);
            for index in left.take_brought_by(lane, head) {
                takers[index].push(number);
            }
        }
        for (doubt, takers) in doubts.iter().zip(takers) {
            let first = heads.iter().position(|head| brings(doubt, *head));
            assert_eq!(takers.first().copied(), first);
            assert!(takers.len() <= 2);
            blamed += takers.len();
        }
    });
    assert!(blamed > 500, "{blamed}");
}

#[test]
fn outgrown_heads_make_no_difference() {
    let mut left_out = 0;
    for_many_heads(|stored, heads| {
        let said = |heads| {
            let borders = borders_with(stored, heads).into_iter();
            Vec::from_iter(
                borders.map(|it| (it.scope, it.named, it.named_elsewhere, it.departures)),
            )
        };
        let fewer = without_outgrown(heads);
        assert_eq!(said(&fewer[..]), said(heads));
        left_out += heads.len() - fewer.len();
    });
    assert!(left_out > 50, "{left_out}");
}

#[test]
fn one_head_of_a_lane_is_judged_however_many_batches_are_held() {
    let ([from, to, _], mut head, mut heads) = (SCOPES, head_at(0), Vec::new());
    for position in 1..=1000 {
        let exit = Dependency::at((to, WriterId(position % 50)), position);
        head.position = position;
        head.moves.name(Crossing { from, to, exit });
        // Two depots send it.
        heads.extend([head.clone(), head.clone()]);
    }
    let lane = (to, WriterId(1));
    let held = Vec::from_iter(heads.iter().map(|it| (lane, it)));
    assert_eq!(without_outgrown(&held), [(lane, &head)]);
}
