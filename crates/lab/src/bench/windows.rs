//! `windows`: a week goes up and a mate's week comes down, over a link that is up for half a minute at a time.

mod alarms;
mod ledger;

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use siding_fleet::{Direction, Link, Node, Outages, Profile};

use super::arrival::POLL_INTERVAL;
use super::site::{self, Site};
use super::{Options, PATIENCE, Report, WEEK, photos};
use crate::harrowgate::{Record, Region};
use alarms::Alarms;
use ledger::{Ledger, STORES};

/// The positions of the nodes among those that are watched.
const TABLET: usize = 0;
const DEPOT: usize = 1;
const MATE: usize = 2;
/// Each way, and the node at its end.
const WAYS: [(Direction, usize); 2] = [(Direction::Up, DEPOT), (Direction::Down, TABLET)];
const ROWS_BETWEEN_TRANSFERS: u64 = 300;

/// The options of `windows`.
#[derive(Clone, Debug, clap::Args)]
pub struct WindowsOptions {
    /// The tablet's link, and its mate's.
    #[arg(long, value_name = "PROFILE", default_value = "windows")]
    pub link: Profile,
    /// Have both weeks move rows between scopes all along.
    #[arg(long)]
    pub moves: bool,
}

/// Runs `windows`, after the same backlog on a steady link to compare its bytes with.
pub fn windows(options: &Options, variant: &WindowsOptions) -> Result<Report> {
    let steady = {
        let mut backlog = Backlog::write(options, variant.moves)?;
        let crossing = backlog.deliver(Profile::POOR, None)?;
        backlog.verify()?;
        crossing.bytes
    };
    let profile = variant.link;
    let mut backlog = Backlog::write(options, variant.moves)?;
    let crossing = backlog.deliver(profile, Some(steady[0]))?;

    let mut report = Report::new(format!(
        "windows on {}, seed {}",
        profile.name, options.seed
    ));
    report.count("changed rows each way", options.scaled(WEEK));
    report.seconds("time", crossing.time);
    report.seconds("of which signal", profile.time_up(crossing.time));
    report.count("outages", crossing.outages.len() as u64);
    for (way, name) in ["up", "down"].into_iter().enumerate() {
        let bytes = crossing.bytes[way];
        let unseen = crossing.outages.iter().map(|ways| {
            let Progress {
                crossed,
                shown,
                crossed_when_shown,
            } = ways[way];
            // The share alone would flatter an early window, if later ones waste more.
            let bytes_shown = crossed_when_shown.min((shown * bytes as f64) as u64);
            crossed.min(bytes).saturating_sub(bytes_shown)
        });
        let most = profile.time_to_send(unseen.max().unwrap_or(0));
        report.seconds(format!("{name}: most crossed and not shown"), most);
        report.count(format!("{name}: steps seen"), crossing.steps[way]);
        report.count(format!("{name}: bytes"), bytes);
    }
    let ratio = crossing.bytes.iter().sum::<u64>() as f64 / steady.iter().sum::<u64>() as f64;
    report.add("bytes against a steady link", ratio, "x");
    crossing.alarms.report(&mut report);
    eprintln!("{}", report.unchecked());

    let tablet = &backlog.site.tablets[0];
    let nodes = [&tablet.node, &backlog.site.depot];
    alarms::time_a_photograph(
        options,
        nodes,
        (&tablet.link, profile),
        tablet.region,
        &mut report,
    )?;
    backlog.verify()?;
    Ok(report)
}

/// An offline tablet that has a week to bring, and is owed one. Its mate is owed both.
struct Backlog {
    site: Site,
    mate: Node,
    mate_link: Link,
    /// For each way.
    ledgers: [Ledger; 2],
    record: Record,
}

#[derive(Clone, Copy)]
struct Progress {
    /// In bytes.
    crossed: u64,
    /// As a share of the week.
    shown: f64,
    /// The bytes that had crossed when that share first showed.
    crossed_when_shown: u64,
}

/// How a backlog crossed. Each pair is for up and down.
#[derive(Default)]
struct Crossing {
    time: Duration,
    /// Until all of that way was shown.
    bytes: [u64; 2],
    /// How often more was shown.
    steps: [u64; 2],
    /// At the end of each outage.
    outages: Vec<[Progress; 2]>,
    alarms: Alarms,
}

#[derive(Clone, Copy)]
enum Event {
    Alarms,
    Kill(usize),
}

impl Backlog {
    fn write(options: &Options, has_moves: bool) -> Result<Self> {
        let mut site = Site::start(options, 1, Profile::PERFECT)?;
        let (region, rows) = (site.tablets[0].region, options.scaled(WEEK));
        let ledgers = [0, 1].map(|number| Ledger {
            number,
            region,
            transfers: rows.div_ceil(ROWS_BETWEEN_TRANSFERS) as usize,
            has_moves,
        });
        let mut depot = site.depot.connect()?;
        for schema in [
            ledger::SCHEMA,
            alarms::SCHEMA,
            photos::SCHEMA,
            photos::AS_ATTACHMENTS,
        ] {
            depot.batch_execute(schema)?;
        }
        ledgers
            .iter()
            .try_for_each(|ledger| ledger.open(&mut depot))?;
        let (mut mate, mate_link) = site.enrol_mate(options, 1)?;
        let (author, author_link) = site.enrol_mate(options, 2)?;
        for node in [&site.tablets[0].node, &mate, &author] {
            add_stores(&site.depot, node, region)?;
        }
        mate_link.cut();
        mate.restart()?;
        author_link.cut();
        site.go_offline()?;

        let mut record = Record::default();
        for (ledger, node) in [(ledgers[1], &author), (ledgers[0], &site.tablets[0].node)] {
            let turn = u64::from(ledger.number);
            let work = || site::work(&site.dataset, node, turn, region, rows);
            let transfer = |client: &mut _, position| ledger.transfer(client, position);
            let last = ledger.transfers - 1;
            record.add(site::spread_through(node, rows, last, transfer, work)?);
            // So a node that shows every transfer shows the whole week.
            ledger.transfer(&mut node.connect()?, last)?;
        }
        author_link.set_profile(Profile::YARD);
        author_link.heal();
        author.wait_for_sync()?;
        site::settle(&site.depot)?;
        Ok(Self {
            site,
            mate,
            mate_link,
            ledgers,
            record,
        })
    }

    /// Checks every snapshot that it reads on the way. If the upload's size is known, urgent
    /// transactions and kills are spread through it.
    fn deliver(&mut self, profile: Profile, bytes_up: Option<u64>) -> Result<Crossing> {
        eprintln!("delivering on {} ...", profile.name);
        let tablet = &mut self.site.tablets[0];
        let (link, region) = (&tablet.link, tablet.region);
        let nodes = [&mut tablet.node, &mut self.site.depot, &mut self.mate];
        let mut clients = nodes
            .iter()
            .map(|node| node.connect())
            .collect::<Result<Vec<_>, _>>()?;
        let mut crossing = Crossing::default();
        let mut events = Vec::new();
        if let Some(bytes) = bytes_up {
            crossing
                .alarms
                .raise(&mut clients, region, Duration::ZERO)?;
            let all = [
                Event::Alarms,
                Event::Kill(TABLET),
                Event::Alarms,
                Event::Kill(DEPOT),
                Event::Alarms,
            ];
            events.extend(
                all.into_iter()
                    .zip(1..6)
                    .map(|(event, sixths)| (bytes * sixths / 6, event)),
            );
        }
        let mut events = events.into_iter().peekable();
        for link in [link, &self.mate_link] {
            link.set_profile(profile);
            link.reset_traffic();
            link.heal();
        }
        let (link_up, mut shown) = (Instant::now(), [0.0; 2]);
        loop {
            ensure!(link_up.elapsed() < PATIENCE, "the backlog never arrives");
            let crossed = WAYS.map(|(direction, _)| link.traffic(direction).bytes);
            for (way, (ledger, (_, receiver))) in self.ledgers.iter().zip(WAYS).enumerate() {
                ledger.share_shown(&mut clients[MATE]).context("the mate")?;
                let share = ledger
                    .share_shown(&mut clients[receiver])
                    .with_context(|| nodes[receiver].name().to_owned())?;
                ensure!(
                    share >= shown[way],
                    "{} shows less than it did",
                    nodes[receiver].name()
                );
                if share > shown[way] {
                    crossing.steps[way] += 1;
                    (shown[way], crossing.bytes[way]) = (share, crossed[way]);
                    crossing.time = link_up.elapsed();
                }
            }
            if let Outages::Regular { up, down } = profile.outages
                && link_up.elapsed() >= (up + down) * (crossing.outages.len() as u32 + 1)
            {
                crossing.outages.push([0, 1].map(|way| Progress {
                    crossed: crossed[way],
                    shown: shown[way],
                    crossed_when_shown: crossing.bytes[way],
                }));
            }
            let signal = profile.time_up(link_up.elapsed());
            let is_quiet = crossing.alarms.look(&mut clients, signal)?;
            match events.next_if(|&(due, _)| crossed[0] >= due || shown[0] == 1.0) {
                Some((_, Event::Alarms)) => crossing.alarms.raise(&mut clients, region, signal)?,
                Some((_, Event::Kill(node))) => {
                    nodes[node].restart()?;
                    clients[node] = nodes[node].connect()?;
                }
                None if is_quiet && shown == [1.0; 2] => return Ok(crossing),
                None => std::thread::sleep(2 * POLL_INTERVAL),
            }
        }
    }

    fn verify(&self) -> Result<()> {
        let tablet = &self.site.tablets[0];
        for (node, link) in [(&tablet.node, &tablet.link), (&self.mate, &self.mate_link)] {
            link.set_profile(Profile::PERFECT);
            node.wait_for_sync()?;
        }
        self.site
            .dataset
            .verify(&self.record, &self.mate.url(), &[tablet.region])?;
        self.site.verify(&self.record)
    }
}

fn add_stores(depot: &Node, tablet: &Node, region: Region) -> Result<()> {
    let call = format!("SELECT siding.set_scopes($1, ARRAY['{region}', '{STORES}'])");
    depot.connect()?.execute(&call, &[&tablet.name()])?;
    tablet.wait_for_sync()
}
