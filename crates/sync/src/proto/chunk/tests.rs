//! Any items come back as they went in, and no bytes panic the decoder.

use std::sync::Arc;

use proptest::collection::{btree_map, vec};
use proptest::prelude::*;
use proptest::sample::select;
use siding_store::*;
use siding_values::cell::{View, hash_of_key};

use super::{Builder, decode};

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
    let integer = (30..38u8, numbers()).prop_map(|(tag, number)| {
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
    let uuid = (numbers(), numbers()).prop_map(|(high, low)| {
        CellValue::from_vec([&[6][..], &high.to_be_bytes(), &low.to_be_bytes()].concat())
    });
    prop_oneof![
        uuid,
        Just(CellValue::from_slice(&[29, 0, 0, 0, 1])),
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
        (numbers(), numbers(), numbers(), 0..7u8).prop_map(|(author, first, last, role)| Edit {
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

/// The bytes that rows take which have these integers, having checked that they come back.
fn round_trip(tag: u8, columns: &[&[i64]]) -> usize {
    let row = |index: usize| {
        let cell = |(number, column): (u32, &&[i64])| {
            let mut value = Vec::new();
            View::Integer(tag, column[index]).write(&mut value);
            single_cell(index as u64 + 1, ColumnId(number), &value)
        };
        let mut items = (16..).zip(columns).map(cell);
        let mut item = items.next().unwrap();
        item.cells.extend(items.flat_map(|it| it.cells));
        item
    };
    size(&Vec::from_iter((0..columns[0].len()).map(row)))
}

fn size(items: &[Item]) -> usize {
    let bytes = encode(items);
    assert_eq!(decode_all(&bytes).unwrap(), items);
    bytes.len()
}

const INTEGER: u8 = 32;
const TIME: u8 = 36;

fn noise(index: i64) -> i64 {
    i64::from_le_bytes(
        *blake3::hash(&index.to_le_bytes())
            .as_bytes()
            .first_chunk()
            .unwrap(),
    )
}

proptest! {
    #![proptest_config(ProptestConfig { failure_persistence: None, ..ProptestConfig::default() })]

    #[test]
    fn items_come_back_exactly(items in items()) {
        prop_assert_eq!(decode_all(&encode(&items)).unwrap(), items);
    }

    #[test]
    fn numbers_come_back_exactly(pairs in vec((numbers(), numbers()), 1..700), step in numbers(), is_related: bool, tag in select(&[INTEGER, TIME])) {
        let weight = u64::from(is_related);
        let column = |(one, other): &(u64, u64)| one.wrapping_mul(step).wrapping_add(other * weight) as i64;
        round_trip(tag, &[&Vec::from_iter(pairs.iter().map(|pair| pair.1 as i64)), &Vec::from_iter(pairs.iter().map(column))]);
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
            vec("v[019.]{1,24}", 1..200),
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
        key: RowKey::new(TableId::FIRST_USER, RowId::from_parts(1, position as u32)),
        scope,
        place,
        cells: vec![cell],
    }
}

#[test]
fn each_pattern_costs_about_what_it_has_to() {
    let reference = Vec::from_iter((0..4000).map(noise));
    let bits_each = |value: &dyn Fn(i64) -> i64| {
        let both = round_trip(
            INTEGER,
            &[&reference, &Vec::from_iter((0..4000).map(value))],
        );
        (both - round_trip(INTEGER, &[&reference])) as f64 / 500.0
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

fn integer(number: i64) -> Vec<u8> {
    let mut value = Vec::new();
    View::Integer(INTEGER, number).write(&mut value);
    value
}

/// An insert of a child, whose first column has `key`.
fn child(position: Seq, parent: u32, key: &[u8]) -> Item {
    let parent = Some(RowKey::new(TableId(99), RowId::from_parts(2, parent)));
    let location = Location {
        parent,
        ..Location::GLOBAL
    };
    let mut item = single_cell(position, ColumnId::LOCATION, &location.encode());
    item.cells
        .extend(single_cell(position, ColumnId::FIRST_USER, key).cells);
    item
}

#[test]
fn a_foreign_key_follows_from_its_parent_and_so_does_a_note() {
    let parent = |position: Seq| noise(position as i64) as u32 & 0xffff;
    let key = |position| integer(7 + 10 * i64::from(parent(position)));
    let children = Vec::from_iter((1..4000).map(|it| child(it, parent(it), &key(it))));
    assert!(size(&children) < 4000 * 17 / 8);

    let noted = Vec::from_iter((1..4000).map(|position| {
        let row = RowId::from_parts(2, parent(position)).0.to_be_bytes();
        let note = [&row[..], &hash_of_key(&[&key(position)])].concat();
        let mut item = single_cell(position, ColumnId::FIRST_USER, &key(position));
        item.cells
            .extend(single_cell(position, ColumnId(1 << 28), &note).cells);
        item
    }));
    assert!(size(&noted) < 4000 * 17 / 8);
}

#[test]
fn a_uuid_is_spelt_once() {
    let uuid = |parent: u32| {
        [
            &[6][..],
            &blake3::hash(&parent.to_le_bytes()).as_bytes()[..16],
        ]
        .concat()
    };
    let parent = |position: Seq| noise(position as i64) as u32 & 63;
    let children = Vec::from_iter((1..4000).map(|it| child(it, parent(it), &uuid(parent(it)))));
    assert!(size(&children) < 64 * 16 + 4000 * 7 / 8);
}

#[test]
fn times_in_several_columns_follow_one_clock() {
    let mut clock = 1 << 50;
    let times = Vec::from_iter((0..4000).map(|index| {
        clock += noise(index) & 255;
        clock
    }));
    let columns = [0, 1].map(|first| Vec::from_iter(times.iter().copied().skip(first).step_by(2)));
    assert!(round_trip(TIME, &[&columns[0], &columns[1]]) < 4000 * 17 / 16);
}

proptest! {
    #![proptest_config(ProptestConfig { failure_persistence: None, ..ProptestConfig::default() })]

    #[test]
    fn any_keys_of_any_parents_come_back(pairs in vec((numbers(), numbers(), 0..4u8), 1..300), slope in 1..20i64) {
        let child = |(&(parent, key, choice), position): (&(u64, u64, u8), Seq)| {
            let parent = (parent as u32).wrapping_add(position as u32 * 40);
            let key = if choice == 0 { key as i64 } else { slope * i64::from(parent) };
            child(position, parent, &integer(key))
        };
        size(&Vec::from_iter(pairs.iter().zip(1..).map(child)));
    }

    #[test]
    fn no_choices_panic_the_decoder(choices in vec(any::<u8>(), 0..120)) {
        _ = decode_all(&[&[0, 0, 0, choices.len() as u8], &choices[..]].concat());
    }
}

#[test]
fn the_largest_item_comes_back() {
    let mut item = single_cell(1, ColumnId::FIRST_USER, &vec![3; 1 << 20]);
    for number in 1..super::MAX_ITEM_CELLS as u32 {
        let value = if number % 2 == 0 {
            integer(noise(number.into()))
        } else {
            format!("\x03n {number}").into()
        };
        item.cells
            .extend(single_cell(1, ColumnId(16 + number), &value).cells);
    }
    size(&[item]);
}

fn saved_items() -> Vec<Item> {
    let value = |position: Seq| match position % 3 {
        0 => integer(position as i64 * 1000),
        1 => format!(
            "\x03rail {} at the joint",
            ["worn", "cracked"][position as usize % 2]
        )
        .into(),
        _ => format!("\x03AS-{position:05}").into(),
    };
    Vec::from_iter((1..60).map(|it| child(it, it as u32 / 4, &value(it))))
}

#[test]
fn a_chunk_of_an_earlier_release_is_read() {
    let saved = include_bytes!("earlier/sample.bin");
    assert_eq!(decode_all(saved).unwrap(), saved_items());
    for at in 1..saved.len() {
        let mut damaged = *saved;
        damaged[at] ^= 0x55;
        _ = decode_all(&damaged);
    }
}
