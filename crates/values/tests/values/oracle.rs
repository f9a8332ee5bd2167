//! Every input form, cast, function and aggregate is given the same samples here and in PostgreSQL, and must give
//! the same type and text, or the same SQLSTATE. The cases come from the tables of types and functions, so a new
//! entry is checked as soon as it is declared.

use std::collections::BTreeMap;
use std::sync::Arc;

use postgres::types::{FromSql, Type as WireType};
use postgres::{Client, SimpleQueryMessage};
use rand::SeedableRng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use siding_fleet::Postgres;
use siding_values::{
    Aggregate, Body, Category, Coercion, DateStyle, Expr, ExprKind, Function, IntervalStyle,
    Result, Settings, Type, Value, Volatility, builtins, oid, parse_time_zone, quote_literal,
};

use crate::samples;

/// A function with more combinations of samples than this is given so many of them, drawn with a fixed seed.
const MOST_CASES: usize = 300;
const MOST_ROWS: usize = 20;

/// Functions that cannot be compared: their results depend on the clock or are our own by design. Of `crypt`'s algorithms
/// there is only one, whose salts no sample is.
const INCOMPARABLE: &str = "now transaction_timestamp statement_timestamp current_timestamp current_date current_time \
    localtime localtimestamp pg_column_size crypt";

/// Functions of floats whose last digit depends on the system's maths library in PostgreSQL.
const APPROXIMATE: &str = "sin cos tan cot asin acos atan atan2 sind cosd tand cotd asind acosd atand atan2d sinh \
    cosh tanh asinh acosh atanh exp ln log log10 cbrt ||/ ^ power pow";

/// Where we differ and mean to. A case is left out if its SQL has one of the fragments of each `&` part.
const KNOWN_DIFFERENCES: &[&str] = &[
    // PostgreSQL overflows without a word, or takes an infinity for a number, and we fail.
    "make_interval & 214748364|1e15|1e23|1e308|inf|NaN",
    "width_bucket & 1e23|1e308|9223372036854775807",
    "\"age\"|\"timezone\" & infinity",
    " - & 294276-12-31|::inet - '-9223372036854775808'",
    "::xid|::cid & ::text)|::name)|::bpchar)|::citext)|varying)",
    // PostgreSQL overflows on the way to an answer, and we give the answer.
    "date_bin & 294276-12-31",
    "date_part & 5874897-12-31",
    "avg|corr|covar|regr_ & 1e308",
    "to_char & 'RN'|'99V99' & 214748364|5000000000|922337203|123456789|e15|e23|e38|e308|nf|NaN",
    "to_number & S99D9",
    "to_char & 'inf'::real|'NaN'::real",
    // Both fail, with different codes.
    "('42'|B c & )::date|)::time",
    "array_agg & NULL::",
    "setweight & ''::\"char|'xyz'|351'",
    "NULL @> ",
    ")::hstore",
    // These are ordered as their texts are, and have Unicode's letters and cases even where PostgreSQL has C's.
    "::tsvector|::tsquery &  < | <= | > | >= ",
    "to_tsvector & ud83d",
    "show_trgm|similarity|% |%>|<-> & é|ö",
    // Refused as unsupported.
    "::citext|(NULL, NULL, NULL & \"regexp_|\"replace|\"split_part|\"strpos|\"translate",
    // PostgreSQL finds a literal ambiguous because of overloads that we lack, or shows its own cast functions.
    "\"age\"(NULL)|\"trunc\"(NULL)|\"timestamp\"(NULL|\"timestamptz\"(NULL",
    // Corners that are not worth their code.
    "pg_lsn & + | - ",
    "::\"char\")::bpchar|::\"char\")::character(",
    "\"timezone\"('100:00:01'",
    "array_position & NULL::integer)",
    "date_trunc & infinity & Mars",
    "_to_recordset|\"hstore\" & NULL",
    "to_char & '.999'|EEEE & e6|e15|e23|e38|e308|nf|NaN|-0|123456|3355",
    "date_part & epoch & time with time zone",
    "'-Infinity'::numeric & 9223372036854775807",
    "sind|cotd|atan2d & -0|1e15|1e23|1e308",
];

/// Cases that earlier minor releases of PostgreSQL 15 get wrong. Each line has an expression, a tab,
/// and its outcome in [`CORRECTED_RELEASE`]. An older server's answer is replaced by the one here, so
/// no case is lost. A server that is new enough must give the one here, which proves it.
const CORRECTIONS: &str = include_str!("corrections.tsv");
const CORRECTED_RELEASE: u32 = 20;

/// The type and the text of each row, or the SQLSTATE.
type Outcome = std::result::Result<Vec<(String, Option<String>)>, String>;

struct Oracle {
    client: Client,
    settings: Settings,
    minor_release: u32,
    /// [`CORRECTIONS`], by expression.
    corrections: BTreeMap<&'static str, &'static str>,
    /// By subject.
    differences: BTreeMap<String, Vec<String>>,
    _server: Postgres,
}

impl Oracle {
    fn start() -> Self {
        let server = Postgres::start(&[
            "fsync=off",
            "timezone=Europe/London",
            "log_min_messages=fatal",
        ])
        .unwrap();
        let settings = Settings {
            time_zone: parse_time_zone("Europe/London").unwrap().0,
            ..Settings::default()
        };
        let mut client = server.connect().unwrap();
        for extension in [
            "citext",
            "hstore",
            "pg_trgm",
            "pgcrypto",
            "unaccent",
            "uuid-ossp",
        ] {
            client
                .batch_execute(&format!("CREATE EXTENSION \"{extension}\""))
                .unwrap();
        }
        let corrections = CORRECTIONS
            .lines()
            .map(|line| line.split_once('\t').expect("each line has a tab"));
        Self {
            client,
            settings,
            minor_release: server.minor_release().unwrap(),
            corrections: corrections.collect(),
            differences: BTreeMap::new(),
            _server: server,
        }
    }

    fn ask(&mut self, expression: &str) -> Outcome {
        let query = format!(
            "SELECT pg_typeof(x), x FROM (SELECT {expression} AS x LIMIT {MOST_ROWS}) AS result"
        );
        let messages = self
            .client
            .simple_query(&query)
            .map_err(|error| error.code().expect("the server is up").code().to_owned())?;
        let row = |message| match message {
            SimpleQueryMessage::Row(row) => Some((
                row.get(0)?.to_owned(),
                row.try_get(1)
                    .unwrap_or(Some("(not UTF-8)"))
                    .map(str::to_owned),
            )),
            _ => None,
        };
        Ok(messages.into_iter().filter_map(row).collect())
    }

    fn outcome(&self, rows: Result<(Type, Vec<Value>)>) -> Outcome {
        let (ty, rows) = rows.map_err(|error| error.state.to_string())?;
        Ok(rows
            .iter()
            .map(|value| {
                (
                    ty.to_string(),
                    (!value.is_null()).then(|| value.to_text(&ty, &self.settings)),
                )
            })
            .collect())
    }

    fn compare(&mut self, subject: &str, sql: &str, expr: Result<Expr>) {
        let rows = expr.and_then(|expr| {
            Ok((
                expr.ty.clone(),
                expr.eval_set(&[], &self.settings)?
                    .take(MOST_ROWS)
                    .collect::<Result<_>>()?,
            ))
        });
        self.compare_rows(subject, sql, rows);
    }

    fn compare_rows(&mut self, subject: &str, sql: &str, rows: Result<(Type, Vec<Value>)>) {
        let mentions =
            |fragments: &str| fragments.split('|').any(|fragment| sql.contains(fragment));
        if KNOWN_DIFFERENCES
            .iter()
            .any(|known| known.split(" & ").all(mentions))
        {
            return;
        }
        let (mut ours, mut theirs) = (self.outcome(rows), self.ask(sql));
        if APPROXIMATE
            .split(' ')
            .any(|name| subject.starts_with(&format!("{name}[")))
        {
            for (_, text) in ours
                .iter_mut()
                .chain(&mut theirs)
                .flatten()
                .filter(|(ty, _)| ty == "double precision")
            {
                *text = text
                    .take()
                    .map(|text| format!("{:.13e}", text.parse::<f64>().unwrap()));
            }
        }
        let (ours, mut theirs) = (format!("{ours:?}"), format!("{theirs:?}"));
        if let Some(correct) = self.corrections.get(sql) {
            if self.minor_release >= CORRECTED_RELEASE {
                assert_eq!(theirs, *correct, "the correction of {sql} is wrong");
            }
            theirs = (*correct).to_owned();
        }
        if ours != theirs {
            self.differ(
                subject,
                format!("{sql}\n      ours {ours:.200}\n    theirs {theirs:.200}"),
            );
        }
    }

    fn differ(&mut self, subject: &str, difference: String) {
        self.differences
            .entry(subject.to_owned())
            .or_default()
            .push(difference);
    }

    fn literal(&self, (ty, text): &Sample) -> (String, Result<Expr>) {
        let (sql, expr) = text.map_or(("NULL".to_owned(), Expr::null(Type::UNKNOWN)), |text| {
            (quote_literal(text), Expr::string(text))
        });
        (
            format!("{sql}::{}", ty.full_name()),
            expr.coerce(ty, Coercion::Explicit, &self.settings),
        )
    }

    fn finish(self) {
        for (subject, differences) in &self.differences {
            println!("{subject}: {} differences", differences.len());
            differences
                .iter()
                .take(3)
                .for_each(|difference| println!("  {difference}"));
        }
        assert!(
            self.differences.is_empty(),
            "{} subjects differ from PostgreSQL",
            self.differences.len()
        );
    }
}

/// A type with the text of a value, or `None` for NULL.
type Sample = (Type, Option<&'static str>);

fn samples_of(ty: &Type) -> Vec<Sample> {
    samples::values(ty)
        .into_iter()
        .map(|(text, _)| (ty.clone(), Some(text)))
        .collect()
}

fn samples_for(function: &Function, position: usize) -> Vec<Sample> {
    let declared = &function.arguments[position];
    let special = samples::special_texts(&function.name, position, &function.arguments[0]);
    let types = match (declared.oid(), special) {
        (oid::TEXT | oid::NAME, Some(texts)) => {
            return texts
                .into_iter()
                .map(|text| (declared.clone(), Some(text)))
                .collect();
        }
        (oid::ANYARRAY | oid::ANYCOMPATIBLEARRAY, _) => vec![Type::INT4_ARRAY],
        (oid::ANYRANGE, _) => vec![Type::INT4RANGE, Type::NUMRANGE],
        (oid::ANYCOMPATIBLE, _) => vec![Type::INT4],
        (oid::ANY | oid::ANYELEMENT | oid::ANYNONARRAY, _) => {
            vec![
                Type::BOOL,
                Type::TEXT,
                Type::NUMERIC,
                Type::TIMESTAMPTZ,
                Type::JSONB,
                Type::INT4_ARRAY,
            ]
        }
        _ => vec![declared.clone()],
    };
    // PostgreSQL would really make the gigabytes that these ask for.
    let allocates = [
        "repeat",
        "lpad",
        "rpad",
        "array_fill",
        "factorial",
        "round",
        "trunc",
    ]
    .contains(&function.name.as_str());
    let samples = types
        .iter()
        .flat_map(samples_of)
        .filter(|(_, text)| !allocates || text.is_some_and(|text| text.len() < 5));
    let mut samples: Vec<_> = samples.collect();
    samples.extend(samples.first().map(|(ty, _)| (ty.clone(), None)));
    samples
}

/// Lists of arguments for a function.
fn cases(function: &Function) -> Vec<Vec<Sample>> {
    let pools: Vec<_> = (0..function.arguments.len())
        .map(|position| samples_for(function, position))
        .collect();
    if pools.iter().map(Vec::len).product::<usize>() > MOST_CASES {
        let mut random = StdRng::seed_from_u64(0);
        return (0..MOST_CASES)
            .map(|_| {
                pools
                    .iter()
                    .map(|pool| pool.choose(&mut random).unwrap().clone())
                    .collect()
            })
            .collect();
    }
    pools.iter().fold(vec![Vec::new()], |cases, pool| {
        cases
            .iter()
            .flat_map(|case| {
                pool.iter()
                    .map(move |sample| [&case[..], std::slice::from_ref(sample)].concat())
            })
            .collect()
    })
}

fn call_text(function: &Function, arguments: &[String]) -> String {
    match arguments {
        [operand] if function.is_operator() => format!("{} {operand}", function.name),
        [left, right] if function.is_operator() => format!("{left} {} {right}", function.name),
        _ => format!("\"{}\"({})", function.name, arguments.join(", ")),
    }
}

fn check_functions(wanted: impl Fn(&Function) -> bool) {
    let mut oracle = Oracle::start();
    let comparable = |function: &&Arc<Function>| {
        function.volatility != Volatility::Volatile
            && !INCOMPARABLE.split(' ').any(|name| name == function.name)
    };
    for function in builtins()
        .iter()
        .filter(comparable)
        .filter(|function| wanted(function))
    {
        for mut case in cases(function) {
            // An array for a variadic argument is written out as its elements by callers, and the rest are the same.
            if function.variadic && function.arguments.last().is_some_and(Type::is_array) {
                *case.last_mut().unwrap() = (Type::TEXT, Some("a"));
            }
            let (texts, exprs): (Vec<_>, Vec<_>) =
                case.iter().map(|sample| oracle.literal(sample)).unzip();
            let call = exprs
                .into_iter()
                .collect::<Result<_>>()
                .and_then(|exprs| Expr::call(&function.name, exprs, &oracle.settings));
            oracle.compare(&format!("{function:?}"), &call_text(function, &texts), call);
        }
    }
    oracle.finish();
}

#[test]
fn functions_agree() {
    check_functions(|function| {
        matches!(function.body, Body::Scalar(_) | Body::Set(_)) && !function.is_operator()
    });
}

#[test]
fn operators_agree() {
    check_functions(|function| matches!(function.body, Body::Scalar(_)) && function.is_operator());
}

#[test]
fn comparisons_agree() {
    check_functions(|function| ["<", "="].contains(&function.name.as_str()));
}

#[test]
fn aggregates_agree() {
    let mut oracle = Oracle::start();
    for function in builtins().iter().filter(|function| {
        matches!(function.body, Body::Aggregate(_)) && !function.arguments.is_empty()
    }) {
        let cases = cases(function);
        let alike = |rows: &&[Vec<Sample>]| {
            rows.iter().all(|row| {
                row.iter()
                    .zip(&rows[0])
                    .all(|(own, first)| own.0 == first.0)
            })
        };
        for rows in cases
            .chunks(1)
            .take(10)
            .chain(cases.windows(4).take(60))
            .filter(alike)
        {
            let literals =
                |row: &Vec<Sample>| row.iter().map(|sample| oracle.literal(sample)).unzip();
            let (texts, exprs): (Vec<Vec<_>>, Vec<Vec<_>>) = rows.iter().map(literals).unzip();
            let columns = &["a".to_owned(), "b".to_owned()][..function.arguments.len()];
            let list: Vec<_> = texts
                .iter()
                .map(|row| format!("({})", row.join(", ")))
                .collect();
            let sql = format!(
                "(SELECT {} FROM (VALUES {}) AS rows({}))",
                call_text(function, columns),
                list.join(", "),
                columns.join(", ")
            );
            let result = aggregate(&function.name, exprs, &oracle.settings);
            oracle.compare_rows(&format!("{function:?}"), &sql, result);
        }
    }
    oracle.finish();
}

fn aggregate(
    name: &str,
    rows: Vec<Vec<Result<Expr>>>,
    settings: &Settings,
) -> Result<(Type, Vec<Value>)> {
    let mut running = None;
    for row in rows {
        let call = Expr::call(name, row.into_iter().collect::<Result<_>>()?, settings)?;
        let ExprKind::Call {
            function,
            arguments,
        } = call.kind
        else {
            panic!("{name} is not a call")
        };
        let values = arguments
            .iter()
            .map(|argument| argument.eval(&[], settings))
            .collect::<Result<Vec<_>>>()?;
        let aggregate = Aggregate {
            function,
            arguments,
            result: call.ty,
        };
        let (aggregate, state) = running.get_or_insert((aggregate.clone(), aggregate.start()?));
        aggregate.add(state.as_mut(), &values, settings)?;
    }
    let (aggregate, state) = running.expect("there are rows");
    Ok((
        aggregate.result.clone(),
        vec![aggregate.finish(state.as_ref(), settings)?],
    ))
}

#[test]
fn text_forms_agree() {
    let mut oracle = Oracle::start();
    let styles = [
        ("postgres", IntervalStyle::Postgres, 1),
        ("postgres_verbose", IntervalStyle::PostgresVerbose, 0),
        ("sql_standard", IntervalStyle::SqlStandard, -3),
        ("iso_8601", IntervalStyle::Iso8601, 3),
    ];
    let date_styles = [
        DateStyle::Iso,
        DateStyle::Postgres,
        DateStyle::Sql,
        DateStyle::German,
    ];
    for ((name, style, digits), date_style) in styles.into_iter().zip(date_styles) {
        oracle
            .client
            .batch_execute(&format!("SET datestyle = '{date_style:?}, MDY'"))
            .unwrap();
        oracle.settings.date_style = date_style;
        oracle
            .client
            .batch_execute(&format!(
                "SET intervalstyle = {name}; SET extra_float_digits = {digits}"
            ))
            .unwrap();
        (
            oracle.settings.interval_style,
            oracle.settings.extra_float_digits,
        ) = (style, digits);
        for ty in samples::types() {
            for text in samples::texts(&ty) {
                let (sql, expr) = oracle.literal(&(ty.clone(), Some(text)));
                oracle.compare(&format!("{ty} in style {name}"), &sql, expr);
            }
        }
    }
    oracle.finish();
}

#[test]
fn casts_agree() {
    let mut oracle = Oracle::start();
    let modified = [
        (Type::VARCHAR, &[2][..]),
        (Type::BPCHAR, &[3]),
        (Type::NUMERIC, &[6, 2]),
        (Type::NUMERIC, &[2, -1]),
        (Type::BIT, &[4]),
        (Type::TIMESTAMP, &[0]),
        (Type::TIME, &[1]),
    ];
    let modified = modified.map(|(ty, modifiers)| ty.with_modifiers(modifiers).unwrap());
    for from in samples::types() {
        for to in samples::types().iter().chain(&modified) {
            for sample in samples_of(&from) {
                let (sql, expr) = oracle.literal(&sample);
                let cast =
                    expr.and_then(|expr| expr.coerce(to, Coercion::Explicit, &oracle.settings));
                oracle.compare(
                    &format!("{from} to {to:?}"),
                    &format!("({sql})::{}", to.full_name()),
                    cast,
                );
            }
        }
    }
    oracle.finish();
}

/// Operators must resolve as in PostgreSQL whatever the mix of types, literals included.
#[test]
fn resolution_agrees() {
    let mut oracle = Oracle::start();
    let types = || samples::types().into_iter().chain([Type::UNKNOWN]);
    for (left, right) in types().flat_map(|left| types().map(move |right| (left.clone(), right))) {
        let ((left_sql, left), (right_sql, right)) = (null_of(&left), null_of(&right));
        for symbol in ["=", "<", "+", "-", "*", "/", "%", "^", "||", "~~", "@>"] {
            let expr = Expr::binary(symbol, left.clone(), right.clone(), &oracle.settings);
            oracle.compare(
                &format!("{symbol} of {left_sql}"),
                &format!("{left_sql} {symbol} {right_sql}"),
                expr,
            );
        }
        let expr = Expr::coalesce(vec![left, right], &oracle.settings);
        oracle.compare(
            "coalesce",
            &format!("coalesce({left_sql}, {right_sql})"),
            expr,
        );
    }
    oracle.finish();
}

/// Each function must resolve as in PostgreSQL when any one argument, or all of them, is of another type.
#[test]
fn overloads_agree() {
    let mut oracle = Oracle::start();
    let others = [
        Type::UNKNOWN,
        Type::INT2,
        Type::INT8,
        Type::NUMERIC,
        Type::FLOAT4,
        Type::VARCHAR,
        Type::BPCHAR,
        Type::DATE,
    ];
    let plain = |function: &&Arc<Function>| {
        let concrete = function
            .arguments
            .iter()
            .all(|ty| ty.category() != Category::Pseudo);
        concrete
            && function.strict
            && !function.is_operator()
            && matches!(function.body, Body::Scalar(_) | Body::Set(_))
    };
    for function in builtins()
        .iter()
        .filter(plain)
        .filter(|function| !INCOMPARABLE.split(' ').any(|name| name == function.name))
    {
        let count = function.arguments.len();
        for (changed, other) in (0..=count)
            .flat_map(|changed| others.iter().map(move |other| (changed, other)))
            .take(count * 16)
        {
            let types = (0..count).map(|index| {
                if [index, count].contains(&changed) {
                    other
                } else {
                    &function.arguments[index]
                }
            });
            let (texts, exprs): (Vec<_>, Vec<_>) = types.map(null_of).unzip();
            let call = Expr::call(&function.name, exprs, &oracle.settings);
            oracle.compare(&function.name, &call_text(function, &texts), call);
        }
    }
    oracle.finish();
}

fn null_of(ty: &Type) -> (String, Expr) {
    (
        if ty.is_unknown() {
            "NULL".to_owned()
        } else {
            format!("NULL::{ty:?}")
        },
        Expr::null(ty.clone()),
    )
}

/// The binary form of any type.
struct Raw(Vec<u8>);

impl FromSql<'_> for Raw {
    fn from_sql(
        _: &WireType,
        bytes: &[u8],
    ) -> std::result::Result<Self, Box<dyn std::error::Error + Sync + Send>> {
        Ok(Self(bytes.to_vec()))
    }

    fn accepts(_: &WireType) -> bool {
        true
    }
}

#[test]
fn binary_forms_agree() {
    let mut oracle = Oracle::start();
    for sample in samples::types().iter().flat_map(samples_of) {
        let ((sql, expr), ty) = (oracle.literal(&sample), &sample.0);
        let value = expr.unwrap().eval(&[], &oracle.settings).unwrap();
        let Raw(theirs) = oracle
            .client
            .query_one(&format!("SELECT {sql}"), &[])
            .unwrap_or_else(|error| panic!("{sql}: {error:?}"))
            .get(0);
        let mut ours = Vec::new();
        value.write_binary(ty, &oracle.settings, &mut ours).unwrap();
        let read = Value::from_binary(&theirs, ty, &oracle.settings);
        if ours != theirs || !read.as_ref().is_ok_and(|read| read.is_identical(&value)) {
            oracle.differ(
                &ty.to_string(),
                format!("{sql}: wrote {ours:?} for {theirs:?}, which reads as {read:?}"),
            );
        }
    }
    oracle.finish();
}

impl Oracle {
    /// Compares a call whose arguments are all literals of unknown type.
    fn compare_call(&mut self, function: &str, arguments: &[&str]) {
        let quoted: Vec<String> = arguments
            .iter()
            .map(|argument| quote_literal(argument))
            .collect();
        let call = Expr::call(
            function,
            arguments.iter().map(|it| Expr::string(it)).collect(),
            &self.settings,
        );
        let outcome = call
            .clone()
            .and_then(|call| call.eval_set(&[], &self.settings).map(drop));
        if !outcome.is_err_and(|error| error.message.contains("must match several times")) {
            self.compare(
                function,
                &format!("{function}({})", quoted.join(", ")),
                call,
            );
        }
    }
}

fn one_of<'a>(random: &mut StdRng, choices: &'a str) -> &'a str {
    choices
        .split(' ')
        .collect::<Vec<_>>()
        .choose(random)
        .unwrap()
}

fn random_pattern(random: &mut StdRng, depth: usize) -> String {
    let mut part = || match one_of(
        random,
        if depth == 0 {
            "x x x x x x c"
        } else {
            "x x x ( ( ( (?: c around |"
        },
    ) {
        "x" => [
            one_of(random, r"a a b b . [ab] [^a] \w é \1"),
            one_of(random, "   * + ? *? +? ?? {2} {1,2}?"),
        ]
        .concat(),
        "c" => one_of(random, r"^ $ \y \Y \m \M").to_owned(),
        "|" => "|".to_owned(),
        "around" => format!(
            "{}{})",
            one_of(random, "(?= (?! (?<= (?<!"),
            random_pattern(random, 0)
        ),
        open => {
            let quantifier = one_of(random, "     * + ? *? +? ?? {2} {0,2} {1,1}? {2,}");
            format!("{open}{}){quantifier}", random_pattern(random, depth - 1))
        }
    };
    [part(), part(), part()][..*[1, 2, 3, 3].choose(random).unwrap()].concat()
}

/// Where a pattern can match in several ways, the choice must be PostgreSQL's.
#[test]
fn regular_expressions_divide_text_alike() {
    let (mut oracle, mut random) = (Oracle::start(), StdRng::seed_from_u64(0));
    for _ in 0..6000 {
        let pattern = random_pattern(&mut random, 2);
        let text: String = (0..7)
            .map(|_| one_of(&mut random, "a a a b b A é - "))
            .collect();
        oracle.compare_call(
            "regexp_matches",
            &[&text, &pattern, one_of(&mut random, "g g gi")],
        );
        oracle.compare_call("regexp_substr", &[&text, &pattern]);
    }
    oracle.finish();
}

#[test]
fn json_paths_agree_on_order_errors_and_ids() {
    let (mut oracle, mut random) = (Oracle::start(), StdRng::seed_from_u64(0));
    let document = r#"[{"a": {"b": 1.5, "cc": "x"}, "d": [1, {"a": 1e300}]}, 3, {"a": [true, 12345, {"b": -2}]}, "7"]"#;
    let steps = ".a .a .b .value .* [*] [*] [0] [2,0,9] [last] .** .keyvalue() .keyvalue() .abs() .double() .size() \
                 ?(@>1) ?(exists(@.*.abs())) ?(@.keyvalue().id>60)";
    for _ in 0..2000 {
        let steps: String = (0..*[1, 2, 3, 4].choose(&mut random).unwrap())
            .map(|_| one_of(&mut random, steps))
            .collect();
        let path = format!(
            "{} {}{steps}",
            one_of(&mut random, "lax lax strict"),
            one_of(&mut random, "$ $ $[*] -$ $v")
        );
        for function in [
            "jsonb_path_query_array",
            "jsonb_path_exists",
            "jsonb_path_match",
        ] {
            oracle.compare_call(
                function,
                &[
                    document,
                    &path,
                    r#"{"v": {"a": {"b": 1}}}"#,
                    one_of(&mut random, "t f"),
                ],
            );
        }
    }
    oracle.finish();
}
