//! Where a group's time goes: when each phase ended, what the nodes were doing until then, and why the last was last.
//!
//! It looks at the nodes only from outside, so it can measure any release.

use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};
use siding_fleet::{Direction, Node, Profile, waits_for_disk};

use crate::bench::Report;
use crate::bench::site::Tablet;

const INTERVAL: Duration = Duration::from_millis(100);
/// Packets and pauses come in bursts, so what a node was busy with is judged over this many intervals.
const INTERVALS_IN_A_STRETCH: usize = 5;
/// More than a greeting and a comparison take, and than live commits add while the last merge runs.
const FEW_BYTES: u64 = 64_000;

/// What a node had used, some time after link-up.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Sample {
    at: Duration,
    cpu: Duration,
    /// Up and down all of its links to depots.
    bytes: [u64; 2],
    waits_for_disk: bool,
}

/// One node's samples.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Timeline(Vec<Sample>);

/// A timeline, with what is needed to judge it.
pub(super) struct Course<'a> {
    pub(super) timeline: &'a Timeline,
    /// When the node showed everything.
    pub(super) end: Duration,
    /// The changed rows that it was owed.
    pub(super) rows: u64,
}

/// Samples `nodes` while `work` runs. Some of them are among `tablets`.
pub(super) fn record<T>(
    nodes: &[&Node],
    tablets: &[Tablet],
    start: Instant,
    work: impl FnOnce() -> T,
) -> (Vec<Timeline>, T) {
    let (stop, stopped) = mpsc::channel::<()>();
    let sample_all = move || {
        let mut timelines = Vec::from_iter(nodes.iter().map(|_| Timeline::default()));
        let mut is_last = false;
        loop {
            for (timeline, node) in timelines.iter_mut().zip(nodes) {
                timeline.0.extend(sample(node, tablets, start));
            }
            if is_last {
                return timelines;
            }
            is_last = stopped.recv_timeout(INTERVAL) != Err(RecvTimeoutError::Timeout);
        }
    };
    std::thread::scope(|scope| {
        let sampler = scope.spawn(sample_all);
        let result = work();
        drop(stop);
        (sampler.join().expect("sampling does not panic"), result)
    })
}

/// There is none while the node restarts.
fn sample(node: &Node, tablets: &[Tablet], start: Instant) -> Option<Sample> {
    let tablet = tablets.iter().find(|it| it.node.name() == node.name());
    let bytes = |way| {
        let links = tablet.into_iter().flat_map(Tablet::links);
        links.map(|link| link.traffic(way).bytes).sum()
    };
    Some(Sample {
        at: start.elapsed(),
        cpu: node.usage().ok()?.cpu,
        bytes: [Direction::Up, Direction::Down].map(bytes),
        waits_for_disk: waits_for_disk(node.process_id()?),
    })
}

/// What a node was doing for a short while. The three shares overlap.
struct Stretch {
    end: Duration,
    length: Duration,
    /// Of the cores that it may use.
    computing: f64,
    /// Of the link's rate, up and down.
    sending: [f64; 2],
    /// Of the time.
    on_disk: f64,
}

impl Stretch {
    fn busier_way(&self) -> f64 {
        self.sending[0].max(self.sending[1])
    }

    /// The share in which not even the busiest of the three was in use.
    fn waiting(&self) -> f64 {
        1.0 - self.computing.max(self.busier_way()).max(self.on_disk)
    }
}

impl Course<'_> {
    /// Up to the first that was taken after `time`, or after the end.
    fn samples(&self, time: Duration) -> &[Sample] {
        let samples = &self.timeline.0;
        let before = samples.partition_point(|it| it.at < time.min(self.end));
        &samples[..samples.len().min(before + 1)]
    }

    fn last(&self) -> Sample {
        self.samples(self.end).last().copied().unwrap_or_default()
    }

    fn cpu(&self) -> Duration {
        let first = self.timeline.0.first().copied().unwrap_or_default();
        self.last().cpu.saturating_sub(first.cpu)
    }

    fn first_time_that(&self, holds: impl Fn(&Sample) -> bool) -> Duration {
        let found = self.samples(self.end).iter().find(|it| holds(it));
        found.map_or(self.end, |it| it.at.min(self.end))
    }

    fn download_began(&self) -> Duration {
        self.first_time_that(|it| it.bytes[1] > FEW_BYTES)
    }

    fn download_ended(&self) -> Duration {
        let all = self.last().bytes[1];
        self.first_time_that(|it| it.bytes[1] + FEW_BYTES >= all)
    }

    /// Acknowledgements go on, but take far less of the link.
    fn upload_ended(&self, link: Profile) -> Duration {
        let stretches = self.stretches(self.end, 1.0, link);
        let last = stretches.filter(|it| it.sending[0] > 0.2).last();
        last.map_or(Duration::ZERO, |it| it.end.min(self.end))
    }

    fn stretches(
        &self,
        until: Duration,
        cores: f64,
        link: Profile,
    ) -> impl Iterator<Item = Stretch> {
        let samples = self.samples(until);
        let starts = (0..samples.len().saturating_sub(1)).step_by(INTERVALS_IN_A_STRETCH);
        starts.map(move |start| {
            let later = &samples[start + 1..samples.len().min(start + 1 + INTERVALS_IN_A_STRETCH)];
            let (first, last) = (samples[start], later[later.len() - 1]);
            let length = last.at - first.at;
            let share = |used: Duration| used.div_duration_f64(length).min(1.0);
            let sent = |way: usize| last.bytes[way].saturating_sub(first.bytes[way]);
            let on_disk = later.iter().filter(|it| it.waits_for_disk).count();
            Stretch {
                end: last.at,
                length,
                computing: share(last.cpu.saturating_sub(first.cpu).div_f64(cores)),
                sending: [0, 1].map(|way| share(link.time_to_send(sent(way)))),
                on_disk: on_disk as f64 / later.len() as f64,
            }
        })
    }
}

/// The percentage of the time of `stretches` that `share` makes up.
fn percentage<'a, T: 'a>(
    stretches: impl IntoIterator<Item = &'a (T, Stretch)>,
    share: impl Fn(&T, &Stretch) -> f64,
) -> f64 {
    let (mut part, mut whole) = (0.0, f64::MIN_POSITIVE);
    for (owner, stretch) in stretches {
        part += share(owner, stretch) * stretch.length.as_secs_f64();
        whole += stretch.length.as_secs_f64();
    }
    100.0 * part / whole
}

/// Each side comes with the cores that one of its nodes may use.
pub(super) fn report(
    (depots, depot_cores): (&[Course], f64),
    (tablets, tablet_cores): (&mut [Course], f64),
    link: Profile,
    report: &mut Report,
) {
    tablets.sort_by_key(|it| it.end);
    let Some(last) = tablets.last() else { return };
    let rank = |percent: usize| (tablets.len() * percent).div_ceil(100) - 1;
    let mut phase = |name: &str, ended: &dyn Fn(&Course) -> Duration| {
        let mut times = Vec::from_iter(tablets.iter().map(ended));
        times.sort();
        for (label, percent) in [("half", 50), ("90%", 90), ("last", 100)] {
            report.seconds(format!("{name}, {label}"), times[rank(percent)]);
        }
    };
    phase("download began", &|it| it.download_began());
    phase("upload ended", &|it| it.upload_ended(link));
    phase("download ended", &|it| it.download_ended());
    phase("shows all", &|it| it.end);

    let until = tablets[rank(90)].end;
    let stretches = |courses: &[Course], cores| {
        let mut all = Vec::new();
        for course in courses {
            let download = course.download_began()..=course.download_ended();
            all.extend((course.stretches(until, cores, link)).map(|it| (download.clone(), it)));
        }
        all
    };
    let (of_tablets, of_depots) = (
        stretches(tablets, tablet_cores),
        stretches(depots, depot_cores),
    );
    for (side, all) in [("depots", &of_depots), ("tablets", &of_tablets)] {
        let computing = percentage(all, |_, it| it.computing);
        report.add(format!("{side} computing"), computing, "%");
        let on_disk = percentage(all, |_, it| it.on_disk);
        report.add(format!("{side} on disk"), on_disk, "%");
    }
    let sending = percentage(&of_tablets, |_, it| it.busier_way());
    report.add("tablets' links busy", sending, "%");
    for (place, name) in ["before", "during", "after"].into_iter().enumerate() {
        let waiting = percentage(&of_tablets, |download, it| {
            let passed = [download.start(), download.end()].map(|time| it.end > *time);
            let is_there = passed.into_iter().filter(|it| *it).count() == place;
            if is_there { it.waiting() } else { 0.0 }
        });
        report.add(format!("tablets waiting {name} the download"), waiting, "%");
    }

    for (name, course) in [("median", &tablets[rank(50)]), ("last", last)] {
        report.count(format!("{name} tablet, rows owed"), course.rows);
        report.megabytes(format!("{name} tablet, down"), course.last().bytes[1]);
        let ended = course.download_ended();
        report.seconds(format!("{name} tablet, download ended"), ended);
        report.seconds(format!("{name} tablet, cpu"), course.cpu());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Waits for 2 s, downloads at the link's rate for 4, and then computes on half a core for `merging` seconds.
    fn tablet(merging: u64) -> Timeline {
        let sample = |tenths: u64| Sample {
            at: Duration::from_millis(100 * tenths),
            cpu: Duration::from_millis(50 * tenths.saturating_sub(60)),
            bytes: [0, 62_500 * (tenths.clamp(20, 60) - 20)],
            waits_for_disk: false,
        };
        Timeline((0..=60 + 10 * merging).map(sample).collect())
    }

    #[test]
    fn the_phases_and_shares_of_known_courses_are_found() {
        let timelines = [4, 4, 4, 4, 4, 4, 4, 4, 4, 9].map(tablet);
        let mut courses = Vec::from_iter(timelines.iter().map(|timeline| Course {
            timeline,
            end: timeline.0[timeline.0.len() - 1].at,
            rows: 1,
        }));
        let mut figures = Report::new("");
        report((&[], 8.0), (&mut courses, 0.5), Profile::POOR, &mut figures);
        for (name, expected) in [
            ("download began, half", 2.2),
            ("download ended, last", 5.9),
            ("shows all, 90%", 10.0),
            ("shows all, last", 15.0),
            ("tablets computing", 40.0),
            ("tablets' links busy", 40.0),
            ("tablets waiting before the download", 20.0),
            ("tablets waiting during the download", 0.0),
            ("last tablet, cpu", 4.5),
        ] {
            let found = figures.figure(name).unwrap();
            assert!((found - expected).abs() < 0.01, "{name} is {found}");
        }
    }
}
