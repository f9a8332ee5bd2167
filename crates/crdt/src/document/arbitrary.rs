//! Documents for property tests. The store's tests of packs include this file too, so it uses only what both crates export.

use proptest::prelude::*;

use crate::{
    Cell, ColumnId, Document, Dot, Edit, HybridTimestamp, Role, ScopeId, ScopeTag, Version,
    WriterId,
};

/// Documents drawn from few enough values that cells often collide.
pub fn documents() -> impl Strategy<Value = Document> {
    let time = ([0..3u64, 0..2u64], 0..3u64)
        .prop_map(|(floors, micros)| HybridTimestamp { floors, micros });
    let version = (time, 1..3u64).prop_map(|(time, author)| Version {
        time,
        author: WriterId(author),
    });
    let place =
        (1..3u64, 1..3u64).prop_map(|(writer, position)| Dot::new(WriterId(writer), position));
    let value = prop::collection::vec(0..2u8, 0..3);
    let edit = (1..3u64, 1..4u32, 1..4u32, 0..5u8).prop_map(|(author, first, last, role)| Edit {
        author: WriterId(author),
        first,
        last,
        role: Role::from_number(role).unwrap(),
        away_in: (first == 3).then(|| ScopeTag::of(ScopeId(author))),
    });
    let edit = prop::option::weighted(0.8, edit);
    let cell = (
        0..2u64,
        15..18u32,
        version,
        place,
        any::<bool>(),
        value,
        edit,
    )
        .prop_map(|(scope, column, version, place, erased, value, edit)| {
            let (scope, column) = (ScopeId(scope), ColumnId(column));
            Cell {
                scope,
                column,
                version,
                place,
                erased,
                value: value.into(),
                seal: None,
                edit,
            }
        });
    prop::collection::vec(cell, 0..24).prop_map(Document::from_cells)
}
