//! Runs scripts that speak to several nodes and sessions, such as the examples in `docs/conflicts.md`.
//!
//! ```text
//! -- @tablet      what follows goes to this node: depot, depot2, tablet (scope 3) or tablet4 (scope 4)
//! -- @depot b     or to its session of this name
//! -- @sync        all nodes sync, and are then cut off from each other again
//! -- @take        the current node takes the schema by force, so that it can change it while it is cut off
//! -- @restart     the current node is stopped and started; with @kill it is killed instead
//! SELECT 1, 2;    a statement ends with the line that ends in a semicolon
//! --> 1 | 2       each row, or `ERROR 23505`, or `nothing`; with no such line it only has to succeed
//! ```

use std::collections::BTreeMap;

use postgres::{Client, SimpleQueryMessage};
use siding_fleet::{Fleet, Link, Node};

use crate::support::*;

macro_rules! transcripts {
    ($($name:ident),* $(,)?) => {$(
        #[test]
        fn $name() {
            run_on_a_fleet(include_str!(concat!("transcripts/", stringify!($name), ".sql")));
        }
    )*};
}

transcripts!(
    advice,
    ambiguous_keys,
    carried_keys,
    checks_that_call,
    claimed_keys,
    committed_values,
    concurrent_renames,
    constraints_after_merges,
    conversions,
    converted_inputs,
    endless_functions,
    keyless_parents,
    loose_constraints,
    late_conversions,
    late_rows,
    local_tables,
    lost_parents,
    lost_updates,
    migrations,
    no_worse,
    null_scopes,
    many_conflicts,
    materialized_views,
    queries_over_conflicts,
    readded_keys,
    renumbered_keys,
    restored_keys,
    schema_changes,
    scope_rules,
    scoping_rows,
    sequences,
    set_aside,
    shared_inputs,
    sums,
    together
);

/// One test for each page of the manual, which runs its SQL blocks in order.
macro_rules! pages {
    ($($name:ident: $page:literal),* $(,)?) => {$(
        #[test]
        fn $name() {
            run_examples(include_str!(concat!("../../../../docs/", $page)));
        }
    )*};
}

pages!(
    the_manual_on_attachments: "attachments.md",
    the_manual_on_conflicts: "conflicts.md",
    the_manual_on_feed: "feed.md",
    the_manual_on_history: "history.md",
    the_manual_on_keys: "keys.md",
    the_manual_on_lost_updates: "lost-updates.md",
    the_manual_on_merge_policies: "merge-policies.md",
    the_manual_on_migrations: "migrations.md",
    the_manual_on_moving_in: "moving-in.md",
    the_manual_on_replication: "replication.md",
    the_manual_on_roles: "roles.md",
    the_manual_on_schema: "schema.md",
    the_manual_on_ageing: "ageing.md",
    the_manual_on_scoping: "scoping.md",
    the_manual_on_text: "text.md",
    the_manual_on_urgent: "urgent.md",
);

fn run_examples(guide: &str) {
    let blocks = guide.split("```sql").skip(1);
    run_on_a_fleet(
        &blocks
            .filter_map(|block| block.split("```").next())
            .collect::<String>(),
    );
}

/// Nodes that sync only when told to. Each reaches the others through `depot`.
pub struct Yard {
    pub nodes: BTreeMap<&'static str, Node>,
    links: BTreeMap<&'static str, Link>,
    _fleet: Fleet,
}

impl Yard {
    pub fn new(others: impl IntoIterator<Item = &'static str>) -> Self {
        let fleet = fleet();
        let (mut nodes, mut links) = (
            BTreeMap::from([("depot", found(&fleet, "SELECT 1"))]),
            BTreeMap::new(),
        );
        for name in others {
            let scopes: &[&str] = match name {
                "tablet" => &["3"],
                "tablet4" => &["4"],
                "tablet34" => &["3", "4"],
                _ => &[],
            };
            let (node, link) = enrol(&fleet, name, &nodes["depot"], scopes);
            nodes.insert(name, node);
            links.insert(name, link);
        }
        let yard = Self {
            nodes,
            links,
            _fleet: fleet,
        };
        yard.sync_all();
        yard
    }

    /// Syncs these nodes with the depot, and through it with each other.
    pub fn sync(&self, names: &[&str]) {
        names.iter().for_each(|name| self.links[name].heal());
        // Once to deliver, and once to receive what the others delivered.
        let sync_twice = || {
            for name in names.iter().chain(names) {
                self.nodes[name].wait_for_sync().unwrap();
            }
        };
        sync_twice();
        if back_up_if_awaited(&self.nodes["depot"]) {
            sync_twice();
        }
        names.iter().for_each(|name| self.links[name].cut());
    }

    pub fn sync_all(&self) {
        self.sync(&Vec::from_iter(self.links.keys().copied()));
    }
}

fn run_on_a_fleet(script: &str) {
    let is_named = |name: &&str| {
        script
            .lines()
            .any(|line| line.split(' ').nth(1) == Some(&format!("@{name}")))
    };
    let mut yard = Yard::new(["depot2", "tablet", "tablet4"].into_iter().filter(is_named));
    run(script, &mut yard);
    assert_depots_agree(&yard, script.contains(UPKEEP_MAY_FOLLOW));
    yard.nodes.values().for_each(assert_sound);
}

/// The comment with which a script says that it leaves the depots something to write.
const UPKEEP_MAY_FOLLOW: &str = "-- The depots may still see to these orphans by themselves.";

/// A depot also writes by itself, when it reviews its orphans a few seconds after a change. If it does so just after the
/// links are cut, the other depot cannot have that write. Each of the two may do so once, so such a script has three tries.
fn assert_depots_agree(yard: &Yard, upkeep_may_follow: bool) {
    let Some(other) = yard.nodes.get("depot2") else {
        return yard.sync_all();
    };
    let state_of = |depot: &Node| {
        [
            depot.rows("SELECT siding.fingerprint()"),
            depot.rows("SELECT * FROM siding.conflicts"),
        ]
    };
    let sync_and_read = || {
        yard.sync_all();
        (state_of(&yard.nodes["depot"]), state_of(other))
    };
    let mut states = sync_and_read();
    for _ in 0..2 {
        if upkeep_may_follow && states.0 != states.1 {
            states = sync_and_read();
        }
    }
    assert_eq!(states.0, states.1, "depot and depot2");
}

fn lines(client: &mut Client, sql: &str) -> Vec<String> {
    let line = |message: &SimpleQueryMessage| match message {
        SimpleQueryMessage::Row(row) => Some(
            Vec::from_iter((0..row.len()).map(|column| row.get(column).unwrap_or("NULL")))
                .join(" | "),
        ),
        _ => None,
    };
    match client
        .simple_query(sql)
        .map(|messages| Vec::from_iter(messages.iter().filter_map(line)))
    {
        Ok(rows) if rows.is_empty() => vec!["nothing".into()],
        Ok(rows) => rows,
        Err(error) => {
            let error = error
                .as_db_error()
                .unwrap_or_else(|| panic!("{sql}: {error}"));
            vec![
                format!("ERROR {}", error.code().code()),
                error.message().into(),
            ]
        }
    }
}

fn run(script: &str, yard: &mut Yard) {
    let (mut clients, mut speaker, mut wrong) = (BTreeMap::new(), ("depot", ""), 0);
    let (mut script, mut sql) = (script.lines().enumerate().peekable(), String::new());
    while let Some((number, line)) = script.next() {
        match line.strip_prefix("-- @") {
            Some("sync") => yard.sync_all(),
            Some("take") => take_schema(&yard.nodes[speaker.0]),
            Some(end @ ("restart" | "kill")) => {
                clients.retain(|(node, _), _| *node != speaker.0);
                let node = yard.nodes.get_mut(speaker.0).unwrap();
                if end == "kill" {
                    node.kill()
                } else {
                    node.stop().unwrap()
                }
                node.restart().unwrap();
            }
            Some(name) => speaker = name.split_once(' ').unwrap_or((name, "")),
            None if line.starts_with("--") => {}
            None => sql = sql + line + "\n",
        }
        if sql.ends_with(";\n") {
            let expected = Vec::from_iter(std::iter::from_fn(|| {
                script
                    .next_if(|(_, line)| line.starts_with("--> "))?
                    .1
                    .get(4..)
            }));
            let result = lines(
                clients
                    .entry(speaker)
                    .or_insert_with(|| yard.nodes[speaker.0].connect().unwrap()),
                &sql,
            );
            let is_right = if result[0].starts_with("ERROR ") {
                expected == result[..1]
            } else {
                expected.is_empty() || expected == result
            };
            if !is_right {
                eprintln!(
                    "line {}, on {speaker:?}: {sql}expected {expected:?}\n but got {result:?}",
                    number + 1
                );
                wrong += 1;
            }
            sql.clear();
        }
    }
    assert_eq!(wrong, 0, "some answers were wrong");
}
