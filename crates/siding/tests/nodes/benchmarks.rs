//! Every benchmark, run small. Each checks its own answers; these tests add the counts, and look at no time.

use std::time::Duration;

use siding_fleet::{Outages, Port, Profile};
use siding_lab::bench::{
    self, DeviceOptions, FailoverOptions, FleetOptions, GroupOptions, HostOptions, LocalOptions,
    Options, PathFault, Report, ReturnOptions,
};
use siding_lab::plots::{self, Plot, SweepOptions};

use crate::support::BINARY;

fn options(scale: f64, table_scale: f64) -> Options {
    Options {
        binary: BINARY.into(),
        seed: 1,
        scale,
        table_scale: Some(table_scale),
        keep: None,
        no_pinning: true,
        ageing: false,
    }
}

#[track_caller]
fn assert_at_most(report: &Report, figure: &str, limit: f64) {
    assert!(
        report.figure(figure).unwrap() <= limit,
        "{figure} is over {limit}\n{report}"
    );
}

#[test]
fn a_return_takes_the_same_bytes_against_ten_times_the_rows() {
    let variant = ReturnOptions {
        tenfold: true,
        ..ReturnOptions::plain(Profile::YARD)
    };
    let report = bench::tablet_return(&options(0.005, 0.002), &variant).unwrap();
    assert_at_most(&report, "tenfold bytes", 1.2);
    assert_at_most(&report, "bytes for each changed row", 100.0);
}

#[test]
fn a_return_through_a_proxy_is_right_and_takes_few_more_bytes() {
    let report = bench::fallback(&options(0.03, 0.001), &Default::default()).unwrap();
    let by_udp = report.figure("by UDP: bytes").unwrap();
    assert_at_most(&report, "UDP blocked: bytes", 1.3 * by_udp);
}

#[test]
fn a_return_takes_about_the_same_bytes_after_weeks_of_moves_deletes_and_restarts() {
    let variant = bench::AgedOptions {
        weeks: 2,
        move_every: 2,
        other_tablets: 75,
        link: Profile::YARD,
    };
    let report = bench::aged(&options(0.005, 0.0005), &variant).unwrap();
    assert_at_most(&report, "aged bytes", 1.5);
}

#[test]
fn a_return_over_a_flapping_link_is_right_while_both_sides_write() {
    let variant = ReturnOptions {
        stall: true,
        conflicts: true,
        postgres: true,
        ..ReturnOptions::plain(Profile::FLAPPING)
    };
    bench::tablet_return(&options(0.005, 0.0005), &variant).unwrap();
}

/// A return of 6,000 rows through the kernel's routers, with these faults.
fn return_through_the_kernel(faults: &[PathFault]) {
    let variant = ReturnOptions {
        kernel: faults.to_vec(),
        ..ReturnOptions::plain(Profile::POOR)
    };
    bench::tablet_return(&options(0.015, 0.0005), &variant).unwrap();
}

#[test]
fn a_return_is_right_over_a_lossy_ipv6_path_that_narrows_without_a_word() {
    use PathFault::*;
    return_through_the_kernel(&[Ipv6, Mtu1420, NoIcmp, Narrowing, Loss]);
}

#[test]
fn a_return_is_right_through_a_policer_and_a_nat_that_is_flushed() {
    use PathFault::*;
    return_through_the_kernel(&[Mtu1280, LimitedUdp, NatFlush]);
}

#[test]
fn a_return_is_right_when_its_own_firewall_stops_it_until_the_nat_has_lapsed() {
    use PathFault::*;
    return_through_the_kernel(&[Ipv6, OwnFirewall, NatLapse]);
}

#[test]
fn a_return_is_right_after_a_firewall_has_rejected_everything() {
    use PathFault::*;
    return_through_the_kernel(&[Rejection]);
}

#[test]
fn a_return_is_right_by_tcp_when_udp_is_rejected_and_the_address_changes() {
    use PathFault::*;
    return_through_the_kernel(&[RejectedUdp, NewAddress]);
}

#[test]
fn a_return_is_right_when_the_interface_comes_back_with_another_address() {
    use PathFault::*;
    return_through_the_kernel(&[NewAddress]);
}

#[test]
fn tablets_that_share_a_bottleneck_with_tcp_deliver_everything() {
    let variant = bench::FairnessOptions {
        kbit: 5000,
        round_trip_ms: 50,
        queue_ms: 25,
        loss: 0.0,
        tablets: 2,
        tcp: vec!["reno".into()],
        stagger_ms: 500,
        tablets_first: false,
    };
    bench::fairness(&options(0.1, 0.0), &variant).unwrap();
}

#[test]
fn a_session_that_is_idle_in_a_transaction_holds_up_no_return_and_keeps_its_snapshot() {
    let variant = ReturnOptions {
        stall: true,
        idle_transaction: true,
        ..ReturnOptions::plain(Profile::YARD)
    };
    bench::tablet_return(&options(0.005, 0.0005), &variant).unwrap();
}

#[test]
fn commits_of_every_size_to_the_rows_that_are_being_merged_are_kept() {
    let variant = bench::CommitSizesOptions {
        pause_ms: 0,
        same_rows: true,
    };
    bench::commit_sizes(&options(0.02, 0.02), &variant).unwrap();
}

#[test]
fn a_mate_fetches_only_the_photograph_that_it_opens() {
    let variant = bench::PhotoWeekOptions {
        link: Profile::YARD,
        no_comparison: true,
    };
    let report = bench::photo_week(&options(0.005, 0.0005), &variant).unwrap();
    assert_at_most(&report, "mate's bytes against the photograph", 1.2);
}

#[test]
fn photographs_cross_a_link_once_although_both_sides_are_killed() {
    let variant = bench::PhotoPatchyOptions {
        link: Some(Profile::POOR),
    };
    let report = bench::photo_patchy(&options(0.2, 0.2), &variant).unwrap();
    assert_at_most(&report, "ordinary: bytes against the values", 1.5);
    assert_at_most(&report, "attachments: bytes against the values", 1.5);
}

#[test]
fn nodes_that_agree_say_little() {
    let report = bench::idle(&options(0.001, 0.0002)).unwrap();
    assert_at_most(&report, "agreeing (by siding.peers): bytes", 10_000.0);
}

#[test]
fn a_quiet_tablet_syncs_again_after_each_kind_of_outage() {
    bench::quiet(&options(0.02, 0.0)).unwrap();
}

#[test]
fn returns_over_patchy_and_dire_links_are_right() {
    std::thread::scope(|scope| {
        for (link, scale) in [(Profile::PATCHY, 0.005), (Profile::DIRE, 0.02)] {
            let variant = ReturnOptions::plain(link);
            scope.spawn(move || bench::tablet_return(&options(scale, 0.0005), &variant).unwrap());
        }
    });
}

#[test]
fn lost_rows_are_found_and_mended_unasked() {
    let report = bench::repair(&options(0.02, 0.001)).unwrap();
    assert_at_most(&report, "bytes", 20.0 * 2000.0 + 10_000.0);
}

#[test]
fn an_enrolled_tablet_has_everything_when_it_first_answers() {
    bench::enrol(&options(1.0, 0.001), DeviceOptions::default()).unwrap();
}

const WEAK_AND_SLOW: DeviceOptions = DeviceOptions {
    weak: Some(0.5),
    fsync_ms: 5,
};

/// The flash has really been slow, and the CPU was divided by some rows.
#[track_caller]
fn assert_reports_the_device(report: &Report) {
    assert!(
        report.figure("most fsyncs of a tablet").unwrap() > 0.0,
        "{report}"
    );
    for side in ["tablet", "depot"] {
        for moment in ["", ", until quiet"] {
            let figure = report.figure(&format!("{side} cpu for a row{moment}"));
            assert!(figure.is_some_and(f64::is_finite), "{report}");
        }
    }
}

#[test]
fn a_weak_tablet_with_slow_flash_enrols() {
    assert_reports_the_device(&bench::enrol(&options(1.0, 0.001), WEAK_AND_SLOW).unwrap());
}

#[test]
fn a_weak_tablet_with_slow_flash_returns_while_it_commits() {
    let variant = ReturnOptions {
        device: WEAK_AND_SLOW,
        ..ReturnOptions::plain(Profile::YARD)
    };
    let report = bench::tablet_return(&options(0.005, 0.0005), &variant).unwrap();
    assert_reports_the_device(&report);
    assert!(
        report.figure("tablet-1 commit, busy, max").is_some(),
        "{report}"
    );
}

#[test]
fn a_crew_of_weak_tablets_with_slow_flash_ends_its_week_while_both_sides_commit() {
    let group = GroupOptions {
        tablets: 21,
        regions: Some(1),
        stall: true,
        device: WEAK_AND_SLOW,
        ..small_group(HostOptions::default())
    };
    let report = bench::week_end(&options(0.002, 0.0005), &group).unwrap();
    assert_reports_the_device(&report);
    assert!(
        report.figure("tablet-1 commit, busy, max").is_some(),
        "{report}"
    );
}

/// Runs a scenario as two hosts, which both happen to be this one.
fn on_two_hosts(scenario: impl Fn(HostOptions) -> anyhow::Result<Report> + Sync) {
    let port = Port::claim().unwrap();
    let (hosts, meeting_port) = (vec!["127.0.0.1".to_owned(); 2], port.address().port());
    let run = |host| {
        scenario(HostOptions {
            hosts: hosts.clone(),
            host,
            meeting_port,
            small_disks: false,
            set_up_only: false,
        })
        .unwrap()
    };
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
            &GroupOptions {
                tablets: 12,
                link: Profile::YARD,
                stall: true,
                latecomer: true,
                stragglers: false,
                link_scale: None,
                crews: Default::default(),
                releases: Default::default(),
                device: DeviceOptions::default(),
                regions: None,
                hosts,
            },
        )
    });
}

#[test]
fn recorded_uploads_replay_to_the_right_rows() {
    let replay = bench::ReplayOptions {
        regions: 10,
        step: Some(600),
        uploads: 12,
        tablet: false,
        together: 5,
        by_region: true,
        no_history: false,
        threads: 8,
    };
    let report = bench::replay(&options(0.005, 0.0002), &replay).unwrap();
    assert_eq!(report.figure("uploads"), Some(12.0));
}

#[test]
fn live() {
    let report = bench::live(&options(0.08, 0.0002)).unwrap();
    assert_eq!(report.figure("tablets"), Some(6.0));
}

#[test]
fn a_week_is_right_with_half_of_a_crew_on_the_previous_release() {
    let group = GroupOptions {
        tablets: 31,
        regions: Some(1),
        releases: bench::ReleaseOptions {
            previous_tablets: Some(0.5),
            previous_depots: false,
        },
        ..small_group(HostOptions::default())
    };
    let report = bench::week_end(&options(0.002, 0.0005), &group).unwrap();
    assert_eq!(report.figure("tablets of the previous release"), Some(2.0));
}

fn small_group(hosts: HostOptions) -> GroupOptions {
    GroupOptions {
        tablets: 4,
        link: Profile::YARD,
        stall: false,
        latecomer: false,
        stragglers: false,
        link_scale: None,
        crews: Default::default(),
        releases: Default::default(),
        device: DeviceOptions::default(),
        regions: None,
        hosts,
    }
}

#[test]
fn depots_that_were_split_while_their_tablets_returned_agree() {
    on_two_hosts(|hosts| bench::split_depots(&options(0.005, 0.0002), &small_group(hosts)));
}

#[test]
fn tablets_whose_depot_is_killed_finish_at_their_second() {
    on_two_hosts(|hosts| {
        let failover = FailoverOptions {
            group: small_group(hosts),
            no_kill: false,
            week: false,
        };
        bench::failover(&options(0.005, 0.0002), &failover)
    });
}

#[test]
fn tablets_with_one_radio_and_a_week_each_finish_at_their_second_depot() {
    let failover = FailoverOptions {
        group: small_group(HostOptions::default()),
        no_kill: false,
        week: true,
    };
    bench::failover(&options(0.002, 0.0002), &failover).unwrap();
}

#[test]
fn the_links_of_a_crew_with_a_hotspot_carry_each_byte_about_once() {
    let folder = tempfile::tempdir().unwrap();
    let options = Options {
        keep: Some(folder.path().into()),
        ..options(0.04, 0.002)
    };
    let run = |crews| {
        let group = GroupOptions {
            tablets: 60,
            regions: Some(1),
            link: Profile::POOR,
            crews,
            ..small_group(HostOptions::default())
        };
        let report = bench::week_end(&options, &group).unwrap();
        ["bytes up", "bytes down"].map(|name| report.figure(name).unwrap())
    };
    let hotspots = |crew, met_before| bench::HotspotOptions {
        hotspots: true,
        crew,
        met_before,
    };
    // Without a hotspot, each of the six tablets downloads five weeks.
    let [six_weeks, thirty_weeks] = run(bench::HotspotOptions::default());
    let [up, down] = run(hotspots(None, true));
    assert!(up < 2.0 * six_weeks, "{up} against {six_weeks}");
    assert!(down < 0.1 * thirty_weeks, "{down} against {thirty_weeks}");
    // Each of two crews is owed three weeks. Tablet by tablet that would be eighteen.
    let [up, down] = run(hotspots(Some(3), true));
    assert!(up < 2.0 * six_weeks, "{up} against {six_weeks}");
    assert!(down < 0.45 * thirty_weeks, "{down} against {thirty_weeks}");
}

#[test]
fn stragglers_on_a_shared_link_get_their_mates_work_from_kept_folders() {
    let folder = tempfile::tempdir().unwrap();
    let options = Options {
        keep: Some(folder.path().into()),
        ..options(0.002, 0.0002)
    };
    let group = GroupOptions {
        tablets: 12,
        stragglers: true,
        ..small_group(HostOptions::default())
    };
    for _ in 0..2 {
        let report = bench::yard(&options, &group).unwrap();
        let rows = 12.0 * report.figure("changed rows on each tablet").unwrap();
        assert!(report.figure("bytes up").unwrap() > 10.0 * rows, "{report}");
        assert!(report.figure("slowest slow tablet").is_some());
        assert!(report.figure("its link floor").unwrap() > 0.0);
    }
}

#[test]
fn no_snapshot_is_torn_while_weeks_with_moves_cross_in_windows_and_both_sides_are_killed() {
    let (up, down) = (Duration::from_secs(4), Duration::from_secs(1));
    let link = Profile {
        bits_per_second: Some(2_000_000),
        outages: Outages::Regular { up, down },
        ..Profile::YARD
    };
    let variant = bench::WindowsOptions { link, moves: true };
    bench::windows(&options(0.04, 0.001), &variant).unwrap();
}

#[test]
fn a_split_fleet_heals() {
    on_two_hosts(|hosts| {
        bench::fleet(
            &options(0.003, 0.1),
            &FleetOptions {
                connected: 2,
                split: 3,
                haste: 1,
                hosts,
            },
        )
    });
}

#[test]
fn on_a_monday_every_tablet_is_served_although_a_depot_dies() {
    on_two_hosts(|hosts| {
        let monday = bench::MondayOptions {
            depth: 0.02,
            regions_each: 1,
            tablets_each: 3,
            spread: 2,
            absent_after: 20,
            dir: None,
            depot_hosts: 0,
            weak: None,
            previous: None,
            hosts,
        };
        bench::monday(&options(0.1, 0.00025), &monday)
    });
}

#[test]
fn the_application_gets_the_answers_that_postgresql_gives() {
    bench::local(
        &options(0.01, 0.005),
        &LocalOptions {
            seconds: 0.0,
            no_pgbench: true,
            cache_mb: 64,
        },
    )
    .unwrap();
}

#[test]
fn writes_leave_the_rows_that_postgresql_has() {
    let own = LocalOptions {
        seconds: 1.0,
        no_pgbench: false,
        cache_mb: 64,
    };
    bench::writes(&options(0.01, 0.01), &own).unwrap();
}

const TABLET: bench::TabletOptions = bench::TabletOptions {
    cache_mb: 64,
    limit: 600,
};

#[test]
fn chores_leave_the_rows_that_postgresql_has() {
    bench::chores(&options(0.005, 0.005), &TABLET).unwrap();
}

#[test]
fn a_standard_suite_fails_for_a_wrong_answer() {
    let folder = tempfile::tempdir().unwrap();
    let write = |name, text| std::fs::write(folder.path().join(name), text).unwrap();
    write("schema.sql", "CREATE TABLE t (n int PRIMARY KEY)");
    write("t.csv", "1\n2\n");
    write("q1.sql", "SELECT sum(n) FROM t");
    let own = bench::StandardOptions {
        suite: vec![folder.path().into()],
        rounds: 1,
        tablet: TABLET,
    };
    bench::standard(&options(1.0, 1.0), &own).unwrap();
    write("q2.sql", "SELECT current_user FROM t");
    let error = bench::standard(&options(1.0, 1.0), &own).err().unwrap();
    assert!(format!("{error:#}").contains("wrong answer"), "{error:#}");
}

#[test]
fn the_baselines_deliver_every_change() {
    let link = siding_fleet::Profile::YARD;
    bench::baselines(&options(0.005, 0.003), &bench::BaselineOptions { link }).unwrap();
}

#[test]
fn scans_give_postgresqls_answers_however_the_rows_came() {
    let own = bench::ScanOptions {
        rounds: 1,
        cache_mb: 16,
    };
    bench::scan(&options(0.005, 0.01), &own).unwrap();
}

#[test]
fn small_queries_read_few_keys_even_of_a_hot_row_or_a_queue() {
    bench::reads(&options(0.003, 0.03), &bench::ReadsOptions { depot: false }).unwrap();
}

#[test]
fn strict_commits_survive_their_writer() {
    bench::strict(&options(0.05, 0.0)).unwrap();
}

#[test]
fn a_sweep_records_each_run_and_its_plot_can_be_drawn_again() {
    let folder = tempfile::tempdir().unwrap();
    let (at, note, hosts) = (vec![100], "a test".into(), HostOptions::default());
    let sweep = SweepOptions {
        plot: Plot::Difference,
        at,
        runs: 1,
        note,
        folder: folder.path().into(),
        hosts,
    };
    plots::sweep(&options(1.0, 0.0002), &sweep).unwrap();
    let picture = folder.path().join("difference.svg");
    std::fs::remove_file(&picture).unwrap();
    plots::draw_all(folder.path()).unwrap();
    assert_eq!(
        std::fs::read_to_string(picture)
            .unwrap()
            .matches("<circle")
            .count(),
        2
    );
}
