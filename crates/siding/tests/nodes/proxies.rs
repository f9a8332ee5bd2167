//! The TCP path on loopback: through tinyproxy, behind nginx, and with things in the way. The
//! proxies run with the settings that docs/networks.md shows.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};

use siding_fleet::{Fleet, Node, NodeBuilder, Port, Proxy};

use crate::support::*;

pub const TABLE: &str =
    "CREATE TABLE t (id uuid PRIMARY KEY DEFAULT gen_random_uuid(), note text, noise uuid)";
pub const TRANSPORT: &str = "SELECT transport FROM siding.peers";
const NOTE: &str = "a cracked rail at milepost 17";
const PASSWORD: &str = "open-sesame";
const UPGRADE: &str = "GET / HTTP/1.1\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n\
    Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\nSec-WebSocket-Version: 13\r\n\r\n";

pub fn insert(node: &Node, rows: usize) {
    node.run(&format!(
        "INSERT INTO t (note, noise) SELECT '{NOTE}', gen_random_uuid() FROM generate_series(1, {rows})"
    ));
}

#[track_caller]
pub fn assert_syncs(depot: &Node, tablet: &Node) {
    tablet.wait_for_sync().unwrap();
    let digest = "SELECT count(*), md5(string_agg(id::text || noise, '' ORDER BY id)) FROM t";
    assert_identical(&[depot, tablet], &[digest]);
}

/// Sends many packets' worth of rows each way, and checks what carried them.
#[track_caller]
pub fn exchange(depot: &Node, tablet: &Node, transport: &str) {
    insert(depot, 10_000);
    insert(tablet, 10_000);
    assert_syncs(depot, tablet);
    tablet.eventually(TRANSPORT, &[transport]);
}

fn tablet(fleet: &Fleet, depot: &Node, name: &str, peer: &str) -> NodeBuilder {
    let tablet = fleet.node(name).dial_only().arguments(["--peer", peer]);
    tablet.join(depot.invite(&[]).unwrap())
}

#[track_caller]
fn wait_for_error(node: &Node, words: &str) {
    let query = format!(
        "SELECT CASE WHEN last_error LIKE '%{words}%' AND NOT connected AND transport IS NULL \
         THEN 'named' ELSE last_error END FROM siding.peers"
    );
    node.eventually(&query, &["named"]);
}

/// The block of docs/networks.md that is marked as `language`.
fn example(language: &str) -> &'static str {
    let page = include_str!("../../../../docs/networks.md");
    let (_, rest) = page.split_once(&format!("```{language}\n")).unwrap();
    rest.split_once("```").unwrap().0
}

fn tinyproxy(port: &Port, allowed_port: u16) -> Proxy {
    let settings = example("tinyproxy")
        .replace("7432", &allowed_port.to_string())
        .replace("PASSWORD", PASSWORD);
    Proxy::tinyproxy(None, port.address(), &settings).unwrap()
}

/// The documented server at `port`, with the certificate of this stem, in front of `depot`.
fn nginx_server(port: &Port, stem: &Path, depot: SocketAddr) -> String {
    example("nginx")
        .replace("127.0.0.1:7432", &depot.to_string())
        .replace("listen 443", &format!("listen {}", port.address()))
        .replace("/etc/ssl/sync.example", stem.to_str().unwrap())
}

/// Makes `STEM.crt` and `STEM.key` for a host, signed by `issuer` or by itself, and returns the stem.
fn certificate(fleet: &Fleet, stem: &str, host: &str, issuer: Option<&Path>) -> PathBuf {
    let stem = fleet.folder().join(stem);
    let mut openssl = Command::new("openssl");
    openssl.args("req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes".split(' '));
    openssl.args(["-subj", &format!("/CN={host}")]);
    openssl.args(["-addext", &format!("subjectAltName=DNS:{host}")]);
    openssl.arg("-keyout").arg(stem.with_extension("key"));
    openssl.arg("-out").arg(stem.with_extension("crt"));
    if let Some(issuer) = issuer {
        openssl.args(["-addext", "basicConstraints=CA:FALSE"]);
        openssl.arg("-CA").arg(issuer.with_extension("crt"));
        openssl.arg("-CAkey").arg(issuer.with_extension("key"));
    }
    succeeds(&mut openssl);
    stem
}

fn wss(port: &Port) -> String {
    format!("wss://localhost:{}/depot-1", port.address().port())
}

#[test]
fn a_tablet_joins_by_websocket_and_ignores_the_proxy_of_its_environment() {
    let fleet = fleet();
    let depot = found(&fleet, TABLE);
    insert(&depot, 10_000);
    let mut tablet = tablet(
        &fleet,
        &depot,
        "tablet",
        &format!("ws://{}/any", depot.sync_address()),
    );
    for variable in ["http_proxy", "https_proxy", "HTTPS_PROXY", "ALL_PROXY"] {
        tablet = tablet.environment(variable, "http://127.0.0.1:9");
    }
    // The commits must succeed, however long a loaded machine takes over them.
    let strict = ["--strict", "--strict-timeout-ms", "120000"];
    let tablet = tablet.arguments(strict).start().unwrap();
    exchange(&depot, &tablet, "tcp");
    depot.expect(TRANSPORT, &["tcp"]);

    // It holds every scope, and so is a depot.
    depot.run("SELECT siding.revoke('tablet', force => true)");
    wait_for_error(&tablet, "revoked");
}

#[test]
fn either_side_may_be_killed_under_a_websocket() {
    let fleet = fleet();
    let mut depot = found(&fleet, TABLE);
    let peer = format!("ws://{}", depot.sync_address());
    let mut tablet = tablet(&fleet, &depot, "tablet", &peer).start().unwrap();
    insert(&tablet, 50_000);
    depot.kill();
    wait_for_error(&tablet, "the peer does not answer");
    depot.restart().unwrap();
    insert(&depot, 50_000);
    tablet.restart().unwrap();
    exchange(&depot, &tablet, "tcp");
}

#[test]
fn a_paused_node_says_nothing_to_a_caller_by_tcp() {
    let fleet = fleet();
    let depot = found(&fleet, TABLE);
    let peer = format!("ws://{}", depot.sync_address());
    let tablet = tablet(&fleet, &depot, "tablet", &peer).start().unwrap();
    depot.run("SELECT siding.set_sync_mode('paused')");
    wait_for_error(&tablet, "closed without an answer");
    depot.run("SELECT siding.set_sync_mode('all')");
    exchange(&depot, &tablet, "tcp");
}

#[test]
fn a_node_whose_tcp_port_is_taken_listens_by_udp() {
    let fleet = fleet();
    let mut depot = fleet.node("depot").stopped().unwrap();
    let _other_program = TcpListener::bind(depot.sync_address()).unwrap();
    depot.restart().unwrap();
    depot.run(TABLE);
    assert_says(&depot.log(), "by UDP only");
    let tablet = tablet(&fleet, &depot, "tablet", &depot.sync_address().to_string());
    exchange(&depot, &tablet.start().unwrap(), "udp");
}

#[test]
fn a_proxys_refusals_are_named_and_its_password_is_never_shown() {
    let (fleet, port) = (fleet(), Port::claim().unwrap());
    let mut depot = found(&fleet, TABLE);
    let depot_port = depot.sync_address().port();
    let proxy = tinyproxy(&port, depot_port);
    let url = |login: &str| format!("http://{login}{}", port.address());

    let file = fleet.folder().join("siding.toml");
    let peer = format!("ws://localhost:{depot_port}/");
    let right = url(&format!("crew:{PASSWORD}@"));
    std::fs::write(&file, format!("proxy = '{right}'\npeer = ['{peer}']")).unwrap();
    let tablet = fleet.node("tablet").join(depot.invite(&[]).unwrap());
    let tablet = tablet.environment("SIDING_CONFIG", &file);
    let mut tablet = tablet.arguments(["--log", "trace"]).start().unwrap();
    exchange(&depot, &tablet, "tcp");
    // The proxy was given the name.
    assert_says(&proxy.log(), &format!("CONNECT localhost:{depot_port}"));

    depot.kill();
    wait_for_error(&tablet, "the proxy could not reach the peer");
    depot.restart().unwrap();
    drop(proxy);
    wait_for_error(&tablet, "the proxy does not answer");
    let proxy = tinyproxy(&port, 1);
    wait_for_error(&tablet, "the proxy refused the connection (HTTP 403");
    let sent = "SELECT bytes_sent FROM siding.peers";
    let sent_before = tablet.number(sent);
    tablet.run("SELECT siding.sync_now()");
    wait_until(|| tablet.number(sent) > sent_before);
    insert(&tablet, 100);
    drop(proxy);

    let _proxy = tinyproxy(&port, depot_port);
    for (url, words) in [
        (url(""), "for want of a password"),
        (
            url(&format!("crew:{PASSWORD}-not@")),
            "refused the user and password",
        ),
    ] {
        tablet.reconfigure(|node| node.environment("SIDING_PROXY", url));
        tablet.restart().unwrap();
        wait_for_error(&tablet, words);
    }
    tablet.reconfigure(|node| node.arguments(["--proxy", &right]));
    tablet.restart().unwrap();
    exchange(&depot, &tablet, "tcp");

    let mut said = tablet.log();
    said += &succeeds(
        siding("serve", tablet.data())
            .arg("--help")
            .env("SIDING_PROXY", &right),
    );
    said += &refusal(
        fleet
            .node("typo")
            .arguments(["--proxy", &right.replace("http", "htp")]),
    );
    std::fs::write(&file, format!("proxy = {right}")).unwrap();
    said += &refusal(fleet.node("unquoted").environment("SIDING_CONFIG", &file));
    // The second is how the header's Base64 begins.
    for secret in [PASSWORD, "Y3JldzpvcGVu"] {
        assert!(!said.contains(secret), "{said}");
    }
}

#[test]
fn tablets_join_through_a_proxy_and_a_reverse_proxy_that_ends_tls() {
    let (fleet, web, gate) = (fleet(), Port::claim().unwrap(), Port::claim().unwrap());
    let depot = found(&fleet, TABLE);
    let authority = certificate(&fleet, "authority", "authority", None);
    let site = certificate(&fleet, "site", "localhost", Some(&authority));
    let _nginx = Proxy::nginx(None, &nginx_server(&web, &site, depot.sync_address())).unwrap();
    let _proxy = tinyproxy(&gate, web.address().port());

    let mut tablets = Vec::new();
    for number in 0..8 {
        let mut tablet = tablet(&fleet, &depot, &format!("tablet-{number}"), &wss(&web))
            .environment("SSL_CERT_FILE", authority.with_extension("crt"));
        if number % 2 == 0 {
            let url = format!("http://crew:{PASSWORD}@{}", gate.address());
            tablet = tablet.arguments(["--proxy", &url]);
        }
        tablets.push(tablet.spawn().unwrap());
    }
    for tablet in &mut tablets {
        tablet.wait_until_ready().unwrap();
        insert(tablet, 1000);
        tablet.wait_for_sync().unwrap();
    }
    for tablet in &tablets {
        assert_syncs(&depot, tablet);
    }
    let callers = "SELECT count(*) FROM siding.peers WHERE connected AND transport = 'tcp'";
    depot.eventually(callers, &["8"]);
}

#[test]
fn wrong_certificates_and_reverse_proxies_are_named_until_they_are_mended() {
    let (fleet, web) = (fleet(), Port::claim().unwrap());
    let depot = found(&fleet, TABLE);
    let right = certificate(&fleet, "right", "localhost", None);
    let unknown = certificate(&fleet, "unknown", "localhost", None);
    let misnamed = certificate(&fleet, "misnamed", "portal.example", None);
    let trusted = fleet.folder().join("trusted.crt");
    let trust = |stems: &[&PathBuf]| {
        let texts = stems
            .iter()
            .map(|stem| std::fs::read(stem.with_extension("crt")).unwrap());
        std::fs::write(&trusted, Vec::from_iter(texts).concat()).unwrap();
    };
    trust(&[&right, &misnamed]);
    let server = |stem: &Path| nginx_server(&web, stem, depot.sync_address());
    let nginx = Proxy::nginx(None, &server(&right)).unwrap();
    let tablet = tablet(&fleet, &depot, "tablet", &wss(&web));
    let tablet = tablet
        .environment("SSL_CERT_FILE", &trusted)
        .start()
        .unwrap();
    drop(nginx);

    let nowhere = Port::claim().unwrap();
    let mut nginx = None;
    for (settings, words) in [
        (server(&misnamed), "certificate % is for another name"),
        (server(&right).replace(" ssl;", ";"), "does not speak TLS"),
        (
            server(&right).replace("$http_upgrade", "''"),
            "headers Upgrade",
        ),
        (
            server(&right).replace("/depot-1", "/depot-2"),
            "check the path",
        ),
        (
            nginx_server(&web, &right, nowhere.address()),
            "reverse proxy could not reach",
        ),
        (server(&unknown), "certificate % is not trusted"),
    ] {
        drop(nginx.take());
        nginx = Some(Proxy::nginx(None, &settings).unwrap());
        tablet.run("SELECT siding.sync_now()");
        wait_for_error(&tablet, words);
        insert(&tablet, 10);
    }
    trust(&[&unknown]);
    exchange(&depot, &tablet, "tcp");
}

#[test]
fn a_captive_portal_is_named_and_costs_only_time() {
    let (fleet, web) = (fleet(), Port::claim().unwrap());
    let depot = found(&fleet, TABLE);
    let listen = format!("listen {};", web.address());
    let open = nginx_server(&web, Path::new("none"), depot.sync_address());
    let open = Vec::from_iter(open.lines().filter(|line| !line.contains("ssl")));
    let open = open
        .join("\n")
        .replace("server {", &format!("server {{ {listen}"));
    let open = open.replace("/depot-1", "/");
    let mut nginx = Some(Proxy::nginx(None, &open).unwrap());
    // Nothing answers UDP at this address.
    let tablet = tablet(&fleet, &depot, "tablet", &web.address().to_string());
    let tablet = tablet.start().unwrap();
    for (answer, words) in [
        (
            "302 http://portal.example/login?id=$request_id",
            "captive portal%302 Found, to portal.example",
        ),
        (
            "200 '<html>Accept our terms</html>'",
            "captive portal%200 OK",
        ),
        ("511", "captive portal%511"),
    ] {
        drop(nginx.take());
        let portal = format!("server {{ {listen} return {answer}; }}");
        nginx = Some(Proxy::nginx(None, &portal).unwrap());
        wait_for_error(&tablet, words);
        insert(&tablet, 10);
    }
    drop(nginx);
    let _nginx = Proxy::nginx(None, &open).unwrap();
    exchange(&depot, &tablet, "tcp");
    tablet.expect("SELECT last_error IS NULL FROM siding.peers", &["t"]);
}

#[test]
fn a_tablet_dials_again_when_a_proxy_cuts_an_idle_connection() {
    let (fleet, web) = (fleet(), Port::claim().unwrap());
    let depot = found(&fleet, TABLE);
    let site = certificate(&fleet, "site", "localhost", None);
    let server = nginx_server(&web, &site, depot.sync_address());
    let server = server.replace("location", "proxy_read_timeout 700ms; location");
    let _nginx = Proxy::nginx(None, &server).unwrap();
    let tablet = tablet(&fleet, &depot, "tablet", &wss(&web));
    let tablet = tablet.environment("SSL_CERT_FILE", site.with_extension("crt"));
    let tablet = tablet.start().unwrap();
    wait_until(|| tablet.log().matches("disconnected").count() >= 2);
    insert(&depot, 10_000);
    insert(&tablet, 10_000);
    assert_syncs(&depot, &tablet);
    // The connection keeps being cut, so a second look may fall between two.
    wait_until(|| tablet.rows(TRANSPORT) == ["tcp"]);
}

/// Stands where a reverse proxy does, after TLS has ended. It keeps what the depot sends, which has
/// no WebSocket mask, and while `is_forging` it changes one byte in every few thousand.
fn eavesdrop(
    front: TcpListener,
    depot: SocketAddr,
    seen: Arc<Mutex<Vec<u8>>>,
    is_forging: Arc<AtomicBool>,
) {
    for mut caller in front.incoming().map_while(Result::ok) {
        let Ok(mut callee) = TcpStream::connect(depot) else {
            return;
        };
        let (mut from, mut to) = (caller.try_clone().unwrap(), callee.try_clone().unwrap());
        std::thread::spawn(move || std::io::copy(&mut from, &mut to));
        let (seen, is_forging) = (seen.clone(), is_forging.clone());
        std::thread::spawn(move || {
            let mut buffer = [0; 8192];
            while let Ok(count @ 1..) = callee.read(&mut buffer) {
                seen.lock().unwrap().extend(&buffer[..count]);
                if count > 4000 && is_forging.load(Ordering::Relaxed) {
                    buffer[count / 2] ^= 1;
                }
                if caller.write_all(&buffer[..count]).is_err() {
                    break;
                }
            }
        });
    }
}

#[test]
fn whoever_ends_tls_reads_nothing_and_forges_nothing() {
    let fleet = fleet();
    let depot = fleet.node("depot-at-crewe").start().unwrap();
    depot.run(TABLE);
    let front = TcpListener::bind("127.0.0.1:0").unwrap();
    let peer = format!("ws://{}", front.local_addr().unwrap());
    let (seen, is_forging) = (Arc::default(), Arc::<AtomicBool>::default());
    let shared = (depot.sync_address(), Arc::clone(&seen), is_forging.clone());
    std::thread::spawn(move || eavesdrop(front, shared.0, shared.1, shared.2));
    let tablet = tablet(&fleet, &depot, "tablet", &peer).start().unwrap();
    // One row is not compressed.
    insert(&depot, 1);
    assert_syncs(&depot, &tablet);
    is_forging.store(true, Ordering::Relaxed);
    exchange(&depot, &tablet, "tcp");

    let seen = seen.lock().unwrap();
    assert!(seen.len() > 100_000);
    for secret in [NOTE, "depot-at-crewe"] {
        assert!(!seen.windows(secret.len()).any(|it| it == secret.as_bytes()));
    }
}

fn is_closed(stream: &mut TcpStream) -> bool {
    stream.set_nonblocking(true).unwrap();
    let end = stream.read_to_end(&mut Vec::new());
    !end.is_err_and(|error| error.kind() == std::io::ErrorKind::WouldBlock)
}

#[test]
fn strangers_that_send_too_much_or_nonsense_are_cut_off() {
    let fleet = fleet();
    let depot = found(&fleet, TABLE);
    let frame = |first: u8, length: u8| {
        [
            &[first, 0x80 | length, 0, 0, 0, 0],
            &[7; 125][..length.into()],
        ]
        .concat()
    };
    for (opening, repeated) in [
        ("GET /".to_owned(), b"a".to_vec()),
        ("GET / HTTP/1.1\r\n".to_owned(), b"A: b\r\n".to_vec()),
        (String::new(), vec![0x16, 3, 1, 0xff]),
        // A message of 2^62 bytes; datagrams; pings; a message that never ends.
        (
            UPGRADE.to_owned(),
            vec![0x82, 0xff, 0x40, 0, 0, 0, 0, 0, 0, 0],
        ),
        (UPGRADE.to_owned(), frame(0x82, 125)),
        (UPGRADE.to_owned(), frame(0x89, 125)),
        (
            UPGRADE.to_owned() + "\x02",
            [&frame(0, 0)[1..], &[0]].concat(),
        ),
    ] {
        let mut stream = TcpStream::connect(depot.sync_address()).unwrap();
        stream.write_all(opening.as_bytes()).unwrap();
        let piece = repeated.repeat((64 << 10) / repeated.len());
        // Far more than the kernel's buffers take.
        let is_cut_off = (0..1000).any(|_| stream.write_all(&piece).is_err());
        assert!(is_cut_off, "{opening}");
    }

    let mut browser = TcpStream::connect(depot.sync_address()).unwrap();
    browser
        .write_all(b"GET / HTTP/1.1\r\nHost: depot\r\n\r\n")
        .unwrap();
    assert_says(&std::io::read_to_string(browser).unwrap(), "426");
    let peer = format!("ws://{}", depot.sync_address());
    exchange(
        &depot,
        &tablet(&fleet, &depot, "tablet", &peer).start().unwrap(),
        "tcp",
    );
}

/// They call from the tablet's own address, as they would from behind one reverse proxy.
#[test]
fn strangers_that_linger_keep_nobody_out_and_take_bounded_room() {
    siding_fleet::raise_open_file_limit().unwrap();
    let fleet = fleet();
    let depot = found(&fleet, TABLE);
    let resident = depot.usage().unwrap().resident;
    let mut strangers = Vec::new();
    for number in 0..3000 {
        let mut stream = TcpStream::connect(depot.sync_address()).unwrap();
        let opening = ["", "GET / HTTP/1.1\r\nSlow: ", UPGRADE][number % 3];
        stream.write_all(opening.as_bytes()).unwrap();
        strangers.push(stream);
    }
    let peer = format!("ws://{}", depot.sync_address());
    let tablet = tablet(&fleet, &depot, "tablet", &peer).start().unwrap();
    let closed = strangers.iter_mut().map(is_closed).filter(|is| *is).count();
    assert!(closed >= 3000 - 2048, "{closed}");
    let growth = depot.usage().unwrap().peak_resident - resident;
    assert!(growth < 100 << 20, "{growth}");
    exchange(&depot, &tablet, "tcp");
}
