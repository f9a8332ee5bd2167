//! A short run of every target, on its seeds with random changes. It is the same run every time.

use std::sync::atomic::{AtomicBool, Ordering};

use libtest_mimic::{Arguments, Failed, Trial};
use rand::prelude::*;
use siding_fuzz::{Specimen, TARGETS, Target};

/// A session's panic is caught and becomes an error, so only a hook sees them all.
static HAS_PANICKED: AtomicBool = AtomicBool::new(false);

fn main() {
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        HAS_PANICKED.store(true, Ordering::Relaxed);
        report(panic);
    }));
    let trials = TARGETS
        .iter()
        .map(|target| Trial::test(target.name, move || fuzz(target)));
    let trials = trials.chain([Trial::test(
        "definitions_under_other_oids",
        under_other_oids,
    )]);
    // One at a time, so that a panic is laid at the right door.
    libtest_mimic::run(
        &Arguments {
            test_threads: Some(1),
            ..Arguments::from_args()
        },
        trials.collect(),
    )
    .exit();
}

fn fuzz(target: &Target) -> Result<(), Failed> {
    let (specimen, random) = (Specimen::start(), &mut StdRng::seed_from_u64(1));
    let seeds = (target.seeds)(&specimen);
    let is_costly = [
        "login",
        "messages",
        "copy",
        "rows",
        "definitions",
        "invites",
        "greetings",
    ]
    .contains(&target.name);
    let (runs, mut accepted) = (if is_costly { 500 } else { 20_000 }, 0);
    for run in 0..seeds.len() + runs {
        let input = seeds
            .get(run)
            .cloned()
            .unwrap_or_else(|| mutate(&seeds, random));
        let outcome = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| {
            (target.run)(&specimen, &input)
        }));
        if HAS_PANICKED.swap(false, Ordering::Relaxed) {
            return Err(format!("a panic at b\"{}\"", input.escape_ascii()).into());
        }
        accepted += usize::from(matches!(outcome, Ok(true)));
    }
    match accepted >= seeds.len().div_ceil(2) && accepted < seeds.len() + runs && !seeds.is_empty()
    {
        true => Ok(()),
        false => Err(format!("{accepted} inputs were accepted, so the target tests little").into()),
    }
}

fn mutate(seeds: &[Vec<u8>], random: &mut StdRng) -> Vec<u8> {
    const EXTREMES: [&[u8]; 6] = [
        &[0; 4],
        &[0xff; 9],
        b"\x7f\xff\xff\xff",
        b"\x80\0\0\0",
        b"9999999999999999999",
        b"\x01",
    ];
    let mut input = seeds.choose(random).unwrap().clone();
    for _ in 0..random.random_range(1..4) {
        let (at, other) = (
            random.random_range(0..=input.len()),
            seeds.choose(random).unwrap(),
        );
        let new = match random.random_range(0..4) {
            0 => vec![random.random()],
            1 => EXTREMES.choose(random).unwrap().to_vec(),
            2 => other
                .iter()
                .skip(random.random_range(0..=other.len()))
                .take(12)
                .copied()
                .collect(),
            _ => Vec::new(),
        };
        let replaced = if random.random_ratio(3, 4) {
            new.len().max(1)
        } else {
            0
        };
        input.splice(at..input.len().min(at + replaced), new);
    }
    input
}

/// Each definition is given to a new object, and so names parts that are another's.
fn under_other_oids() -> Result<(), Failed> {
    let specimen = Specimen::start();
    let target = TARGETS.iter().find(|it| it.name == "definitions").unwrap();
    for mut input in (target.seeds)(&specimen) {
        input[1] ^= 1;
        (target.run)(&specimen, &input);
    }
    Ok(())
}
