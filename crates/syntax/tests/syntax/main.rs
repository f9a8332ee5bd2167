//! Parsing and printing, through the crate's public functions.

use siding_syntax::ast::{DataStatement, Expr, QueryBody, Statement};
use siding_syntax::{Brackets, parse, parse_expression, parse_statement, parse_type_name};

fn data_statement(text: &str) -> DataStatement {
    match parse_statement(text) {
        Ok(Statement::Data(statement)) => statement,
        other => panic!("{text}: {other:?}"),
    }
}

fn state(text: &str) -> String {
    parse_statement(text).map_or_else(|error| error.state.to_string(), |_| "accepted".to_owned())
}

/// Runs with the stack that a connection has.
fn on_connection_stack(test: impl FnOnce() + Send + 'static) {
    std::thread::Builder::new()
        .stack_size(64 << 20)
        .spawn(test)
        .unwrap()
        .join()
        .unwrap();
}

#[test]
fn printing_and_parsing_again_gives_the_same_tree() {
    for text in include_str!("round_trip.sql").split_terminator(";\n") {
        let statement = data_statement(text);
        for brackets in [Brackets::All, Brackets::Needed] {
            let printed = statement.to_sql(brackets);
            assert_eq!(
                data_statement(&printed),
                statement,
                "{text}\nwas printed as\n{printed}"
            );
        }
    }
}

#[test]
fn queries_are_laid_out_as_postgresql_does() {
    let query = data_statement(
        "select t.a, t.b + 1 as c from t join u on t.a = u.a where t.a > 1 or u.b order by t.a",
    );
    let expected = " SELECT t.a,\n    t.b + 1 AS c\n   FROM t\n     JOIN u ON t.a = u.a\n  WHERE t.a > 1 OR u.b\n  ORDER BY t.a";
    assert_eq!(query.to_sql(Brackets::Needed), expected);
}

#[test]
fn what_the_tree_cannot_hold_is_refused() {
    for text in [
        "SELECT * FROM t TABLESAMPLE SYSTEM (1)",
        "SELECT 1 ORDER BY 1 USING ~<~",
        "CREATE TABLE t (a int) PARTITION BY RANGE (a)",
        "CREATE TABLE t (a int) INHERITS (u)",
        "CREATE TABLE t (a int, EXCLUDE USING gist (a WITH <>))",
        "CREATE TABLE t (a int CHECK (a > 0) NOT ENFORCED)",
        "CREATE TABLE t (a int GENERATED ALWAYS AS (1) VIRTUAL)",
        "CREATE INDEX ON t (a) TABLESPACE fast",
        "COPY t FROM '/etc/passwd'",
        "GRANT USAGE ON LANGUAGE sql TO someone",
        "PREPARE TRANSACTION 'x'",
    ] {
        assert_eq!(state(text), "0A000", "{text}");
    }
    assert_eq!(state("GRANT USAGE ON SCHEMA public TO someone"), "accepted");
}

#[test]
fn a_refusal_waits_for_its_statement_but_a_syntax_error_does_not() {
    let statements = parse("SELECT 1; CLUSTER t").unwrap();
    assert!(statements[0].statement.is_ok() && statements[1].statement.is_err());
    assert_eq!(statements[1].span.end, 19);

    let error = parse("SELECT 'é'; SELEC 1").unwrap_err();
    assert_eq!(
        (error.state.to_string().as_str(), error.position),
        ("42601", Some(13))
    );
}

#[test]
fn fragments_are_only_what_they_claim_to_be() {
    assert_eq!(parse_expression("a + 1").unwrap().to_string(), "(a + 1)");
    for text in ["", "1, 2", "1 AS a", "1 FROM t", "1 LIMIT 1", "1; SELECT 2"] {
        assert!(parse_expression(text).is_err(), "{text}");
    }
    assert_eq!(parse_type_name("timestamptz(3)[]").unwrap().modifiers, [3]);
    assert!(parse_type_name("int; SELECT 1").is_err());
}

#[test]
fn deep_input_is_an_error() {
    on_connection_stack(|| {
        let nested = |open: &str, core, close: &str| {
            format!("{}{core}{}", open.repeat(100_000), close.repeat(100_000))
        };
        for text in [
            nested("(", "1", ")"),
            nested("", "1", " + 1"),
            nested("NOT ", "true", ""),
            nested("", "1", "::int"),
            nested("", "(a)", ".b"),
            nested("(SELECT ", "1", ")"),
            nested("", "1 FROM t", " CROSS JOIN t"),
            nested("", "1", " UNION SELECT 1 EXCEPT SELECT 1"),
        ] {
            assert_eq!(state(&format!("SELECT {text}")), "54001", "{}", &text[..40]);
        }
    });
}

#[test]
fn long_chains_are_flat() {
    let chain = parse_expression(&format!("a{}", " OR a".repeat(100_000))).unwrap();
    assert!(matches!(chain, Expr::Or(operands) if operands.len() == 100_001));

    let DataStatement::Query(query) =
        data_statement(&format!("SELECT 1{}", " UNION SELECT 1".repeat(100_000)))
    else {
        panic!("not a query");
    };
    assert!(
        matches!(query.body, QueryBody::SetOperation { operands, .. } if operands.len() == 100_001)
    );
}

/// The grammar takes a thread-local key for each thread that uses it, and a process has 1,024.
#[test]
fn parsing_outlasts_thousands_of_threads() {
    for _ in 0..3000 {
        std::thread::spawn(|| parse_statement("SELECT 1").unwrap())
            .join()
            .unwrap();
    }
    let mut key = 0;
    #[expect(unsafe_code, reason = "only C can ask for a key")]
    // SAFETY: the pointer is to a key, and there is no destructor.
    let failure = unsafe { libc::pthread_key_create(&mut key, None) };
    assert_eq!(failure, 0, "no key is left for other libraries");
}

#[test]
fn numbers_of_later_versions_are_refused_only_where_they_are_numbers() {
    for number in [
        "1_000",
        "0x1F",
        "0o17",
        "0b1",
        "1.0_1",
        "1e1_0",
        "1::numeric(1_0)",
        "$1a",
        "'a' /* */, 1_0",
    ] {
        let error = parse_statement(&format!("SELECT {number}")).unwrap_err();
        assert_eq!(
            error.state,
            siding_values::SqlState::SYNTAX_ERROR,
            "{number}"
        );
    }
    let others = [
        "1e5",
        "1.e-5",
        "a1_0",
        "é1_0",
        "a$1_0",
        "'1_0''0x1'",
        "\"1_0\"",
        "$$1_0$$",
        "$a$ $$ 1_0 $a$",
    ];
    let escaped = [
        r"E'\' 1_0'",
        "E'a'\n'\\' 1_0'",
        "1 -- 1_0",
        "/* /* */ 1_0 */ 1",
        "1 / 2 - 3",
    ];
    for text in others.into_iter().chain(escaped) {
        parse_statement(&format!("SELECT {text}")).unwrap();
    }
}
