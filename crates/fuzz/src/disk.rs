//! What a node reads back from its folder.

use siding_store::formats::{
    BucketKind, read_pack, read_segment_frame, rewrite_history_page, write_pack,
    write_segment_frames,
};
use siding_store::{ColumnId, Document, Error, Record, RowId, RowKey, TableId};

use crate::Target;

pub const DOCUMENTS: Target = Target {
    name: "documents",
    seeds: |specimen| {
        specimen
            .documents()
            .iter()
            .map(|(_, document)| encode(document))
            .collect()
    },
    run: |_, input| {
        _ = Record(input).visit(ColumnId(u32::MAX), |_, _| Ok::<_, Error>(()));
        let Ok(document) = Document::decode(input) else {
            return false;
        };
        assert_eq!(Document::decode(&encode(&document)).unwrap(), document);
        assert!(
            !document.clone().join(document.clone()),
            "a join with itself changes a document"
        );
        _ = (document.is_visible(), document.columns().count());
        true
    },
};

/// An OID and a document, which replaces that object in the specimen's schema.
pub const DEFINITIONS: Target = Target {
    name: "definitions",
    seeds: |specimen| {
        let definitions = specimen
            .documents()
            .into_iter()
            .filter(|(key, _)| key.table == DEFINITIONS_TABLE);
        definitions
            .map(|(key, document)| {
                [(key.row.0 as u32).to_be_bytes().into(), encode(&document)].concat()
            })
            .collect()
    },
    run: |specimen, input| {
        let Some((oid, document)) = input.split_first_chunk() else {
            return false;
        };
        let Ok(document) = Document::decode(document) else {
            return false;
        };
        let (key, snapshot) = (
            RowKey::new(DEFINITIONS_TABLE, RowId(u32::from_be_bytes(*oid).into())),
            specimen.store.snapshot(),
        );
        if let Some(schema) = snapshot.schema().evolve(&[(key, document)]) {
            schema.stale_tables(&**snapshot.schema());
        }
        true
    },
};

/// A pack of rows. What is read from one must come back the same from a pack of its own.
pub const PACKS: Target = Target {
    name: "packs",
    seeds: |specimen| {
        let documents = specimen.documents();
        let records = Vec::from_iter(documents.iter().map(|(_, document)| encode(document)));
        let groups = records.chunks(3).chain(records.chunks(64));
        groups.filter_map(write_pack).collect()
    },
    run: |_, input| {
        let Ok(mut records) = read_pack(input) else {
            return false;
        };
        for record in &records {
            _ = Document::decode(record);
        }
        records.retain(|record| write_pack(std::slice::from_ref(record)).is_some());
        if let Some(pack) = write_pack(&records) {
            assert_eq!(read_pack(&pack).unwrap(), records);
        }
        true
    },
};

/// A tag, and then a group of a segment's rows, a page of its index or its footer.
pub const SEGMENTS: Target = Target {
    name: "segments",
    seeds: |specimen| {
        let documents = specimen.documents();
        let mut records = Vec::from_iter(documents.iter().map(|(_, document)| encode(document)));
        // A marker, and a record that is compressed.
        records.extend([Vec::new(), vec![7; 5000]]);
        let windows = records.chunks(3).chain(records.chunks(64));
        windows.flat_map(write_segment_frames).collect()
    },
    run: |_, input| {
        let frame = input.split_first();
        frame.is_some_and(|(tag, contents)| read_segment_frame(*tag, contents))
    },
};

/// A page of the history. What is read from one must come back the same from a page of its own.
pub const HISTORY: Target = Target {
    name: "history",
    seeds: |_| {
        // An update of one column that moves its row, and the insert of the next row by the same transaction.
        let update = [
            &[113, 64][..],
            &[7; 28],
            &[2, 0],
            &[7; 8],
            &[9, 5, 16, 5, b'a', 3, b'b'],
        ];
        vec![[&update.concat()[..], &[0, 2]].concat()]
    },
    run: |_, input| {
        let Ok(page) = rewrite_history_page(input) else {
            return false;
        };
        assert_eq!(rewrite_history_page(&page).unwrap(), page);
        true
    },
};

/// A byte that picks the kind, and the entries of a bucket of items or children.
pub const BUCKETS: Target = Target {
    name: "buckets",
    seeds: |_| {
        let mut seeds = Vec::new();
        for (number, kind) in (0..).zip(BUCKET_KINDS) {
            for writes in [&[1][..], &[1, 3, 5, 255], &[7, 6, 9, 2, 7]] {
                seeds.push([vec![number], kind.write(writes)].concat());
            }
        }
        seeds
    },
    run: |_, input| {
        let Some((number, bucket)) = input.split_first() else {
            return false;
        };
        let kind = BUCKET_KINDS[usize::from(number % 2)];
        let is_readable = kind.read(bucket).is_ok();
        let older = kind.write(&[1, 3, 7]);
        let whole = kind.merge(&[&older, bucket], false);
        assert_eq!(whole.is_some(), is_readable);
        let Some(whole) = whole else {
            return false;
        };
        let partial = kind.merge(&[bucket], true).unwrap();
        assert_eq!(kind.merge(&[&older, &partial], false).unwrap(), whole);
        let entries = kind.read(&whole).unwrap();
        assert!(entries.is_sorted_by(|one, next| one.0 < next.0));
        true
    },
};

const BUCKET_KINDS: [BucketKind; 2] = [BucketKind::Items, BucketKind::Children];

const DEFINITIONS_TABLE: TableId = TableId(1);

pub fn encode(document: &Document) -> Vec<u8> {
    let mut bytes = Vec::new();
    document.encode(&mut bytes);
    bytes
}
