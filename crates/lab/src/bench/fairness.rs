//! `fairness`: tablets and the kernel's own TCP send through one bottleneck, and each one's share
//! is measured.
//!
//! ```text
//! tablets, TCP senders -- router -- tbf, then delay and loss -- router -- depot, TCP receiver
//! ```
//!
//! The bottleneck and its queue are the kernel's token bucket filter. Every sender has more to send
//! than it can. Each tablet writes a scope of its own, so nothing is relayed back.

use std::net::SocketAddr;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use postgres::Client;
use rand::prelude::*;
use siding_fleet::{Direction, Family, Fleet, Node, Profile, RoutedPath, TcpFlow};

use super::{Options, PATIENCE, Report};
use crate::parallel;

const ROW_BYTES: usize = 16_000;
const FIRST_TCP_PORT: u16 = 5001;
const SAMPLE_INTERVAL: Duration = Duration::from_millis(200);
/// At full size: how long all run together before they are measured, and while they are.
const SETTLING_TIME: Duration = Duration::from_secs(10);
const MEASURED_TIME: Duration = Duration::from_secs(40);

/// The bottleneck, and who shares it.
#[derive(Clone, Debug, clap::Args)]
pub struct FairnessOptions {
    /// The bottleneck's rate.
    #[arg(long, default_value_t = 5000)]
    pub kbit: u64,
    /// The round trip of the idle path.
    #[arg(long, default_value_t = 50)]
    pub round_trip_ms: u64,
    /// How long the bottleneck takes to send its full queue.
    #[arg(long, default_value_t = 50)]
    pub queue_ms: u64,
    /// The percentage of packets that are lost at random besides.
    #[arg(long, default_value_t = 0.0)]
    pub loss: f64,
    /// How many tablets send.
    #[arg(long, default_value_t = 1)]
    pub tablets: usize,
    /// The congestion control of each TCP flow, such as cubic or bbr.
    #[arg(long, value_delimiter = ',')]
    pub tcp: Vec<String>,
    /// The time from one sender's start to the next one's.
    #[arg(long, default_value_t = 0)]
    pub stagger_ms: u64,
    /// Start the TCP flows after the tablets, rather than before them.
    #[arg(long)]
    pub tablets_first: bool,
}

/// Runs `fairness`.
pub fn fairness(options: &Options, variant: &FairnessOptions) -> Result<Report> {
    let profile = Profile {
        round_trip: Duration::from_millis(variant.round_trip_ms),
        loss: variant.loss / 100.0,
        ..Profile::PERFECT
    };
    let path = RoutedPath::shaped(Profile::PERFECT, options.seed)?;
    let bytes_per_second = variant.kbit as f64 * 125.0;
    let stagger = Duration::from_millis(variant.stagger_ms);
    let settling_time = SETTLING_TIME.mul_f64(options.scale);
    let measured_time = MEASURED_TIME.mul_f64(options.scale);

    // A tablet can take the whole link while it is alone, and three times its share afterwards.
    let senders = variant.tablets + variant.tcp.len();
    let share = (3.0 / senders as f64).min(1.1);
    let seconds = stagger.as_secs_f64() * (senders - 1) as f64
        + (settling_time + measured_time).as_secs_f64() * share;
    let rows = (seconds * bytes_per_second) as usize / ROW_BYTES + 1;
    let (depot, tablets) = start_nodes(options, &path, variant.tablets)?;
    let backlogs = parallel::map(tablets.iter().zip(0..), 4, |(tablet, number)| {
        write_backlog(tablet, (options.seed << 8) + number, rows)
    })?;

    path.cable().set_profile(profile);
    let queue_bytes = bytes_per_second * variant.queue_ms as f64 / 1000.0;
    path.add_bottleneck(Direction::Up, variant.kbit, queue_bytes as u64)?;
    let mut flows = Vec::new();
    let mut start_flows = || -> Result<()> {
        for (name, port) in variant.tcp.iter().zip(FIRST_TCP_PORT..) {
            let address = SocketAddr::new(path.listener_address(Family::V4), port);
            flows.push(TcpFlow::start(&path, address, name)?);
            sleep(stagger);
        }
        Ok(())
    };
    if !variant.tablets_first {
        start_flows()?;
    }
    for tablet in &tablets {
        set_sync_mode(tablet, "all")?;
        sleep(stagger);
    }
    if variant.tablets_first {
        start_flows()?;
    }
    let (mut delays, rate) = (Vec::new(), bytes_per_second);
    let mut watch_queue = |time: Duration| -> Result<Vec<Duration>> {
        let started = Instant::now();
        while started.elapsed() < time {
            let queued = path.bottleneck(Direction::Up)?.queued_bytes;
            delays.push(Duration::from_secs_f64(queued as f64 / rate));
            sleep(SAMPLE_INTERVAL);
        }
        Ok(std::mem::take(&mut delays))
    };
    let early_delays = watch_queue(settling_time)?;

    let mut client = depot.connect()?;
    let before = received_bytes(&mut client, &tablets, &flows)?;
    let (queue_before, started) = (path.bottleneck(Direction::Up)?, Instant::now());
    let delays = watch_queue(measured_time)?;
    let after = received_bytes(&mut client, &tablets, &flows)?;
    let capacity = bytes_per_second * started.elapsed().as_secs_f64();
    let queue_after = path.bottleneck(Direction::Up)?;

    let mut report = Report::new(format!("fairness, seed {}", options.seed));
    let tablet_names = tablets.iter().map(|tablet| tablet.name().to_owned());
    let flow_names = variant.tcp.iter().zip(1..);
    let flow_names = flow_names.map(|(name, number)| format!("{name}-{number}"));
    let mut shares = Vec::new();
    for (index, name) in tablet_names.chain(flow_names).enumerate() {
        let share = 100.0 * after[index].saturating_sub(before[index]) as f64 / capacity;
        report.add(format!("share of {name}"), share, "%");
        shares.push(share);
    }
    report.add("link used", shares.iter().sum(), "%");
    let dropped = queue_after.dropped_packets - queue_before.dropped_packets;
    let offered = dropped + queue_after.sent_packets - queue_before.sent_packets;
    let dropped_share = 100.0 * dropped as f64 / offered.max(1) as f64;
    report.add("dropped at the queue", dropped_share, "%");
    report.percentile("queue while settling", early_delays, 100);
    report.latencies("queue", delays);
    let least = shares.iter().copied().fold(f64::MAX, f64::min);
    report.add("least of a fair share", least * senders as f64, "%");

    drop(flows);
    path.remove_bottleneck(Direction::Up)?;
    path.cable().set_profile(Profile::PERFECT);
    for (tablet, backlog) in tablets.iter().zip(backlogs) {
        tablet.wait_for_sync()?;
        let query = "SELECT noise FROM backlog WHERE tablet = $1 ORDER BY number";
        let stored = client.query(query, &[&tablet.name()])?;
        let stored = stored.iter().map(|row| row.get::<_, &[u8]>(0));
        ensure!(
            stored.eq(backlog.chunks(ROW_BYTES)),
            "the depot does not have what {} wrote",
            tablet.name()
        );
    }
    Ok(report)
}

/// A depot, and tablets that have joined it and then paused their sync.
fn start_nodes(options: &Options, path: &RoutedPath, count: usize) -> Result<(Node, Vec<Node>)> {
    let fleet = Fleet::temporary(&options.binary)?;
    let depot = fleet.node("depot").on(path.listener());
    let depot = depot.reachable_at(path.listener_address(Family::V4));
    let depot = depot.start()?;
    depot.connect()?.batch_execute(
        "CREATE TABLE backlog (tablet text, number int, noise bytea, PRIMARY KEY (tablet, number));
         SELECT siding.set_scope_column('backlog', 'tablet')",
    )?;
    let tablets = parallel::map(1..=count, 4, |number| {
        let name = format!("tablet-{number}");
        let tablet = fleet.node(&name).on(path.dialler()).dial_only();
        let tablet = tablet.join(depot.invite(&[&name])?).patience(PATIENCE);
        let tablet = tablet.peer(depot.sync_address()).start()?;
        tablet.wait_for_sync()?;
        set_sync_mode(&tablet, "paused")?;
        Ok(tablet)
    })?;
    Ok((depot, tablets))
}

fn set_sync_mode(node: &Node, mode: &str) -> Result<()> {
    let statement = format!("SELECT siding.set_sync_mode('{mode}')");
    Ok(node.connect()?.batch_execute(&statement)?)
}

/// Writes rows that do not compress, and returns their bytes.
fn write_backlog(tablet: &Node, seed: u64, rows: usize) -> Result<Vec<u8>> {
    let mut noise = vec![0; rows * ROW_BYTES];
    StdRng::seed_from_u64(seed).fill_bytes(&mut noise);
    let mut client = tablet.connect()?;
    let mut transaction = client.transaction()?;
    let insert = transaction.prepare("INSERT INTO backlog VALUES ($1, $2, $3)")?;
    for (row, number) in noise.chunks(ROW_BYTES).zip(0i32..) {
        transaction.execute(&insert, &[&tablet.name(), &number, &row])?;
    }
    transaction.commit()?;
    Ok(noise)
}

/// What has arrived from each tablet, by the depot's own count, and then from each flow.
fn received_bytes(depot: &mut Client, tablets: &[Node], flows: &[TcpFlow]) -> Result<Vec<u64>> {
    let query = "SELECT coalesce(sum(bytes_received), 0)::bigint FROM siding.peers WHERE name = $1";
    let mut counts = Vec::new();
    for tablet in tablets {
        let count: i64 = depot.query_one(query, &[&tablet.name()])?.try_get(0)?;
        counts.push(count as u64);
    }
    for flow in flows {
        counts.push(flow.received_bytes()?);
    }
    Ok(counts)
}
