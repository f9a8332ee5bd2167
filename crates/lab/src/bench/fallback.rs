//! `fallback`: `return` where UDP is blocked, through a real HTTP proxy.
//!
//! The nodes run in network namespaces, with `poor` less its loss between them, so that the
//! kernel's own TCP meets the link. The same return is made three times: by UDP, with UDP blocked
//! throughout, and with UDP blocked once half of the bytes have passed.

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use anyhow::Result;
use siding_fleet::{Direction, Family, Node, Profile, Proxy, RoutedPath, wait_until};

use super::arrival::{self, Watcher};
use super::site::{self, Site};
use super::{Options, PATIENCE, Report, WEEK};
use crate::harrowgate::Record;

const PROXY_PORT: u16 = 3128;

/// The variants of `fallback`.
#[derive(Clone, Debug, Default, clap::Args)]
pub struct FallbackOptions {
    /// Put the proxy on the tablet's side of the slow link, rather than on the depot's.
    #[arg(long)]
    pub near_proxy: bool,
    /// Another link than `poor` without its loss.
    #[arg(long, value_name = "PROFILE")]
    pub link: Option<Profile>,
}

impl FallbackOptions {
    fn link(&self) -> Profile {
        self.link.unwrap_or(Profile {
            loss: 0.0,
            ..Profile::POOR
        })
    }
}

/// When UDP stops passing.
#[derive(Clone, Copy, PartialEq)]
enum Block {
    Never,
    Throughout,
    /// Once the tablet has sent this many bytes.
    After(u64),
}

struct Outcome {
    time: Duration,
    bytes_up: u64,
    bytes_down: u64,
}

/// Runs `fallback`.
pub fn fallback(options: &Options, variant: &FallbackOptions) -> Result<Report> {
    let by_udp = run(options, variant, Block::Never)?;
    let blocked = run(options, variant, Block::Throughout)?;
    let half_way = run(options, variant, Block::After(by_udp.bytes_up / 2))?;

    let mut report = Report::new(format!("fallback, seed {}", options.seed));
    for (name, outcome) in [
        ("by UDP", &by_udp),
        ("UDP blocked", &blocked),
        ("blocked half way", &half_way),
    ] {
        let busier = outcome.bytes_up.max(outcome.bytes_down);
        report.count(
            format!("{name}: bytes"),
            outcome.bytes_up + outcome.bytes_down,
        );
        report.seconds(
            format!("{name}: link floor"),
            variant.link().time_to_send(busier),
        );
        report.seconds(format!("{name}: time"), outcome.time);
    }
    report.seconds("target", by_udp.time.mul_f64(1.3) + Duration::from_secs(3));
    report.seconds("time", blocked.time.max(half_way.time));
    Ok(report)
}

fn run(options: &Options, variant: &FallbackOptions, block: Block) -> Result<Outcome> {
    let path = RoutedPath::shaped(variant.link(), options.seed)?;
    let side = if variant.near_proxy {
        Direction::Up
    } else {
        Direction::Down
    };
    let proxy_address = SocketAddr::new(path.router_address(side, Family::V4), PROXY_PORT);
    let _proxy = Proxy::tinyproxy(Some(path.router(side)), proxy_address, "")?;
    let mut site = Site::start(options, 1, variant.link())?;
    path.cable().cut();
    move_to(&path, &mut site, options, proxy_address)?;
    if block == Block::Throughout {
        block_udp(&path)?;
    }

    let (dataset, depot) = (&site.dataset, &site.depot);
    let (tablet, region) = (&site.tablets[0].node, site.tablets[0].region);
    let owed = site::work(dataset, depot, 0, region, options.scaled(WEEK / 3))?;
    let brought = site::work(dataset, tablet, 1, region, options.scaled(WEEK))?;
    let record: Record = [owed, brought].into_iter().collect();
    site::settle(tablet)?;
    site::settle(depot)?;
    let digest = dataset.digest(&record);
    let mut watchers = vec![
        Watcher::new(tablet, vec![region], &digest)?,
        Watcher::new(depot, vec![region], &digest)?,
    ];

    let sent = |direction| path.cable().traffic(direction).bytes;
    path.cable().reset_traffic();
    path.cable().heal();
    let link_up = Instant::now();
    if let Block::After(bytes) = block {
        wait_until(
            "half is sent",
            PATIENCE,
            || Ok(sent(Direction::Up) >= bytes),
        )?;
        block_udp(&path)?;
    }
    let times = arrival::wait_for_all(&mut watchers, link_up)?;
    let outcome = Outcome {
        time: times[0].max(times[1]),
        bytes_up: sent(Direction::Up),
        bytes_down: sent(Direction::Down),
    };

    tablet.wait_for_sync()?;
    let expected = if block == Block::Never { "udp" } else { "tcp" };
    wait_for_transport(tablet, expected)?;
    arrival::verify_changes(watchers, dataset, &record, &Record::default())?;
    site.verify(&record)?;
    Ok(outcome)
}

/// Starts the site's nodes again, at the two ends of `path`.
fn move_to(path: &RoutedPath, site: &mut Site, options: &Options, proxy: SocketAddr) -> Result<()> {
    let tablet = &mut site.tablets[0];
    tablet.node.stop()?;
    site.depot.stop()?;
    site.depot = site::pin_depot(options, site::depot_settings(&site.fleet, 0), 0)
        .on(path.listener())
        .reachable_at(path.listener_address(Family::V4))
        .start()?;
    tablet.node = site::pin_tablet(options, site::tablet_settings(&site.fleet, 0), 1, 0)
        .on(path.dialler())
        .peer(site.depot.sync_address())
        .arguments(["--proxy", &format!("http://{proxy}")])
        .start()?;
    Ok(())
}

fn block_udp(path: &RoutedPath) -> Result<()> {
    path.add_rule(Direction::Up, "meta l4proto udp drop")?;
    path.add_rule(Direction::Down, "meta l4proto udp drop")
}

fn wait_for_transport(tablet: &Node, expected: &str) -> Result<()> {
    let mut client = tablet.connect()?;
    let query = "SELECT FROM siding.peers WHERE transport = $1";
    wait_until(&format!("the tablet uses {expected}"), PATIENCE, || {
        Ok(!client.query(query, &[&expected])?.is_empty())
    })
}
