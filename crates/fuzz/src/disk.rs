//! What a node reads back from its folder.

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

const DEFINITIONS_TABLE: TableId = TableId(1);

pub fn encode(document: &Document) -> Vec<u8> {
    let mut bytes = Vec::new();
    document.encode(&mut bytes);
    bytes
}
