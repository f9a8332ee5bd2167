//! What a PostgreSQL client can send, over a real socket.

use std::io::{Read, Write};
use std::net::{Shutdown, TcpStream};

use postgres_protocol::authentication::sasl::{ChannelBinding, ScramSha256};

use crate::specimen::LOGIN as NAME;
use crate::{Specimen, Target};

/// An altered statement may ask for any amount of work.
const STARTUP: &[u8] = b"\0\x03\0\0user\0siding\0options\0-c statement_timeout=2000\0\0";
const FORMATS: [&str; 3] = ["text", "csv", "binary"];

/// A stranger's bytes.
pub const LOGIN: Target = Target {
    name: "login",
    seeds: |_| {
        let first = message(b'p', b"SCRAM-SHA-256\0\0\0\0\x0cn,,n=,r=abcd");
        let tls_refused = sized(&80_877_103_u32.to_be_bytes());
        let cancel = sized(&[&80_877_102_u32.to_be_bytes()[..], &[1; 8]].concat());
        vec![
            [
                tls_refused,
                sized(STARTUP),
                first,
                message(b'p', b"c=biws,r=abcd,p=AAAA"),
            ]
            .concat(),
            cancel,
        ]
    },
    run: |specimen, input| {
        exchange(TcpStream::connect(specimen.address).unwrap(), input).contains(&b'R')
    },
};

/// A session's bytes.
pub const MESSAGES: Target = Target {
    name: "messages",
    seeds: |_| {
        let extended = [
            message(b'P', b"s\0SELECT $1::numeric, $2::int[], j FROM child\0\0\x01\0\0\x06\xa4"),
            message(b'D', b"Ss\0"),
            message(b'B', b"p\0s\0\0\x02\0\x01\0\0\0\x02\0\0\0\x0a\0\x01\0\0\0\0\0\0\0\x07\0\0\0\x03{1}\0\x01\0\x01"),
            message(b'D', b"Pp\0"),
            message(b'E', b"p\0\0\0\0\x01"),
            message(b'H', b""),
            message(b'C', b"Ss\0"),
            message(b'S', b""),
        ];
        let copy = [
            query("COPY parent FROM STDIN"),
            message(b'd', b"99\t1\tx\n"),
            message(b'f', b"no\0"),
        ];
        vec![
            extended.concat(),
            copy.concat(),
            [
                query("SET DateStyle = SQL; TABLE joined"),
                message(b'X', b""),
            ]
            .concat(),
        ]
    },
    run: |specimen, input| {
        is_success(&exchange(
            log_in(specimen),
            &[&query("BEGIN"), input].concat(),
        ))
    },
};

/// A format, and the data of a COPY.
pub const COPY: Target = Target {
    name: "copy",
    seeds: |specimen| {
        let seed = |(number, format)| {
            let (mut client, mut seed) = (specimen.client.lock().unwrap(), vec![number]);
            let sql =
                format!("COPY (SELECT {COLUMNS} FROM child LIMIT 2) TO STDOUT (FORMAT {format})");
            client
                .copy_out(&sql)
                .unwrap()
                .read_to_end(&mut seed)
                .unwrap();
            seed
        };
        (0..).zip(FORMATS).map(seed).collect()
    },
    run: |specimen, input| {
        let Some((&format, data)) = input.split_first() else {
            return false;
        };
        let format = FORMATS[usize::from(format) % FORMATS.len()];
        let start = query(&format!(
            "BEGIN; COPY child ({COLUMNS}) FROM STDIN (FORMAT {format})"
        ));
        let (first, second) = data.split_at(data.len() / 2);
        let messages = [
            start,
            message(b'd', first),
            message(b'd', second),
            message(b'c', b""),
        ];
        is_success(&exchange(log_in(specimen), &messages.concat()))
    },
};

const COLUMNS: &str = "parent, n, f, at, span, j, list, b, m, p, d, u, r, address";

/// The text of statements.
pub const SQL: Target = Target {
    name: "sql",
    seeds: |_| {
        include_str!("specimen.sql")
            .split_inclusive(";\n")
            .map(Vec::from)
            .collect()
    },
    run: |_, input| siding_syntax::parse(&String::from_utf8_lossy(input)).is_ok(),
};

fn sized(body: &[u8]) -> Vec<u8> {
    [&(body.len() as u32 + 4).to_be_bytes(), body].concat()
}

fn message(tag: u8, body: &[u8]) -> Vec<u8> {
    [vec![tag], sized(body)].concat()
}

fn query(sql: &str) -> Vec<u8> {
    message(b'Q', format!("{sql}\0").as_bytes())
}

fn is_success(answers: &[u8]) -> bool {
    !answers
        .windows(6)
        .any(|field| field == b"SERROR" || field == b"SFATAL")
}

fn log_in(specimen: &Specimen) -> TcpStream {
    let mut stream = TcpStream::connect(specimen.address).unwrap();
    let mut ask = |request: &[u8]| {
        let mut header = [0; 9];
        stream
            .write_all(request)
            .and_then(|()| stream.read_exact(&mut header))
            .unwrap();
        let mut body = vec![0; u32::from_be_bytes(header[1..5].try_into().unwrap()) as usize - 8];
        stream.read_exact(&mut body).unwrap();
        body
    };
    ask(&sized(STARTUP));
    let mut scram = ScramSha256::new(NAME.as_bytes(), ChannelBinding::unsupported());
    let length = (scram.message().len() as u32).to_be_bytes();
    scram
        .update(&ask(&message(
            b'p',
            &[b"SCRAM-SHA-256\0", &length[..], scram.message()].concat(),
        )))
        .unwrap();
    scram.finish(&ask(&message(b'p', scram.message()))).unwrap();
    stream
}

/// Sends the bytes, and returns all that the node says before it hangs up, which it may do at any point.
fn exchange(mut stream: TcpStream, bytes: &[u8]) -> Vec<u8> {
    let mut answers = Vec::new();
    _ = stream
        .write_all(bytes)
        .and_then(|()| stream.shutdown(Shutdown::Write));
    _ = stream.read_to_end(&mut answers);
    answers
}
