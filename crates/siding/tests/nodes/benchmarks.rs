//! Every benchmark, run small. Each checks its own answers; these tests add the counts, and look at no time.

use siding_fleet::{Port, Profile};
use siding_lab::bench::{self, FleetOptions, GroupOptions, HostOptions, LocalOptions, Options, Report, ReturnOptions};

use crate::support::BINARY;

fn options(scale: f64, table_scale: f64) -> Options {
    Options { binary: BINARY.into(), seed: 1, scale, table_scale: Some(table_scale), keep: None, no_pinning: true }
}

#[track_caller]
fn assert_at_most(report: &Report, figure: &str, limit: f64) {
    assert!(report.figure(figure).unwrap() <= limit, "{figure} is over {limit}\n{report}");
}

#[test]
fn a_return_takes_the_same_bytes_against_ten_times_the_rows() {
    let variant = ReturnOptions { link: Profile::YARD, stall: false, conflicts: false, tenfold: true, postgres: false };
    let report = bench::tablet_return(&options(0.005, 0.002), &variant).unwrap();
    assert_at_most(&report, "tenfold bytes", 1.2);
    assert_at_most(&report, "bytes for each changed row", 100.0);
}

#[test]
fn a_return_over_a_flapping_link_is_right_while_both_sides_write() {
    let variant =
        ReturnOptions { link: Profile::FLAPPING, stall: true, conflicts: true, tenfold: false, postgres: true };
    bench::tablet_return(&options(0.005, 0.0005), &variant).unwrap();
}

#[test]
fn nodes_that_agree_say_little() {
    let report = bench::idle(&options(0.001, 0.0002)).unwrap();
    assert_at_most(&report, "agreeing (by siding.peers): bytes", 10_000.0);
}

#[test]
fn lost_rows_are_found_and_mended_unasked() {
    let report = bench::repair(&options(0.02, 0.001)).unwrap();
    assert_at_most(&report, "bytes", 20.0 * 2000.0 + 10_000.0);
}

#[test]
fn an_enrolled_tablet_has_everything_when_it_first_answers() {
    bench::enrol(&options(1.0, 0.001)).unwrap();
}

/// Runs a scenario as two hosts, which both happen to be this one.
fn on_two_hosts(scenario: impl Fn(HostOptions) -> anyhow::Result<Report> + Sync) {
    let port = Port::claim().unwrap();
    let (hosts, meeting_port) = (vec!["127.0.0.1".to_owned(); 2], port.address().port());
    let run = |host| scenario(HostOptions { hosts: hosts.clone(), host, meeting_port }).unwrap();
    std::thread::scope(|scope| {
        scope.spawn(|| run(1));
        run(0);
    });
}

#[test]
fn every_tablet_of_a_group_gets_its_mates_work() {
    on_two_hosts(|hosts| {
        bench::shift_end(
            &options(0.005, 0.0002),
            &GroupOptions { tablets: 12, link: Profile::YARD, stall: true, hosts },
        )
    });
}

#[test]
fn a_split_fleet_heals() {
    on_two_hosts(|hosts| bench::fleet(&options(0.003, 0.1), &FleetOptions { connected: 2, split: 3, hosts }));
}

#[test]
fn the_application_gets_the_answers_that_postgresql_gives() {
    bench::local(&options(0.01, 0.005), &LocalOptions { seconds: 0.0, no_pgbench: true }).unwrap();
}

#[test]
fn strict_commits_survive_their_writer() {
    bench::strict(&options(0.05, 0.0)).unwrap();
}
