//! A client that sends whatever bytes a test asks for, for what no driver would send.

use std::io::{Read, Write};
use std::net::TcpStream;

use postgres_protocol::authentication::sasl::{ChannelBinding, ScramSha256};
use siding_fleet::{Node, PASSWORD};

use crate::support::PATIENCE;

pub struct RawClient {
    stream: TcpStream,
    /// The body of BackendKeyData.
    pub cancel_key: Vec<u8>,
}

impl RawClient {
    pub fn connect(node: &Node) -> Self {
        let stream = TcpStream::connect(node.sql_address()).unwrap();
        stream.set_read_timeout(Some(PATIENCE)).unwrap();
        stream.set_nodelay(true).unwrap();
        Self {
            stream,
            cancel_key: Vec::new(),
        }
    }

    pub fn log_in(node: &Node) -> Self {
        let mut client = Self::connect(node);
        client.send_opening(b"\0\x03\0\0user\0siding\0\0");
        client.receive().unwrap();
        let mut scram = ScramSha256::new(PASSWORD.as_bytes(), ChannelBinding::unsupported());
        let length = (scram.message().len() as u32).to_be_bytes();
        client.send(
            b'p',
            &[b"SCRAM-SHA-256\0", &length[..], scram.message()].concat(),
        );
        scram.update(&client.receive().unwrap().1[4..]).unwrap();
        client.send(b'p', scram.message());
        scram.finish(&client.receive().unwrap().1[4..]).unwrap();
        loop {
            match client.receive().unwrap() {
                (b'K', key) => client.cancel_key = key,
                (b'Z', _) => return client,
                _ => {}
            }
        }
    }

    /// The node may already have closed the connection, which the next read shows.
    pub fn send_bytes(&mut self, bytes: &[u8]) {
        let _ = self.stream.write_all(bytes);
    }

    pub fn send_opening(&mut self, body: &[u8]) {
        self.send_bytes(&[&(body.len() as u32 + 4).to_be_bytes(), body].concat());
    }

    pub fn send(&mut self, tag: u8, body: &[u8]) {
        self.send_bytes(&[&[tag][..], &(body.len() as u32 + 4).to_be_bytes(), body].concat());
    }

    pub fn query(&mut self, sql: &str) {
        self.send(b'Q', format!("{sql}\0").as_bytes());
    }

    /// Sends Parse, Bind and Execute, with no Sync.
    pub fn execute(&mut self, sql: &str, max_rows: u8) {
        self.send(b'P', format!("\0{sql}\0\0\0").as_bytes());
        self.send(b'B', &[0; 8]);
        self.send(b'E', &[0, 0, 0, 0, max_rows]);
    }

    /// Waits, without reading, until the node has sent much and then nothing for a while.
    pub fn wait_until_clogged(&self) {
        let (mut buffer, mut sizes) = (vec![0; 64 << 20], Vec::new());
        while !matches!(sizes[..], [.., earlier, _, _, now] if now == earlier && now > 20_000) {
            sizes.push(self.stream.peek(&mut buffer).unwrap());
            std::thread::sleep(std::time::Duration::from_millis(100));
        }
    }

    /// The next message, or `None` once the connection is closed.
    pub fn receive(&mut self) -> Option<(u8, Vec<u8>)> {
        let mut header = [0; 5];
        if let Err(error) = self.stream.read_exact(&mut header) {
            assert_ne!(
                error.kind(),
                std::io::ErrorKind::WouldBlock,
                "the node neither answered nor closed"
            );
            return None;
        }
        let mut body = vec![0; u32::from_be_bytes(header[1..].try_into().unwrap()) as usize - 4];
        self.stream.read_exact(&mut body).unwrap();
        Some((header[0], body))
    }

    /// The next message in short: its tag, and for some the heart of their body.
    pub fn receive_summary(&mut self) -> String {
        let Some((tag, body)) = self.receive() else {
            return "closed".into();
        };
        let text = String::from_utf8_lossy(&body);
        let field = |code| {
            text.split('\0')
                .find_map(|field| field.strip_prefix(code))
                .unwrap_or_default()
        };
        match tag {
            b'E' => format!("{}:{}", field('S'), field('C')),
            b'D' => format!("D:{}", String::from_utf8_lossy(&body[6..])),
            b'Z' => format!("Z:{text}"),
            _ => char::from(tag).into(),
        }
    }

    /// The summaries of the messages up to ReadyForQuery or the end of the connection.
    pub fn answers(&mut self) -> String {
        let mut summaries = vec![self.receive_summary()];
        while summaries
            .last()
            .is_some_and(|last| last != "closed" && !last.starts_with('Z'))
        {
            summaries.push(self.receive_summary());
        }
        summaries.join(" ")
    }
}
