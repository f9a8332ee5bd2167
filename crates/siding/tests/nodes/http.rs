//! Just enough of an HTTP client.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{SocketAddr, TcpStream};

/// The whole answer with its head, or nothing if nobody listens.
pub fn get(address: SocketAddr, path: &str) -> String {
    request(address, "GET", path, "", "")
}

/// Each of `headers` ends with its line break.
pub fn request(address: SocketAddr, method: &str, path: &str, headers: &str, body: &str) -> String {
    let Ok(mut stream) = TcpStream::connect(address) else {
        return String::new();
    };
    let head = format!(
        "{method} {path} HTTP/1.1\r\nHost: {address}\r\nContent-Length: {}\r\n{headers}",
        body.len()
    );
    stream
        .write_all(format!("{head}\r\n{body}").as_bytes())
        .unwrap();
    let (mut stream, mut answer) = (BufReader::new(stream), String::new());
    while stream.read_line(&mut answer).unwrap() > "\r\n".len() {}
    let length = header(&answer, "content-length").map_or(0, |length| length.parse().unwrap());
    stream.take(length).read_to_string(&mut answer).unwrap();
    answer
}

pub fn header<'a>(answer: &'a str, name: &str) -> Option<&'a str> {
    let headers = answer
        .lines()
        .take_while(|line| !line.is_empty())
        .filter_map(|line| line.split_once(':'));
    headers
        .into_iter()
        .find(|(found, _)| found.eq_ignore_ascii_case(name))
        .map(|(_, value)| value.trim())
}

pub fn body(answer: &str) -> &str {
    answer.split_once("\r\n\r\n").map_or("", |(_, body)| body)
}
