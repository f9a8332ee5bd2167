//! `members`: what a large list of members costs a newcomer, a tablet that is not concerned, and the depots.
//!
//! Four nodes run. The other members have joined and been written down as real ones are, but have no process.

use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use siding_fleet::{Fleet, Link, Node, Profile, wait_until};
use siding_members::{Caller, Membership, Scopes, Terms};
use siding_store::NodeKey;

use super::{Options, PATIENCE, REGIONS, Report, site, stopped_node};
use crate::progress::Progress;

const DEPOTS: u64 = 400;
const TABLETS_OF_A_DEPOT: usize = 75;
const SCHEMA: &str = "CREATE TABLE jobs (id serial PRIMARY KEY, region int NOT NULL);
    SELECT siding.set_scope_column('jobs', 'region'); CREATE TABLE notices (body text)";

/// Runs `members`.
pub fn members(options: &Options) -> Result<Report> {
    let fleet = Fleet::temporary(&options.binary)?;
    let mut office = fleet.node("office").patience(PATIENCE).start()?;
    office.connect()?.batch_execute(SCHEMA)?;
    office.stop()?;
    add_members(office.data(), options.scaled(DEPOTS) as u32)?;
    office.restart()?;
    let depot = fleet.node("depot").patience(PATIENCE);
    let depot = depot.join(office.invite_depot(&["0".into()])?);
    let depot = depot.peer(office.sync_address()).start()?;
    let join = |number: usize, invite: String| -> Result<(Node, Link)> {
        let link = site::link(options, depot.sync_address(), number, Profile::PERFECT)?;
        let settings = site::tablet_settings(&fleet, number).join(invite);
        let tablet = settings.peer(link.address()).start()?;
        tablet.wait_for_sync()?;
        Ok((tablet, link))
    };

    let mut report = Report::new(format!("members, seed {}", options.seed));
    let count = depot
        .connect()?
        .query_one("SELECT count(*) FROM siding.nodes", &[])?;
    report.count("members", count.try_get::<_, i64>(0)? as u64);
    let (mut tablet, link) = join(0, office.invite(&["0"])?)?;
    report.count("a join: bytes", link.bytes());
    report.seconds("a join: its cpu", tablet.usage()?.cpu);
    report.megabytes("a join: its memory", tablet.usage()?.peak_resident);

    let nodes = [&office, &depot, &tablet];
    let invite = measure("an invite", &nodes, &link, &mut report, || {
        office.invite(&["0"])
    })?;
    let mate = measure("another's join", &nodes, &link, &mut report, || {
        join(1, invite)
    })?;
    measure("an unscoped write", &nodes, &link, &mut report, || {
        Ok(office
            .connect()?
            .batch_execute("INSERT INTO notices VALUES ('Fog')")?)
    })?;
    // Beyond the fleet's slots, each borrows its serial values.
    for node in [&tablet, &mate.0, &depot] {
        let insert = "INSERT INTO jobs (region) SELECT 0 FROM generate_series(1, 1000)";
        node.connect()?.batch_execute(insert)?;
        node.wait_for_sync()?;
    }
    let keys = office
        .connect()?
        .query_one("SELECT count(DISTINCT id) FROM jobs", &[])?;
    ensure!(
        keys.try_get::<_, i64>(0)? == 3000,
        "wrong answer: serial values repeat"
    );
    measure("another's reassignment", &nodes, &link, &mut report, || {
        let call = "SELECT siding.set_scopes('member-2', ARRAY['7'])";
        Ok(office.connect()?.batch_execute(call)?)
    })?;

    tablet.stop()?;
    measure(
        "a reconnection",
        &[&office, &depot],
        &link,
        &mut report,
        || {
            tablet.restart()?;
            tablet.wait_for_sync()
        },
    )?;
    report.seconds("a start and a reconnection: its cpu", tablet.usage()?.cpu);
    report.megabytes("the depot's memory", depot.usage()?.private);
    report.megabytes("the tablet's memory", tablet.usage()?.private);
    Ok(report)
}

/// Enrols so many regional depots, and their tablets, at the stopped node in `data`.
fn add_members(data: &Path, depots: u32) -> Result<()> {
    let progress = Progress::start("enrolling depots with their tablets", depots.into());
    stopped_node::with_store(data, |store| {
        let (membership, mut count) = (Membership::new(store.clone()), 0);
        for depot in 0..depots {
            let regions =
                Vec::from_iter((1..=REGIONS).map(|it| (depot * REGIONS + it).to_string()));
            let terms = Terms {
                may_invite: true,
                ..Terms::new(Scopes::only(&regions))
            };
            let mut invites = membership.create_invites(&terms, 1)?;
            let terms = Terms::new(Scopes::only(&regions[..1]));
            invites.extend(membership.create_invites(&terms, TABLETS_OF_A_DEPOT)?);
            for invite in invites {
                count += 1;
                let key = NodeKey::from_seed(rand::random())?;
                let credential = invite.credential(&key, &format!("member-{count}"))?;
                membership.admit(key.id(), &credential, Caller::Peer)??;
            }
            progress.advance(1);
        }
        Ok(())
    })
}

/// Reports how long `event` takes, and what it costs `nodes` and the tablet's `link` until all is quiet.
fn measure<T>(
    name: &str,
    nodes: &[&Node],
    link: &Link,
    report: &mut Report,
    event: impl FnOnce() -> Result<T>,
) -> Result<T> {
    let before = cpu_when_still(nodes)?;
    let (bytes, start) = (link.bytes(), Instant::now());
    let result = event()?;
    report.seconds(format!("{name}: time"), start.elapsed());
    for ((node, before), after) in nodes.iter().zip(before).zip(cpu_when_still(nodes)?) {
        report.seconds(format!("{name}: {}'s cpu", node.name()), after - before);
    }
    report.count(format!("{name}: tablet-1's bytes"), link.bytes() - bytes);
    Ok(result)
}

fn cpu_when_still(nodes: &[&Node]) -> Result<Vec<Duration>> {
    const SAMPLE: Duration = Duration::from_secs(2);
    let read = || -> Result<Vec<_>> { nodes.iter().map(|it| Ok(it.usage()?.cpu)).collect() };
    wait_until("the nodes are still", PATIENCE, || {
        let before: Duration = read()?.iter().sum();
        std::thread::sleep(SAMPLE);
        Ok(read()?.iter().sum::<Duration>() - before < SAMPLE / 50)
    })?;
    read()
}
