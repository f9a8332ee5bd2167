//! PostgreSQL's protocol, message by message, and what happens when a client gets it wrong.

use std::io::{Read, Write};
use std::time::Duration;

use postgres::binary_copy::{BinaryCopyInWriter, BinaryCopyOutIter};
use postgres::fallible_iterator::FallibleIterator;
use postgres::types::Type;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::raw_client::RawClient;
use crate::support::{PATIENCE, Sql, fleet, found};

const TABLE: &str = "CREATE TABLE t (id int PRIMARY KEY, name text)";

#[test]
fn an_error_in_a_pipeline_skips_to_the_sync_and_undoes_what_came_before() {
    let node = found(&fleet(), TABLE);
    let mut client = RawClient::log_in(&node);
    for id in [1, 1, 2] {
        client.execute(&format!("INSERT INTO t VALUES ({id})"), 0);
    }
    client.send(b'S', b"");
    client.execute("SELECT count(*) FROM t", 0);
    client.send(b'S', b"");
    assert_eq!(client.answers(), "1 2 C 1 2 ERROR:23505 Z:I");
    assert_eq!(client.answers(), "1 2 D:0 C Z:I");
}

#[test]
fn a_portal_is_suspended_and_goes_on_after_a_flush() {
    let node = found(&fleet(), TABLE);
    let mut client = RawClient::log_in(&node);
    client.execute("SELECT * FROM generate_series(1, 3)", 2);
    client.send(b'H', b"");
    for expected in ["1", "2", "D:1", "D:2", "s"] {
        assert_eq!(client.receive_summary(), expected);
    }
    client.send(b'E', &[0; 5]);
    client.send(b'S', b"");
    assert_eq!(client.answers(), "D:3 C Z:I");
}

#[test]
fn parameters_results_and_copy_work_in_binary_and_in_text() {
    let node = found(&fleet(), TABLE);
    let mut client = node.connect().unwrap();
    let long = "é".repeat(3_000_000);
    let row = client
        .query_one(
            "INSERT INTO t VALUES ($1, $2) RETURNING id + 1, name",
            &[&1, &long],
        )
        .unwrap();
    assert_eq!(
        (row.get::<_, i32>(0), row.get::<_, &str>(1)),
        (2, long.as_str())
    );
    client.execute("DELETE FROM t", &[]).unwrap();

    let mut text = client.copy_in("COPY t FROM STDIN").unwrap();
    text.write_all(b"1\ta\\tb\n2\t\\N\n").unwrap();
    assert_eq!(text.finish().unwrap(), 2);
    let types = [Type::INT4, Type::TEXT];
    let mut binary = BinaryCopyInWriter::new(
        client.copy_in("COPY t FROM STDIN (FORMAT binary)").unwrap(),
        &types,
    );
    binary.write(&[&3, &"c"]).unwrap();
    assert_eq!(binary.finish().unwrap(), 1);

    let mut copied = String::new();
    client
        .copy_out("COPY t TO STDOUT")
        .unwrap()
        .read_to_string(&mut copied)
        .unwrap();
    assert_eq!(copied, "1\ta\\tb\n2\t\\N\n3\tc\n");
    let rows = BinaryCopyOutIter::new(
        client.copy_out("COPY t TO STDOUT (FORMAT binary)").unwrap(),
        &types,
    );
    assert_eq!(
        rows.map(|row| Ok(row.get::<i32>(0)))
            .collect::<Vec<_>>()
            .unwrap(),
        [1, 2, 3]
    );
}

#[test]
fn a_copy_that_fails_or_is_cut_off_stores_nothing() {
    let node = found(&fleet(), TABLE);
    let mut client = RawClient::log_in(&node);
    let mut copy = |data: &[u8], last_tag, last_body: &[u8]| {
        client.query("COPY t FROM STDIN");
        client.send(b'd', data);
        client.send(b'd', b"9\tz\n");
        client.send(last_tag, last_body);
        client.answers()
    };
    assert_eq!(
        copy(b"1\ta\n", b'f', b"changed my mind\0"),
        "G ERROR:57014 Z:I"
    );
    assert_eq!(
        copy(b"1\ta\nnot a number\tb\n", b'c', b""),
        "G ERROR:22P02 Z:I"
    );
    assert_eq!(copy(b"1\ta\n", b'Q', b"SELECT 1\0"), "G FATAL:08P01 closed");
    node.expect("SELECT count(*) FROM t", &["0"]);
}

#[test]
fn a_malformed_message_gets_an_error_and_fails_the_transaction() {
    let node = found(&fleet(), TABLE);
    let mut client = RawClient::log_in(&node);
    client.query("BEGIN; INSERT INTO t VALUES (1)");
    assert_eq!(client.answers(), "C C Z:T");
    client.send(b'Q', b"SELECT '\xff'\0");
    assert_eq!(client.answers(), "ERROR:22021 Z:E");
    client.query("COMMIT; SELECT count(*) FROM t");
    assert_eq!(client.answers(), "C T D:0 C Z:I");
    client.send(b'Q', b"no terminator");
    assert_eq!(client.answers(), "ERROR:08P01 Z:I");
    client.send(b'B', b"\0\0\x7f\xff");
    client.send(b'S', b"");
    assert_eq!(client.answers(), "ERROR:08P01 Z:I");
    client.query("SELEC 1");
    assert_eq!(client.answers(), "ERROR:42601 Z:I");
    client.query(&format!(
        "SELECT {}1{}",
        "(SELECT ".repeat(50_000),
        ")".repeat(50_000)
    ));
    assert!(client.answers().starts_with("ERROR:"));
}

#[test]
fn a_message_that_cannot_be_framed_ends_the_connection() {
    let node = found(&fleet(), TABLE);
    for bytes in [
        &b"?\0\0\0\x04"[..],
        b"Q\0\0\0\x03",
        b"Q\x7f\xff\xff\xff",
        b"Q\xff\xff\xff\xff",
    ] {
        let mut client = RawClient::log_in(&node);
        client.send_bytes(bytes);
        assert_eq!(client.answers(), "FATAL:08P01 closed");
    }
    let open = |bytes: &[u8]| {
        let mut client = RawClient::connect(&node);
        client.send_bytes(bytes);
        client.answers()
    };
    assert_eq!(open(b"GET / HTTP/1.1\r\n\r\n"), "FATAL:08P01 closed");
    assert_eq!(open(b"\0\0\0\x08\0\x02\0\0"), "FATAL:0A000 closed");
    assert_eq!(open(b"\0\0\0\x09\0\x03\0\0\0"), "FATAL:28000 closed");
}

#[test]
fn a_newer_client_is_told_which_version_it_gets() {
    let node = found(&fleet(), TABLE);
    let mut client = RawClient::connect(&node);
    client.send_opening(b"\0\x03\0\x02user\0siding\0_pq_.new\0on\0\0");
    assert_eq!(
        client.receive(),
        Some((b'v', b"\0\x03\0\0\0\0\0\x01_pq_.new\0".to_vec()))
    );
    assert_eq!(client.receive_summary(), "R");
}

#[test]
fn damaged_messages_never_panic_the_node() {
    const MESSAGES: &[(u8, &[u8])] = &[
        (b'P', b"\0SELECT $1::numeric, $2::int[]\0\0\x01\0\0\x06\xa4"),
        (
            b'B',
            b"\0\0\0\x01\0\x01\0\x02\0\0\0\x0a\0\x01\0\0\0\0\0\0\0\x07\0\0\0\x0c\0\0\0\0\0\0\0\0\0\0\0\x17\0\x01\0\x01",
        ),
        (b'D', b"P\0"),
        (b'E', b"\0\0\0\0\x01"),
        (b'C', b"S\0"),
    ];
    let node = found(&fleet(), TABLE);
    let (mut client, random) = (RawClient::log_in(&node), &mut StdRng::seed_from_u64(1));
    for _ in 0..2000 {
        for &(tag, body) in &MESSAGES[..random.random_range(1..=MESSAGES.len())] {
            let mut body = body.to_vec();
            while random.random_ratio(1, 3) {
                let position = random.random_range(0..body.len());
                body[position] = *[0, 1, 0x7f, 0xff, random.random()].choose(random).unwrap();
            }
            client.send(tag, &body);
        }
        client.send(b'S', b"");
        let answers = client.answers();
        assert!(
            answers.ends_with("Z:I") && !answers.contains("XX000"),
            "{answers}"
        );
    }
    assert!(!node.log().contains("this is a bug"), "{}", node.log());
}

#[test]
fn only_the_right_key_cancels_a_statement() {
    let node = found(&fleet(), TABLE);
    let mut client = RawClient::log_in(&node);
    let cancel = |key: &[u8]| {
        let mut canceller = RawClient::connect(&node);
        canceller.send_opening(&[&80_877_102_u32.to_be_bytes(), key].concat());
        assert_eq!(canceller.answers(), "closed");
    };
    client.query("SELECT pg_sleep(0.5)");
    cancel(&[&client.cancel_key[..7], &[!client.cancel_key[7]]].concat());
    assert_eq!(client.answers(), "T D: C Z:I");

    client.query("SELECT pg_sleep(1000)");
    node.eventually(
        "SELECT state FROM pg_stat_activity WHERE query = 'SELECT pg_sleep(1000)'",
        &["active"],
    );
    cancel(&client.cancel_key);
    assert!(client.answers().ends_with("ERROR:57014 Z:I"));
}

#[test]
fn a_cancel_request_between_two_statements_stops_a_pipeline_but_not_what_follows_a_pause() {
    let node = found(&fleet(), TABLE);
    for (flushes, ending) in [(false, "ERROR:57014 Z:I"), (true, "D:2 C Z:I")] {
        let mut client = RawClient::log_in(&node);
        client.execute("SELECT pg_advisory_xact_lock(1)", 0);
        node.eventually(
            "SELECT count(*) FROM pg_locks WHERE locktype = 'advisory'",
            &["1"],
        );
        if flushes {
            client.send(b'H', &[]);
            while client.receive_summary() != "C" {}
        }
        node.run("SELECT pg_cancel_backend(pid) FROM pg_locks WHERE locktype = 'advisory'");
        client.execute("SELECT 2", 0);
        client.send(b'S', &[]);
        assert!(client.answers().ends_with(ending));
    }
}

#[test]
fn a_notification_reaches_a_client_that_is_idle() {
    let node = found(&fleet(), TABLE);
    let mut listener = node.connect().unwrap();
    listener.batch_execute("LISTEN defects").unwrap();
    node.run("NOTIFY defects, 'broken rail'");
    let notification = listener
        .notifications()
        .timeout_iter(PATIENCE)
        .next()
        .unwrap()
        .unwrap();
    assert_eq!(
        (notification.channel(), notification.payload()),
        ("defects", "broken rail")
    );
    assert!(
        listener
            .notifications()
            .timeout_iter(Duration::from_millis(50))
            .next()
            .unwrap()
            .is_none()
    );
}

#[test]
fn a_client_that_vanishes_or_idles_too_long_gives_up_its_locks() {
    let node = found(&fleet(), "CREATE TABLE t AS SELECT 1 AS n");
    let mut vanishing = RawClient::log_in(&node);
    vanishing.query("BEGIN; UPDATE t SET n = 100");
    vanishing.answers();
    drop(vanishing);
    let mut idling = RawClient::log_in(&node);
    idling.query("SET idle_in_transaction_session_timeout = 50; BEGIN; UPDATE t SET n = 200");
    idling.answers();
    assert_eq!(idling.answers(), "FATAL:25P03 closed");
    node.expect("UPDATE t SET n = n + 1 RETURNING n", &["2"]);
}

#[test]
fn a_session_whose_client_does_not_read_can_be_cancelled_timed_out_and_terminated() {
    let node = found(&fleet(), "CREATE TABLE t (a int)");
    let flood = "TRUNCATE t; SELECT repeat('x', 10000) FROM generate_series(1, 100000)";
    for (setting, call, ending) in [
        ("", "pg_cancel_backend(pid)", "ERROR:57014 Z:I"),
        ("SET statement_timeout = 2000;", "pid", "ERROR:57014 Z:I"),
        ("", "pg_terminate_backend(pid)", ""),
    ] {
        let mut deaf = RawClient::log_in(&node);
        deaf.query(&format!("{setting} {flood}"));
        deaf.wait_until_clogged();
        node.run(&format!(
            "SELECT {call} FROM pg_stat_activity WHERE query LIKE '%repeat%' AND pid <> pg_backend_pid()"
        ));
        // This needs the lock, and the client has still read nothing.
        node.run("SET lock_timeout = '60s'; INSERT INTO t VALUES (1)");
        if !ending.is_empty() {
            assert!(deaf.answers().ends_with(ending));
            deaf.query("SELECT 1");
            assert_eq!(deaf.answers(), "T D:1 C Z:I");
        }
    }
}

/// From some thousands of lines on, another thread reads the values.
#[test]
fn a_long_copy_has_postgresqls_rows_and_its_first_error() {
    const SCHEMA: &str = "CREATE TABLE long (id int PRIMARY KEY, at timestamptz, note text);
        CREATE FUNCTION move_east() RETURNS trigger LANGUAGE plpgsql AS
            $$ BEGIN PERFORM set_config('timezone', 'Asia/Tokyo', true); RETURN NEW; END $$;
        CREATE TRIGGER move_east BEFORE INSERT ON long FOR EACH ROW WHEN (NEW.note = 'east') EXECUTE FUNCTION move_east()";
    let node = fleet().node("node").start().unwrap();
    let postgres = siding_fleet::Postgres::start(&["fsync=off"]).unwrap();
    let mut clients = [node.connect().unwrap(), postgres.connect().unwrap()];
    for client in &mut clients {
        client.batch_execute(SCHEMA).unwrap();
    }
    let large = format!("0\t\\N\t{}", "x".repeat(1 << 20));
    for odd_lines in [
        ["0\t\\N\teast", "-1\t\\N\t\\N"],
        [&large, "-1\t\\N\t\\N"],
        ["0\tnever\t", "\\.x"],
        ["1\t\\N\t", "x\t\\N\t"],
        ["0\t\\N", "x\t\\N\t"],
        ["0\t\\N\t", "\\.x"],
    ] {
        let mut lines = Vec::from_iter((1..9000).map(|id| format!("{id}\t2027-01-04 09:00\tok")));
        lines.splice(6000..6000, odd_lines.map(String::from));
        let [ours, theirs] = clients.each_mut().map(|client| {
            client.batch_execute("TRUNCATE long").unwrap();
            let mut copy = client.copy_in("COPY long FROM STDIN").unwrap();
            copy.write_all(lines.join("\n").as_bytes()).unwrap();
            if let Err(error) = copy.finish() {
                let error = error.as_db_error().unwrap();
                let place = &error.where_().unwrap()[.."COPY long, line 6001".len()];
                return format!("{} {place}", error.code().code());
            }
            let query = "SELECT md5(string_agg(long::text, '' ORDER BY id)) FROM long";
            client.query_one(query, &[]).unwrap().get(0)
        });
        assert_eq!(ours, theirs);
    }
}
