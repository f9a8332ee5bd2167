//! What a definition stores keeps the bytes that 0.3.0 gave it.
//!
//! Never change a line of `stored.tsv`. A new form gets a new line.

use std::collections::BTreeMap;
use std::fmt::{Debug, Write};
use std::sync::Arc;

use serde::Serialize;
use serde::de::DeserializeOwned;
use siding_values::key::Order;
use siding_values::*;

#[track_caller]
fn assert_saved<T: Serialize + DeserializeOwned + PartialEq + Debug>(name: &str, value: T) {
    let lines = include_str!("stored.tsv").lines();
    let saved = BTreeMap::from_iter(lines.map(|line| line.split_once('\t').unwrap()));
    let bytes = postcard::to_stdvec(&value).unwrap();
    let mut hex = String::new();
    for byte in &bytes {
        write!(hex, "{byte:02x}").unwrap();
    }
    assert_eq!(saved.get(name), Some(&hex.as_str()), "{name}");
    assert_eq!(format_4::decode_either(&bytes), Some(value), "{name}");
}

fn expr(kind: ExprKind) -> Expr {
    Expr {
        kind,
        ty: Type::INT4,
    }
}

fn column(number: usize) -> Expr {
    expr(ExprKind::Column(number))
}

#[test]
fn every_kind_of_expression_keeps_its_bytes() {
    use ExprKind::*;
    let [one, two] = [1, 2].map(|number| move || Box::new(column(number)));
    let list = || vec![column(3), column(4)];
    let subscripts = || {
        vec![
            siding_values::Subscript::Index(column(3)),
            siding_values::Subscript::Slice(None, Some(column(4))),
        ]
    };
    let comparison = Comparison::Less;
    let function = builtins().named("repeat")[0].clone();
    let kinds = [
        (
            "constant",
            Constant(siding_values::Constant(Value::Int(-7))),
        ),
        ("column", Column(5)),
        ("parameter", Parameter(5)),
        (
            "outer",
            Outer {
                depth: 1,
                column: 2,
            },
        ),
        (
            "call",
            Call {
                function,
                arguments: list(),
            },
        ),
        (
            "compare",
            Compare {
                comparison,
                left: one(),
                right: two(),
            },
        ),
        ("relabel", Relabel(one())),
        (
            "cast",
            Cast {
                operand: one(),
                explicit: true,
            },
        ),
        ("and", And(list())),
        ("or", Or(list())),
        ("not", Not(one())),
        (
            "is",
            Is {
                operand: one(),
                test: Test::NotTrue,
            },
        ),
        (
            "distinct",
            Distinct {
                left: one(),
                right: two(),
            },
        ),
        (
            "in",
            InList {
                operand: one(),
                list: list(),
            },
        ),
        (
            "quantified",
            Quantified {
                all: true,
                operand: one(),
                array: two(),
                test: Arc::new(column(3)),
            },
        ),
        (
            "case",
            Case {
                branches: vec![(column(3), column(4))],
                otherwise: one(),
            },
        ),
        (
            "switch",
            Switch {
                operand: one(),
                branches: vec![(column(3), Arc::new(column(4)), column(5))],
                otherwise: two(),
            },
        ),
        ("coalesce", Coalesce(list())),
        (
            "nullif",
            NullIf {
                left: one(),
                right: two(),
            },
        ),
        ("greatest", Greatest(list())),
        ("least", Least(list())),
        ("array", Array(list())),
        ("row", Row(list())),
        (
            "field",
            Field {
                record: one(),
                index: 2,
            },
        ),
        (
            "subscript",
            Subscript {
                container: one(),
                subscripts: subscripts(),
            },
        ),
        (
            "assign",
            Assign {
                container: one(),
                subscripts: subscripts(),
                value: two(),
            },
        ),
        (
            "subquery",
            Subquery {
                id: 1,
                arguments: list(),
            },
        ),
        (
            "placeholder",
            Placeholder {
                tag: 1,
                id: 2,
                arguments: list(),
            },
        ),
        (
            "attempt",
            Attempt {
                operand: one(),
                runs_statements: true,
                keeps_error: false,
            },
        ),
        (
            "row order",
            RowOrder {
                comparison,
                left: list().into(),
                right: [column(1), column(2)].into(),
            },
        ),
    ];
    for (name, kind) in kinds {
        assert_saved(name, expr(kind));
    }
    assert_saved("comparisons", Comparison::ALL);
    let tests = [
        Test::Null,
        Test::NotNull,
        Test::True,
        Test::NotTrue,
        Test::False,
        Test::NotFalse,
    ];
    assert_saved("tests", tests);
    assert_saved(
        "volatilities",
        [
            Volatility::Immutable,
            Volatility::Stable,
            Volatility::Volatile,
        ],
    );
}

#[test]
fn every_kind_of_type_keeps_its_bytes() {
    let name = || TypeName {
        oid: 20_001,
        array_oid: 20_002,
        schema: "rail".into(),
        name: "grade".into(),
    };
    let label = EnumLabel {
        oid: 20_003,
        order: 1.5,
        suborder: vec![-1],
        text: "worn".into(),
    };
    let grade = Type::new_enum(EnumType {
        name: name(),
        labels: vec![Arc::new(label)],
    });
    let domain = DomainType {
        name: name(),
        base: Type::INT4,
        not_null: true,
        checks: vec![("positive".into(), column(0))],
        default: Some(column(1)),
    };
    let fields = || vec![Field::new("mile", Type::INT4)];
    assert_saved("modified type", Type::VARCHAR.with_typmod(14));
    assert_saved("array type", grade.array().unwrap());
    assert_saved("enum", grade);
    assert_saved("domain", Type::new_domain(domain));
    assert_saved("composite", Type::new_composite(name(), fields()));
    assert_saved("unlike rows", Type::new_record(fields()).for_unlike_rows());
}

#[test]
fn settings_and_orders_keep_their_bytes() {
    let settings = Settings {
        time_zone: parse_time_zone("Europe/London").unwrap().0,
        date_style: DateStyle::Sql,
        date_order: DateOrder::YearMonthDay,
        interval_style: IntervalStyle::Iso8601,
        extra_float_digits: -4,
        escape_bytea: false,
    };
    assert_saved("settings", settings);
    assert_saved(
        "date styles",
        [
            DateStyle::Iso,
            DateStyle::Sql,
            DateStyle::Postgres,
            DateStyle::German,
        ],
    );
    assert_saved(
        "date orders",
        [
            DateOrder::MonthDayYear,
            DateOrder::DayMonthYear,
            DateOrder::YearMonthDay,
        ],
    );
    assert_saved(
        "interval styles",
        [
            IntervalStyle::Postgres,
            IntervalStyle::PostgresVerbose,
            IntervalStyle::SqlStandard,
            IntervalStyle::Iso8601,
        ],
    );
    assert_saved(
        "order",
        Order {
            descending: true,
            nulls_first: false,
        },
    );
}
