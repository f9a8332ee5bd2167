//! `quiet`: what a tablet costs its data plan and its battery while it has nothing to do.
//!
//! The real kernel carries the packets, and a router counts them, so that the bytes have their IP
//! headers and include the tries by TCP.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use siding_fleet::{Direction, Family, Fleet, Node, RoutedPath, WakeUps};

use super::{Options, PATIENCE, Report, arrival, site};

/// How long each state is watched at full size.
const WATCH: Duration = Duration::from_secs(120);
/// How long a tablet is given to settle into a state first.
const SETTLING: Duration = Duration::from_secs(10);
const DAY: Duration = Duration::from_secs(24 * 3600);
const DIRECTIONS: [Direction; 2] = [Direction::Up, Direction::Down];
const TABLE: &str = "CREATE TABLE notes (id int PRIMARY KEY)";

struct Scene {
    path: RoutedPath,
    depot: Node,
    tablet: Node,
    scale: f64,
    notes: u32,
    report: Report,
}

/// Runs `quiet`.
pub fn quiet(options: &Options) -> Result<Report> {
    let (fleet, path) = (Fleet::temporary(&options.binary)?, RoutedPath::new()?);
    let depot = site::depot_settings(&fleet, 0).on(path.listener());
    let depot = depot
        .reachable_at(path.listener_address(Family::V4))
        .start()?;
    depot.connect()?.batch_execute(TABLE)?;
    let tablet = site::tablet_settings(&fleet, 0).on(path.dialler());
    let tablet = tablet
        .join(depot.invite(&["1"])?)
        .peer(depot.sync_address());
    let mut scene = Scene {
        tablet: tablet.patience(PATIENCE).start()?,
        depot,
        path,
        scale: options.scale,
        notes: 0,
        report: Report::new(format!("quiet, seed {}", options.seed)),
    };
    scene.tablet.wait_for_sync()?;
    scene.watch("idle", "accept")?;

    // The tablet keeps its connection through this outage.
    scene.set_rule("drop")?;
    scene.write_note()?;
    scene.watch("cut off", "drop")?;
    scene.time_return("cut off", |scene| scene.set_rule("accept"))?;

    scene.set_rule("drop")?;
    scene.tablet.restart()?;
    scene.write_note()?;
    scene.watch("unanswered", "drop")?;
    scene.time_return("unanswered", |scene| scene.set_rule("accept"))?;

    // The tablet's own system knows when this outage ends.
    let gateway = scene.path.router_address(Direction::Up, Family::V4);
    scene.path.dialler().run("ip route del default")?;
    scene.write_note()?;
    std::thread::sleep(SETTLING.mul_f64(options.scale.min(1.0)));
    scene.time_return("no route", |scene| {
        let restore = format!("ip route add default via {gateway}");
        scene.path.dialler().run(&restore).map(drop)
    })?;

    let count = "SELECT count(*) FROM notes";
    let count: i64 = scene.depot.connect()?.query_one(count, &[])?.try_get(0)?;
    ensure!(
        count == i64::from(scene.notes),
        "the depot has {count} notes"
    );
    Ok(scene.report)
}

impl Scene {
    /// Has the routers `accept` or `drop` every packet, and count them from zero.
    fn set_rule(&self, verdict: &str) -> Result<()> {
        for direction in DIRECTIONS {
            let rule = format!("counter {verdict}");
            self.path.replace_rules(direction, &rule)?;
        }
        Ok(())
    }

    fn write_note(&mut self) -> Result<()> {
        self.notes += 1;
        let insert = format!("INSERT INTO notes VALUES ({})", self.notes);
        Ok(self.tablet.connect()?.batch_execute(&insert)?)
    }

    fn watch(&mut self, state: &str, verdict: &str) -> Result<()> {
        eprintln!("watching the tablet: {state}");
        std::thread::sleep(SETTLING.mul_f64(self.scale.min(1.0)));
        self.set_rule(verdict)?;
        let started = Instant::now();
        let process = self.tablet.process_id().expect("the tablet is running");
        let wake_ups = WakeUps::during(process, WATCH.mul_f64(self.scale))?;
        let mut bytes = 0;
        for direction in DIRECTIONS {
            bytes += self.path.counted_bytes(direction)?;
        }
        let elapsed = started.elapsed();
        for (thread, count) in &wake_ups.by_thread {
            eprintln!("  {count} wake-ups of {thread}");
        }
        let rate = wake_ups.total() as f64 / elapsed.as_secs_f64();
        self.report
            .add(format!("{state}: wake-ups"), rate, "a second");
        let daily = bytes as f64 * DAY.div_duration_f64(elapsed);
        self.report
            .megabytes(format!("{state}: bytes in a day"), daily as u64);
        Ok(())
    }

    /// Measures from the end of `heal` until the depot shows the last note.
    fn time_return(&mut self, state: &str, heal: impl Fn(&Self) -> Result<()>) -> Result<()> {
        let mut client = self.depot.connect()?;
        heal(self)?;
        let healed = Instant::now();
        let arrived = format!("SELECT count(*) FROM notes WHERE id = {}", self.notes);
        arrival::wait_for_row(&mut client, &arrived, Duration::from_millis(2))?;
        self.report
            .seconds(format!("{state}: time to sync again"), healed.elapsed());
        Ok(())
    }
}
