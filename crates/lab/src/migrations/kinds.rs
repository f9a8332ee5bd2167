//! The types that the columns have, with values for each and the ways to convert it.

use rand::prelude::*;

/// A column's type, as SQL.
pub type Kind = &'static str;

pub const KINDS: [Kind; 24] = [
    "smallint",
    "int",
    "bigint",
    "numeric",
    "numeric(5, 1)",
    "numeric(9, 1)",
    "float8",
    "bool",
    "text",
    "varchar(6)",
    "varchar(30)",
    "char(8)",
    "date",
    "timestamp",
    "timestamp(0)",
    "timestamptz",
    "interval",
    "bytea",
    "jsonb",
    "grade",
    "rated",
    "grade[]",
    "text[]",
    "verdict",
];

/// The types within one of these can be assigned to each other.
const FAMILIES: [&[Kind]; 4] = [
    &[
        "smallint",
        "int",
        "bigint",
        "numeric",
        "numeric(5, 1)",
        "numeric(9, 1)",
        "float8",
    ],
    &["text", "varchar(6)", "varchar(30)", "char(8)"],
    &["date", "timestamp", "timestamp(0)", "timestamptz"],
    &["grade", "rated"],
];
const NUMBERS: &[Kind] = FAMILIES[0];
const STRINGS: &[Kind] = FAMILIES[1];
const TIMES: &[Kind] = FAMILIES[2];

pub fn is_string(kind: Kind) -> bool {
    STRINGS.contains(&kind)
}

pub fn is_exact_number(kind: Kind) -> bool {
    NUMBERS.contains(&kind) && kind != "float8"
}

/// The text of a value of this kind. It may be too large for it. `labels` are those of `grade`.
pub fn text_of(kind: Kind, labels: &[String], random: &mut StdRng) -> String {
    let mut label = || labels.choose(random).expect("it has labels").clone();
    let choices: &[&str] = match kind {
        "grade" | "rated" => return label(),
        "grade[]" | "text[]" => return format!("{{{},NULL,{}}}", label(), label()),
        "verdict" => return format!("({},3)", label()),
        "smallint" | "int" | "bigint" => &["0", "1", "007", "-3", "150", "150", "2500"],
        _ if NUMBERS.contains(&kind) => {
            &["0", "1.55", "2.5", "-0.04", "12.3456789012345678", "150"]
        }
        "bool" => &["t", "f"],
        "date" => &["2027-07-01", "01/02/2027", "03/04/05"],
        _ if TIMES.contains(&kind) => &[
            "2027-07-01 23:30",
            "01/02/2027 00:15:00.75",
            "2027-03-28 01:30",
            "2027-10-31 01:30+01",
        ],
        "interval" => &["1 day", "-1 day 02:00:00", "1 year 2 mons 00:00:03.5"],
        "bytea" => &["abc", "\\x00ff"],
        "jsonb" => &["{\"b\": 1, \"a\": [2.50]}", "7", "null"],
        _ => &["clip", "Pad ", "", "é"],
    };
    (*choices.choose(random).expect("there are some")).to_owned()
}

/// The text of a value that fits this kind and few others.
pub fn awkward_text_of(kind: Kind) -> Option<&'static str> {
    match kind {
        "int" => Some("2147483647"),
        "bigint" | "numeric" => Some("5000000000"),
        "float8" => Some("1e30"),
        "text" | "varchar(30)" => Some("nothing of the sort"),
        "text[]" => Some("{unheard,of}"),
        _ => None,
    }
}

/// A new type, and the `USING` that leads to it, in which `$` is the column.
pub type Conversion = (Kind, Option<String>);

/// A conversion that depends on the value and the settings alone. A string is meant as `meaning`.
pub fn conversion(from: Kind, meaning: Kind, random: &mut StdRng) -> Conversion {
    let mut choices: Vec<Conversion> = Vec::new();
    let mut add =
        |to, using: &str| choices.push((to, (!using.is_empty()).then(|| using.to_owned())));
    add("text", "");
    add(STRINGS.choose(random).expect("there are some"), "");
    add("varchar(6)", "$::varchar(6)");
    if let Some(family) = FAMILIES.iter().find(|family| family.contains(&from)) {
        family.choose_multiple(random, 3).for_each(|to| add(to, ""));
    }
    if NUMBERS.contains(&from) {
        add("numeric", "$ / 100.0");
        add("int", "$ * 100");
        add("int", "coalesce($, -1)");
        add("numeric(9, 1)", "nullif($, 0)");
        add("numeric", "pounds($::numeric)");
        add("bool", "$ > 1");
        add("interval", "make_interval(secs => $::int % 1000)");
    } else if is_string(from) {
        for _ in 0..6 {
            add(meaning, &format!("$::{meaning}"));
        }
        add(meaning, &format!("nullif(trim($), '')::{meaning}"));
        add("text", "upper($) || '!'");
        add("text", "coalesce($, 'none')");
    } else if TIMES.contains(&from) {
        add("timestamptz", "$ + interval '1 day'");
        add("timestamp", "$::timestamptz AT TIME ZONE 'Asia/Tokyo'");
        add("text", "to_char($, 'DD Mon HH24:MI')");
    } else {
        add("jsonb", "to_jsonb($)");
    }
    match from {
        "grade" => add("grade[]", "ARRAY[$]"),
        "rated" => add("verdict", "ROW($, 1)::verdict"),
        "grade[]" => {
            add("text[]", "");
            add("grade", "$[1]");
        }
        "text[]" => add("grade[]", "$::grade[]"),
        "verdict" => add("grade", "($).grade"),
        "bool" => add("int", "$::int"),
        _ => {}
    }
    choices.choose(random).expect("there are some").clone()
}

/// The condition under which a `USING` loses a part of the value `$`, even before it is cast to the new type.
pub fn masking(from: Kind, using: &str) -> Option<String> {
    Some(match using {
        "$ > 1" | "to_char($, 'DD Mon HH24:MI')" | "$[1]" | "($).grade" => {
            "$::text IS NOT NULL".into()
        }
        // A step may have replaced the function with one that only adds.
        "pounds($::numeric)" => {
            "pounds(0) = 0 AND pounds($::numeric) * 100 <> $ OR $::numeric <> $".into()
        }
        "make_interval(secs => $::int % 1000)" => "$::int % 1000 <> $".into(),
        "$::timestamptz AT TIME ZONE 'Asia/Tokyo'" => format!("$::timestamptz::{from} <> $"),
        _ => return None,
    })
}

/// That under which a whole [`conversion`] does, if it can.
pub fn loss(from: Kind, to: Kind, using: Option<&str>) -> Option<String> {
    let is_measured = |kind| NUMBERS.contains(&kind) || TIMES.contains(&kind);
    let using = using.unwrap_or("$");
    if let Some(masking) = masking(from, using) {
        return Some(masking);
    }
    Some(match using {
        _ if from == "float8" && is_string(to) => "$::text::float8 <> $".into(),
        _ if !is_measured(to) => return None,
        "$" => format!("$::{to}::{from} <> $"),
        using if is_string(from) => {
            let finest = match to {
                "float8" => {
                    return Some(format!(
                        "{using}::numeric <> nullif(trim($), '')::numeric AND to_json({using})::text <> trim($)"
                    ));
                }
                _ if TIMES.contains(&to) => "timestamptz",
                _ => "numeric",
            };
            format!("{using} <> nullif(trim($), '')::{finest}")
        }
        using if TIMES.contains(&from) => format!("({using})::{to}::{from} <> {using}"),
        using => format!("({using})::{to} <> {using}"),
    })
}

/// `SET LOCAL` for each setting that a conversion can depend on.
pub fn settings(random: &mut StdRng) -> String {
    let choices: [(&str, &[&str]); 5] = [
        (
            "DateStyle",
            &[
                "ISO, MDY",
                "ISO, DMY",
                "SQL, DMY",
                "German",
                "Postgres, YMD",
            ],
        ),
        (
            "TimeZone",
            &["UTC", "Europe/London", "America/St_Johns", "-03:30", "5.5"],
        ),
        (
            "IntervalStyle",
            &["postgres", "iso_8601", "sql_standard", "postgres_verbose"],
        ),
        ("extra_float_digits", &["1", "0", "-10"]),
        ("bytea_output", &["hex", "escape"]),
    ];
    let mut sql = String::new();
    for (name, values) in choices {
        let value = values.choose(random).expect("there are some");
        sql += &format!("SET LOCAL {name} = '{value}'; ");
    }
    sql
}
