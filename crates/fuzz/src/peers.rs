//! What a peer can send. Frames have no checksum here, since a hostile peer would work out the right one.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Instant;

use siding_members::{Caller, Invite, Membership, Scopes, Terms};
use siding_net::greeting::{Hello, Notice, Rejection, Run, decode_opening, encode_opening};
use siding_store::{
    BlobId, ColumnId, Dependency, Document, Dot, Item, Location, NodeId, Options, Publication,
    RowId, RowKey, ScopeId, ScopeSet, Store, TableId, Unindexed, VersionVector, WriterId,
};
use siding_sync::blobs::BlobChannel;
use siding_sync::strict::Message;
use siding_sync::{Authority, Replica, Review, Rights, Role, Session, inspect};

use crate::{Specimen, Target, disk};

pub const INVITES: Target = Target {
    name: "invites",
    seeds: |specimen| vec![invite(specimen).to_string().into()],
    run: |_, input| String::from_utf8_lossy(input).parse::<Invite>().is_ok(),
};

/// All that a stranger can make a node read, and the notices that follow.
pub const GREETINGS: Target = Target {
    name: "greetings",
    seeds: |specimen| {
        let credential = Membership::new(newcomer(specimen, "greeter"))
            .roster()
            .credential()
            .unwrap();
        let run = Run { number: 1, id: 2 };
        let hello = Hello {
            levels: siding_members::own_levels(),
            release: siding_net::Release::own(),
            credential,
            run,
            is_read_only: true,
            joining: true,
            incarnation: 0,
            is_stale: true,
            may_go_back: true,
            expulsions: Vec::new(),
            strict: true,
            clock: 3,
            your_last_run: Some(run),
            witness: None,
        };
        let notice = postcard::to_stdvec(&Notice::Neighbours(siding_net::greeting::Neighbours {
            hubs: [1, 2].into(),
            contacts: [2].into(),
            holding_back: [1].into(),
            holders: vec![NodeId([3; 32])],
        }))
        .unwrap();
        vec![
            encode_opening(&hello).into(),
            encode_opening(&Ok::<_, Rejection>(hello)).into(),
            notice,
        ]
    },
    run: |specimen, input| {
        let admit = |hello: Hello| {
            let membership = specimen.network.membership();
            let claimed = membership.roster().bearer(&hello.credential).unwrap().node;
            membership
                .admit(claimed, &hello.credential, Caller::Peer)
                .unwrap()
                .is_ok()
        };
        let answer = decode_opening::<Result<Hello, Rejection>>(input).flatten();
        decode_opening(input).or(answer).is_ok_and(admit)
            | postcard::from_bytes::<Notice>(input).is_ok()
    },
};

pub const STRICT: Target = Target {
    name: "strict",
    seeds: |specimen| {
        let (key, document) = specimen.documents().pop().unwrap();
        let (id, rows) = (
            document.cells()[0].version,
            vec![(key, disk::encode(&document))],
        );
        let after = vec![Dependency {
            scope: ScopeId(1),
            writer: id.author,
            position: 1,
        }];
        let messages = [
            Message::Part {
                id,
                number: 0,
                rows,
                awaited: Vec::new(),
            },
            Message::Prepare { id, rows: 1, after },
        ];
        messages
            .iter()
            .map(|message| postcard::to_stdvec(message).unwrap())
            .collect()
    },
    run: |_, input| match postcard::from_bytes(input) {
        Ok(Message::Part { rows, .. }) => rows
            .iter()
            .all(|(_, document)| Document::decode(document).is_ok()),
        other => other.is_ok(),
    },
};

pub const CONTROL: Target = Target {
    name: "control",
    seeds: |specimen| conversation(specimen, "control").0,
    run: |_, input| inspect::control(input).is_ok(),
};

/// Manifests, heads and chunks, which are also what staging files hold.
pub const BULK: Target = Target {
    name: "bulk",
    seeds: |specimen| conversation(specimen, "bulk").1,
    run: |_, input| inspect::bulk(input).is_ok(),
};

/// Urgent transactions, with their conditions.
pub const PARCELS: Target = Target {
    name: "parcels",
    seeds: |specimen| {
        let (_, _, session) = conversation(specimen, "parcels");
        let urgent = "SET LOCAL siding.priority = 'urgent'; UPDATE parent SET note = note || '!' WHERE id < 4";
        (specimen.client.lock().unwrap().batch_execute(urgent)).unwrap();
        session.handle_parcels(Instant::now()).unwrap();
        let parcel = session.next_parcel(Instant::now()).unwrap().unwrap();
        vec![inspect::body(&parcel).unwrap().to_vec()]
    },
    run: |_, input| inspect::parcel(input).is_ok(),
};

/// Questions and answers about large values. `sync`'s own tests garble whole conversations.
pub const BLOBS: Target = Target {
    name: "blobs",
    seeds: |specimen| {
        let config = siding_sync::Config::new(specimen.folder.path().join("asker-staging"));
        let (store, now) = (newcomer(specimen, "asker"), Instant::now());
        let replica = Replica::open(store, Arc::new(Open), config, Box::new(|| ()), now).unwrap();
        let exchange = replica.blobs();
        let channel = BlobChannel::new(exchange.clone(), specimen.store.node(), Box::new(|| ()));
        let id = BlobId {
            row: RowKey::new(TableId::FIRST_USER, RowId(1)),
            hash: [7; 32],
            length: 100_000,
        };
        let _fetch = exchange.fetch(id, Box::new(|| ())).unwrap();
        exchange.set_rows_only(true);
        Vec::from_iter(std::iter::from_fn(|| channel.next_control(now)).map(Vec::from))
    },
    run: |_, input| inspect::blobs(input).is_ok(),
};

/// What a crew and its depot say about the pieces that they carry for each other.
pub const POOL: Target = Target {
    name: "pool",
    seeds: |_| {
        let (node, name) = (&[7; 8][..], &[9; 16][..]);
        vec![
            [&[0, 1], node].concat(),
            [&[1, 1, 2, 1, 8][..], &[5; 32], &[3, 1], name].concat(),
            [&[2, 0, 3, 4, 3, 1, 2, 3, 5, 6], node, name].concat(),
            [&[7], node, &[8], node, &[1, 0]].concat(),
        ]
    },
    run: |_, input| inspect::pool(input).is_ok(),
};

/// A table and any cells. The row is merged, indexed, checked for conflicts, read and taken out again.
pub const ROWS: Target = Target {
    name: "rows",
    seeds: |specimen| {
        let rows = specimen
            .documents()
            .into_iter()
            .filter(|(key, _)| !key.table.is_catalog());
        rows.map(|(key, document)| {
            [key.table.0.to_be_bytes().into(), disk::encode(&document)].concat()
        })
        .collect()
    },
    run: |specimen, input| {
        let Some((table, document)) = input.split_first_chunk() else {
            return false;
        };
        // The store would ignore the root of a row whose id names another scope.
        let root = Document::decode(document).ok().and_then(|row| {
            let location = row.value(ColumnId::LOCATION)?;
            Location::decode(location)
        });
        let row = RowId(1).born_in(root.unwrap_or(Location::GLOBAL).scope);
        let key = RowKey::new(TableId(u32::from_be_bytes(*table)), row);
        let is_merged = !key.table.is_catalog() && merge(&specimen.store, key, document).is_ok();
        if is_merged {
            let read = "TABLE parent; TABLE child; SELECT n FROM child ORDER BY n DESC; TABLE siding.conflicts";
            specimen
                .client
                .lock()
                .unwrap()
                .batch_execute(read)
                .expect("no peer can make a table unreadable");
            specimen.store.lose_rows([key].into()).unwrap();
        }
        is_merged
    },
};

fn merge(store: &Store, key: RowKey, document: &[u8]) -> siding_store::Result<()> {
    static POSITION: AtomicU64 = AtomicU64::new(1);
    let mut batch = store.batch();
    for cells in Document::decode(document)?
        .cells()
        .chunk_by(|one, other| one.scope == other.scope)
    {
        let place = Dot::new(WriterId(1), POSITION.fetch_add(1, Ordering::Relaxed));
        batch.add(Item {
            key,
            scope: cells[0].scope,
            place,
            cells: cells.to_vec(),
        })?;
    }
    store.publish(Publication::new(vec![batch], VersionVector::new()))
}

fn invite(specimen: &Specimen) -> Invite {
    specimen
        .network
        .membership()
        .create_invites(&Terms::new(Scopes::only(["1", "2"])), 1)
        .unwrap()
        .remove(0)
}

fn newcomer(specimen: &Specimen, name: &str) -> Arc<Store> {
    let store = Arc::new(
        Store::open(
            &specimen.folder.path().join(name),
            Options::default(),
            Arc::new(Unindexed),
        )
        .unwrap(),
    );
    Membership::new(store.clone())
        .join(&invite(specimen), name)
        .unwrap();
    store
}

/// The bodies of the control and bulk frames by which a newcomer gets its first copy, and the specimen's session.
fn conversation(specimen: &Specimen, name: &str) -> (Vec<Vec<u8>>, Vec<Vec<u8>>, Session) {
    let (stores, now) = (
        [newcomer(specimen, name), specimen.store.clone()],
        Instant::now(),
    );
    let session = |end: usize, role| {
        let folder = specimen.folder.path().join(format!("{name}-{end}"));
        let config = siding_sync::Config {
            chunk_positions: 32,
            ..siding_sync::Config::new(folder)
        };
        let replica = Replica::open(
            stores[end].clone(),
            Arc::new(Open),
            config,
            Box::new(|| ()),
            now,
        )
        .unwrap();
        Session::new(replica, stores[1 - end].node(), role)
    };
    let (sessions, mut control, mut bulk) = (
        [session(0, Role::Dialler), session(1, Role::Listener)],
        vec![],
        vec![],
    );
    sessions[0].ask();
    for end in [0, 1].repeat(10) {
        while let Some(frame) = sessions[end].next_control(now).unwrap() {
            sessions[1 - end].receive_control(&frame, now).unwrap();
            control.push(inspect::body(&frame).unwrap().to_vec());
        }
        while let Some(job) = sessions[end].next_bulk(now).unwrap() {
            bulk.push(inspect::body(&job.run().unwrap().0).unwrap().to_vec());
        }
    }
    let [_, session] = sessions;
    (control, bulk, session)
}

/// Lets any two nodes exchange everything.
struct Open;

impl Authority for Open {
    /// Or it would be too old for a new fleet's features, and take no rows.
    fn level(&self, _: &NodeId) -> siding_members::Level {
        siding_members::own_levels().newest
    }

    fn members(&self) -> Vec<(NodeId, ScopeSet)> {
        Vec::new()
    }

    fn rights(&self, _: &NodeId) -> Option<Rights> {
        Some(Rights {
            read: ScopeSet::Everything,
            write: ScopeSet::Everything,
        })
    }

    fn review(&self, _: &[&Item]) -> Arc<dyn Review> {
        unreachable!("nothing is published")
    }
}
