//! A statement that would take all of a small node's memory fails, and gives back what it took.

use crate::support::{Sql, fleet};

/// Rows of 100 kB each, without end.
const ENDLESS: &str =
    "(SELECT n, repeat('x', 100000) || n AS text FROM generate_series(1, 1000000000) n) endless";

#[test]
fn each_kind_of_runaway_costs_one_error() {
    let fleet = fleet();
    let node = fleet
        .node("node")
        .arguments(["--cache-mb", "8", "--memory-mb", "128"])
        .start()
        .unwrap();
    node.run("CREATE TABLE t (n int, text text)");
    let mut client = node.connect().unwrap();
    for statement in [
        format!("SELECT count(DISTINCT text) FROM {ENDLESS}"),
        format!("SELECT n % 100, array_agg(text) FROM {ENDLESS} GROUP BY 1"),
        format!("SELECT max(text) OVER () FROM {ENDLESS}"),
        format!("SELECT 1 FROM {ENDLESS} FULL JOIN {ENDLESS}2 USING (text) OFFSET 2000000000"),
        format!("INSERT INTO t SELECT * FROM {ENDLESS}"),
        "SELECT count(pg_notify('channel', repeat('x', 7000) || n)) FROM generate_series(1, 1000000000) n".to_owned(),
        "SELECT count(pg_advisory_xact_lock(n)) FROM generate_series(1, 1000000000) n".to_owned(),
    ] {
        let error = client.batch_execute(&statement).unwrap_err();
        assert_eq!(error.code().map(|code| code.code()), Some("53200"), "{statement}: {error:?}");
        // Three quarters of what a statement may have.
        let within = "SELECT count(DISTINCT repeat('x', 100000) || n) FROM generate_series(1, 150) n";
        assert_eq!(client.query_one(within, &[]).unwrap().get::<_, i64>(0), 150);
    }
}

#[test]
fn what_functions_and_sessions_keep_counts_too() {
    let fleet = fleet();
    let node = fleet
        .node("node")
        .arguments(["--cache-mb", "8", "--memory-mb", "128"])
        .start()
        .unwrap();
    // A record holds only a reference to a large value, so this row has its million bytes in small ones.
    let small_values = Vec::from_iter((0..50).map(|n| format!("repeat('x', 20000) AS c{n}")));
    node.run(&format!(
        "CREATE TABLE wide AS SELECT {}",
        small_values.join(", ")
    ));
    node.run(
        "CREATE TABLE t AS SELECT repeat('x', 1000000) AS text;
         CREATE FUNCTION computes(n int, bytes int) RETURNS int LANGUAGE plpgsql AS $$
             DECLARE own text := repeat('x', bytes) || n; copy text := upper(own);
             BEGIN RETURN CASE WHEN n > 0 THEN computes(n - 1, bytes) END; END $$;
         CREATE FUNCTION reads(n int) RETURNS int LANGUAGE plpgsql AS $$
             DECLARE own record;
             BEGIN SELECT * INTO own FROM wide; RETURN CASE WHEN n > 0 THEN reads(n - 1) END; END $$;
         CREATE FUNCTION loads(n int) RETURNS int LANGUAGE plpgsql AS $$
             DECLARE own text;
             BEGIN SELECT * INTO own FROM t; RETURN CASE WHEN n > 0 THEN loads(n - 1) END; END $$;
         CREATE FUNCTION passes(n int, text text, more text) RETURNS int LANGUAGE plpgsql AS $$
             BEGIN
                 IF more <> '' THEN text := text || more; END IF;
                 RETURN CASE WHEN n > 0 THEN passes(n - 1, text, more) ELSE length(text) END;
             END $$;
         CREATE FUNCTION waits(n int) RETURNS int LANGUAGE sql AS $$
             SELECT length(repeat('x', 1000000 + n) || CASE WHEN n > 0 THEN waits(n - 1) ELSE 0 END) $$;
         CREATE FUNCTION parses(n int) RETURNS int LANGUAGE plpgsql AS $$
             BEGIN
                 IF n = 0 THEN RETURN 0; END IF;
                 EXECUTE format('SELECT parses(%s) + cardinality(ARRAY[%s1])', n - 1, repeat('1,', 5000)) INTO n;
                 RETURN n;
             END $$;
         CREATE FUNCTION hashes(n int) RETURNS bigint LANGUAGE sql AS $$
             SELECT count(DISTINCT CASE WHEN i < 700 OR n = 0 THEN repeat('x', 1000) || i ELSE hashes(n - 1)::text END)
             FROM generate_series(1, 700) i $$",
    );
    // Each ends if nothing stops it, having taken several times the limit.
    let repeatedly = |count: u32, statement: &str| {
        format!(
            "DO $$ BEGIN FOR i IN 1..{count} LOOP EXECUTE format($f${statement}$f$, i); END LOOP; END $$"
        )
    };
    let columns = Vec::from_iter((0..100).map(|n| format!("repeat(text, 2) || {n}")));
    let filling = "x".repeat(100_000);
    let terms = ["1"; 500].join(", ");
    for statement in [
        "SELECT computes(100, 1000000)".to_owned(),
        "SELECT reads(100)".to_owned(),
        "SELECT loads(100)".to_owned(),
        "SELECT passes(100, text, 'x') FROM t".to_owned(),
        "SELECT waits(100)".to_owned(),
        "SELECT hashes(150)".to_owned(),
        "SELECT parses(100)".to_owned(),
        format!("SELECT {} FROM t", columns.join(", ")),
        repeatedly(100, "SELECT set_config('app.n%s', text, false) FROM t"),
        repeatedly(
            100_000,
            "SELECT set_config('app.n%s', repeat('x', 1000), true)",
        ),
        repeatedly(
            1000,
            &format!("PREPARE p%s AS SELECT ARRAY[$1::int, {terms}]"),
        ),
        repeatedly(
            20_000,
            "DECLARE c%s CURSOR FOR SELECT * FROM generate_series(1, 9)",
        ),
        repeatedly(
            100,
            "DECLARE c%s SCROLL CURSOR FOR SELECT * FROM generate_series(1, 20000)",
        ),
        repeatedly(1_000_000, "LISTEN c%s"),
        repeatedly(
            1000,
            &format!(
                "CREATE TEMP VIEW v%s AS SELECT '{filling}'; COMMENT ON TABLE t IS '{filling}'"
            ),
        ),
        repeatedly(100_000, "TRUNCATE t"),
        format!("SELECT cardinality(ARRAY[{}1])", "1, ".repeat(300_000)),
        "DO $$ BEGIN EXECUTE repeat('SELECT 1;', 100000); END $$".to_owned(),
    ] {
        let mut client = node.connect().unwrap();
        let error = client.batch_execute(&statement).expect_err(&statement);
        assert_eq!(
            error.code().map(|code| code.code()),
            Some("53200"),
            "{statement}: {error:?}"
        );
        client.execute("DEALLOCATE ALL", &[]).unwrap();
        // A value that many calls share counts once, and one that is replaced counts no more.
        let shared = "SELECT passes(100, repeat(text, 6), '') FROM t";
        assert_eq!(
            client.query_one(shared, &[]).unwrap().get::<_, i32>(0),
            6_000_000
        );
        let replaced = "DO $$ DECLARE own text; BEGIN FOR i IN 1..20 LOOP own := repeat('x', 4000000) || i; END LOOP; END $$";
        client.batch_execute(replaced).unwrap();
    }
}

#[test]
fn a_huge_value_is_refused_before_it_is_made() {
    let fleet = fleet();
    let node = fleet
        .node("node")
        .arguments(["--cache-mb", "8", "--memory-mb", "128"])
        .start()
        .unwrap();
    let mut client = node.connect().unwrap();
    let before = node.usage().unwrap().peak_resident;
    // Each would take ten times the limit of 20 MB in one step.
    for statement in [
        "SELECT repeat('x', 200000000)",
        "SELECT lpad('x', 60000000, '𝄞')",
        "SELECT format('%200000000s', 'x')",
        "SELECT replace(repeat('x', 200), 'x', repeat('y', 1000000))",
        "SELECT regexp_replace(repeat('x', 200), 'x', repeat('y', 1000000), 'g')",
        "SELECT array_to_string(array_fill(1, ARRAY[200]), repeat('y', 1000000))",
        "SELECT string_agg('x', repeat('y', 7000000)) FROM generate_series(1, 30)",
        "SELECT array_fill(1, ARRAY[10000000])",
        "SELECT string_to_array(repeat('x', 5000000), NULL)",
        "SELECT ('{' || repeat('1,', 2500000) || '1}')::int[]",
        "SELECT ('[' || repeat('[1],', 1250000) || '1]')::jsonb",
        "DO $$ DECLARE own int[] := '{1}'; BEGIN own[10000000] := 1; END $$",
    ] {
        let error = client.batch_execute(statement).expect_err(statement);
        assert_eq!(error.code().unwrap().code(), "53200", "{statement}");
        let growth = node.usage().unwrap().peak_resident - before;
        assert!(growth < 120 << 20, "{statement} took {} MB", growth >> 20);
    }
}
