//! Any items come back as they went in, and no bytes panic the decoder.

use std::sync::Arc;

use proptest::collection::{btree_map, vec};
use proptest::prelude::*;
use siding_store::*;
use siding_values::cell::View;

use super::numbers::{NumberReader, NumberWriter};
use super::{Builder, decode};
use crate::proto::codec::ByteReader;

/// Numbers from a few that recur, the extremes, and anywhere.
fn numbers() -> impl Strategy<Value = u64> + Clone {
    let thousands = (0..9u64).prop_map(|count| count * 1000);
    prop_oneof![4 => 0..4u64, 1 => thousands, 1 => Just(u64::MAX), 1 => Just(1 << 63), 1 => any::<u64>()]
}

fn keys() -> impl Strategy<Value = RowKey> + Clone {
    (numbers(), numbers(), numbers()).prop_map(|(table, high, low)| {
        RowKey::new(
            TableId(table as u32),
            RowId(u128::from(high) << 64 | u128::from(low)),
        )
    })
}

fn values() -> impl Strategy<Value = CellValue> {
    let integer = (0..24u8, numbers()).prop_map(|(tag, number)| {
        let mut bytes = Vec::new();
        View::Integer(tag, number as i64).write(&mut bytes);
        CellValue::from_vec(bytes)
    });
    let location = (0..2u64, prop::option::of(keys())).prop_map(|(scope, parent)| {
        Location {
            scope: ScopeId(scope),
            parent,
        }
        .encode()
    });
    let text = "(rail|sleeper| ){0,30}".prop_map(|text| CellValue::from_slice(text.as_bytes()));
    prop_oneof![
        integer,
        location,
        text,
        vec(any::<u8>(), 0..12).prop_map(CellValue::from_vec)
    ]
}

fn items() -> impl Strategy<Value = Vec<Item>> {
    let floors = prop_oneof![Just([0, 0]), [numbers(), numbers()]];
    let version = (floors, numbers(), numbers()).prop_map(|(floors, micros, author)| Version {
        time: HybridTimestamp { floors, micros },
        author: WriterId(author),
    });
    let edit =
        (numbers(), numbers(), numbers(), 0..4u8).prop_map(|(author, first, last, role)| Edit {
            author: WriterId(author),
            first: first as u32,
            last: last as u32,
            role: Role::from_number(role).unwrap(),
            away_in: (last % 2 == 1).then(|| siding_store::ScopeTag::of(ScopeId(first))),
        });
    let cells = btree_map(
        (numbers().prop_map(|id| id as u32), 0..3u8),
        (
            version,
            any::<[bool; 2]>(),
            values(),
            prop::option::of(edit),
        ),
        1..5,
    );
    let item =
        |((scope, writer, position), (key, cells)): (_, (_, std::collections::BTreeMap<_, _>))| {
            let (scope, place) = (ScopeId(scope), Dot::new(WriterId(writer), position));
            let cell = |((column, _), (version, [erased, sealed], value, edit)): (
                (_, u8),
                (_, [bool; 2], _, _),
            )| {
                let seal = sealed.then(|| {
                    Arc::new(CellSignature {
                        signer: NodeId([position as u8; 32]),
                        signature: Signature::from_bytes([9; 64]),
                    })
                });
                Cell {
                    scope,
                    column: ColumnId(column),
                    version,
                    place,
                    erased,
                    value,
                    seal,
                    edit,
                }
            };
            Item {
                key,
                scope,
                place,
                cells: cells.into_iter().map(cell).collect(),
            }
        };
    btree_map((0..2u64, numbers(), numbers()), (keys(), cells), 1..80)
        .prop_map(move |items| items.into_iter().map(item).collect())
}

fn encode(items: &[Item]) -> Vec<u8> {
    let mut builder = Builder::default();
    items.iter().for_each(|item| builder.push(item));
    builder.finish().unwrap()
}

fn decode_all(bytes: &[u8]) -> crate::error::Result<Vec<Item>> {
    let mut items = Vec::new();
    decode(bytes, |item| {
        items.push(item);
        Ok(())
    })?;
    Ok(items)
}

/// The bytes that `column` takes beside `reference`, having checked that it comes back.
fn round_trip(column: &[i64], reference: &[i64]) -> usize {
    let (mut writer, mut bytes) = (NumberWriter::new(), Vec::new());
    writer.put_related(column, &[reference]);
    writer.finish(&mut bytes);
    let mut reader = NumberReader::new(&mut ByteReader::new(&bytes), column.len()).unwrap();
    assert_eq!(
        reader.get_related(column.len(), &[reference]).unwrap(),
        column
    );
    bytes.len()
}

proptest! {
    #![proptest_config(ProptestConfig { failure_persistence: None, ..ProptestConfig::default() })]

    #[test]
    fn items_come_back_exactly(items in items()) {
        prop_assert_eq!(decode_all(&encode(&items)).unwrap(), items);
    }

    #[test]
    fn numbers_come_back_exactly(pairs in vec((numbers(), numbers()), 0..700), step in numbers(), is_related: bool) {
        let weight = u64::from(is_related);
        let column = |(one, other): &(u64, u64)| one.wrapping_mul(step).wrapping_add(other * weight) as i64;
        round_trip(&Vec::from_iter(pairs.iter().map(column)), &Vec::from_iter(pairs.iter().map(|pair| pair.1 as i64)));
    }

    #[test]
    fn a_damaged_chunk_does_not_panic(items in items(), changes in vec(any::<(prop::sample::Index, u8)>(), 8)) {
        let sound = encode(&items);
        for (at, byte) in changes {
            let (mut bytes, at) = (sound.clone(), at.index(sound.len()));
            bytes[at] = byte;
            _ = decode_all(&bytes);
            prop_assert!(decode_all(&sound[..at]).is_err());
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 64, failure_persistence: None, ..ProptestConfig::default() })]

    #[test]
    fn codes_documents_and_notes_come_back_exactly(
        strings in prop_oneof![
            vec("AS-[0-9]{1,40}", 1..100),
            vec("([0-9]{2},){15,19}", 1..100),
            vec(r#"\{"lat": -?5[0-9]\.[0-9]{3}\}"#, 1..100),
            vec("(rail |worn |at | |joint |[a-z]{3} ){0,12}(é)?", 1..200),
        ],
        damage: (prop::sample::Index, u8),
    ) {
        let items = Vec::from_iter(strings.iter().zip(1..).map(|(string, position)| {
            single_cell(position, ColumnId::FIRST_USER, &[&[3], string.as_bytes()].concat())
        }));
        let mut bytes = encode(&items);
        prop_assert_eq!(decode_all(&bytes).unwrap(), items);
        *damage.0.get_mut(&mut bytes) = damage.1;
        _ = decode_all(&bytes);
    }
}

fn single_cell(position: Seq, column: ColumnId, value: &[u8]) -> Item {
    let (scope, place) = (ScopeId::GLOBAL, Dot::new(WriterId(1), position));
    let version = Version {
        time: HybridTimestamp::default(),
        author: place.writer,
    };
    let cell = Cell {
        scope,
        column,
        version,
        place,
        erased: false,
        value: value.into(),
        seal: None,
        edit: None,
    };
    Item {
        key: RowKey::new(TableId::FIRST_USER, RowId(position.into())),
        scope,
        place,
        cells: vec![cell],
    }
}

#[test]
fn each_pattern_costs_about_what_it_has_to() {
    let noise = |index: i64| {
        i64::from_le_bytes(
            *blake3::hash(&index.to_le_bytes())
                .as_bytes()
                .first_chunk()
                .unwrap(),
        )
    };
    let reference = Vec::from_iter((0..4000).map(noise));
    let bits_each = |value: &dyn Fn(i64) -> i64| {
        round_trip(&Vec::from_iter((0..4000).map(value)), &reference) as f64 / 500.0
    };
    assert!(bits_each(&|_| 123_456_789) < 0.05);
    assert!(bits_each(&|index| 5_000_000 + index) < 0.1);
    assert!(bits_each(&|index| 800_000_000_000_000 + (noise(-index) & 1023) * 1_000_000) < 10.3);
    assert!(bits_each(&|index| noise(noise(-index) & 7)) < 3.3);
    assert!(bits_each(&|index| noise(index).wrapping_add(noise(-index) & 15)) < 4.2);
}

#[test]
fn a_builder_is_full_before_the_decoder_would_refuse() {
    let (mut builder, mut pushed) = (Builder::default(), 0);
    loop {
        let item = single_cell(pushed + 1, ColumnId(16 + pushed as u32), &[0]);
        if !builder.has_room_for(&item) {
            break;
        }
        builder.push(&item);
        pushed += 1;
    }
    assert_eq!(
        decode_all(&builder.finish().unwrap()).unwrap().len() as u64,
        pushed
    );
}
