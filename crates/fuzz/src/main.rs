//! libFuzzer's entry. `SIDING_FUZZ_TARGET` names the target, and `SIDING_FUZZ_CORPUS` a folder for its seeds.

#![no_main]

use std::path::PathBuf;
use std::sync::LazyLock;

use siding_fuzz::{Specimen, TARGETS, Target};

static SUBJECT: LazyLock<(&Target, Specimen)> = LazyLock::new(|| {
    let name = std::env::var("SIDING_FUZZ_TARGET").unwrap_or_default();
    let Some(target) = TARGETS.iter().find(|target| target.name == name) else {
        TARGETS
            .iter()
            .for_each(|target| println!("{}", target.name));
        std::process::exit(i32::from(!name.is_empty()));
    };
    let specimen = Specimen::start();
    if let Some(corpus) = std::env::var_os("SIDING_FUZZ_CORPUS").map(PathBuf::from) {
        for (number, seed) in (target.seeds)(&specimen).iter().enumerate() {
            std::fs::write(corpus.join(format!("seed-{number}")), seed)
                .expect("the corpus is writable");
        }
    }
    (target, specimen)
});

libfuzzer_sys::fuzz_target!(init: LazyLock::force(&SUBJECT), |input: &[u8]| {
    let (target, specimen) = &*SUBJECT;
    (target.run)(specimen, input);
});
