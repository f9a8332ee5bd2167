//! `idle`: two nodes with a long history reconnect, first when they agree and then when they differ by one row.

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use postgres::Client;
use siding_fleet::{Direction, Profile, wait_until};

use super::site::Site;
use super::{Options, PATIENCE, Report, arrival, stopped_node};
use crate::harrowgate::{Crew, Lane};
use crate::parallel;
use crate::progress::Progress;

const PAST_WRITERS: u64 = 100_000;
/// `poor` without its loss, since one lost packet would double so short an exchange.
const LINK: Profile = Profile {
    loss: 0.0,
    ..Profile::POOR
};
/// Bytes are counted for this long after the clock stops, to include the last acknowledgements.
const AFTERMATH: Duration = Duration::from_secs(1);

/// Runs `idle`.
pub fn idle(options: &Options) -> Result<Report> {
    let mut site = Site::start(options, 1, Profile::PERFECT)?;
    let (region, writers) = (site.tablets[0].region, options.scaled(PAST_WRITERS));
    make_history(&site, writers)?;
    site.tablets[0].node.wait_for_sync()?;
    site.tablets[0].link.set_profile(LINK);

    let mut report = Report::new(format!("idle, seed {}", options.seed));
    report.count("tablet rows", site.dataset.size(&[region]));
    report.count("past writers", writers);

    site.go_offline()?;
    let in_sync = "SELECT count(*) FROM siding.peers WHERE connected AND in_sync";
    reconnect(
        &site,
        &mut site.tablets[0].node.connect()?,
        in_sync,
        "agreeing (by siding.peers)",
        &mut report,
    )?;

    site.go_offline()?;
    let mut crew = Crew::new(&site.dataset, 0, region, Lane::ONLY);
    crew.plan_insert();
    crew.commit(&mut site.tablets[0].node.connect()?)?;
    let arrived = crew.latest_insert_query().context("a row was inserted")?;
    reconnect(
        &site,
        &mut site.depot.connect()?,
        &arrived,
        "one row",
        &mut report,
    )?;

    site.verify(&crew.into_record())?;
    Ok(report)
}

/// A writer is one run of one node. Other tablets are each given a share of the runs, and then sync.
pub(super) fn make_history(site: &Site, writers: u64) -> Result<()> {
    let progress = Progress::start("making past writers", writers);
    let nodes = (parallel::connections() as u64).min(writers);
    parallel::map(0..nodes, nodes as usize, |number| {
        let tablet = site
            .fleet
            .node(&format!("past-{number}"))
            .dial_only()
            .patience(PATIENCE);
        let mut node = tablet
            .join(site.depot.invite(&["none"])?)
            .peer(site.depot.sync_address())
            .start()?;
        node.stop()?;
        let share = (writers + number) / nodes;
        stopped_node::add_past_writers(node.data(), share)?;
        node.restart()?;
        node.wait_for_sync()?;
        progress.advance(share);
        Ok(())
    })?;
    Ok(())
}

/// Round trips are counted from the first packet that gets through, and so leave out the wait for the next dial.
fn reconnect(
    site: &Site,
    client: &mut Client,
    done: &str,
    name: &str,
    report: &mut Report,
) -> Result<()> {
    let link = &site.tablets[0].link;
    link.reset_traffic();
    link.heal();
    let healed = Instant::now();
    let mut dialled = healed;
    wait_until("the tablet dials", PATIENCE, || {
        let (now, sent) = (Instant::now(), link.traffic(Direction::Up).packets > 0);
        dialled = if sent { dialled } else { now };
        Ok(sent)
    })?;
    arrival::wait_for_row(client, done, Duration::from_millis(2))?;
    report.seconds(format!("{name}: time"), healed.elapsed());
    report.add(
        format!("{name}: round trips"),
        dialled.elapsed().div_duration_f64(LINK.round_trip),
        "",
    );
    std::thread::sleep(AFTERMATH);
    report.count(format!("{name}: bytes"), link.bytes());
    Ok(())
}
